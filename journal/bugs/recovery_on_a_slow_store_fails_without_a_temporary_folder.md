# A recovery on a slow store fails without a temporary folder

**Still open.** (other) If many workspaces reload on one task from a slow store, and its agent cannot write to `TMPDIR`, some of their calls raise `Unavailable` where they could have waited. Give the agent a `TMPDIR` with room.

**Found by** the test pass on the late fixes, at `e64a14ec`. It came with `e809cd72`.

**How it showed.** 14 workspaces of 8 MiB shared a task of 256 MiB, which was killed. The store took 5 s over each part, and `TMPDIR` had been removed. Six reads failed. With the folder none did. At `dd8ab6c7`, ten such workspaces were all read without it, in 71 s.

**Cause.** A read that has waited 2 s for its turn goes by way of the disk if the allowance of memory is taken. If it finds no room there, that counts as a failure of the store, and it does not go back to wait for memory.

**Test.** `test_reads_that_cannot_spill_wait_for_memory`, in `tests/open_bugs/test_open_spilled_reads.py`.
