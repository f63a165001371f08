# Silent first values fail another workspace's warm start

**Found by** a reading of [the design that keeps workspaces apart](../workspaces-apart-at-the-store.md), and then shown on real processes.

**How it showed.** Three workspaces started from a file of 64 MiB on a task of 512 MiB, and the bucket ignored their writes. A fourth failed after 15 s. Beside one such workspace it succeeded after 21 s, or after 3 s on a task of 4 GiB.

**Cause.** Copies of first values wait for memory, and those that wait share a failure of the store (`Job::shares_failure_of`). Otherwise each would take 15 s in turn to find that the whole store is silent.

**Fix.** Copies follow the rule of saves. Once those ahead of it have got no further for 4 s, a workspace's first copy goes on with its buffers on disk: the part that it is filling, and its window of a checkpoint.
It reads a file 1 MiB at a time. We had thought that smaller reads meant tens of thousands of parts, but the size of a read need not be that of a part. Whenever the disk has no room, it goes back to waiting.

**Cost.** Such a copy writes one part at a time, and holds up to 4 MiB of memory beyond the allowance. Its sparse parts have at most 1 MiB of ids, so narrow rows make more of them.
With no room in `TMPDIR`, it still waits for memory and shares a failure of the store.

**Test.** `test_a_warm_start_does_not_fail_for_the_silence_of_others`, in `tests/cluster/test_silent_first_values.py`, from a file and from a checkpoint.
