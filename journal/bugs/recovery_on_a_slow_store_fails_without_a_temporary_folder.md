# A recovery on a slow store fails without a temporary folder

**Found by** the test pass on the late fixes, at `e64a14ec`. It came with `e809cd72`.

**How it showed.** 14 workspaces of 8 MiB shared a task of 256 MiB, which was killed. The store took 5 s over each part, and `TMPDIR` had been removed. Six reads failed. With the folder none did. At `dd8ab6c7`, ten such workspaces were all read without it, in 71 s.

**Cause.** A read that has waited 2 s for its turn goes by way of the disk if the allowance of memory is taken. If it finds no room there, that counts as a failure of the store, and it does not go back to wait for memory.

**Fix.** A read takes its room on the disk before it leaves the queue. One that finds none keeps its place, waits for memory, and tries the disk again every 2 s.
To send a failed read back to the queue was weighed too. That costs a request for each try, and the read its place.

**Cost.** With no disk, a workspace again waits behind other workspaces' slow or silent reads, as at `dd8ab6c7`.

**Test.** `test_reads_that_cannot_spill_wait_for_memory`, in `tests/cluster/test_spilled_reads.py`.
