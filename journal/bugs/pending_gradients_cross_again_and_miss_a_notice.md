# A table's pending gradients cross the link again and again, and miss a notice

**Still open.** (lost data) With a delay, a table's pending gradients cross the link three times or more when their machine gets SIGTERM, so the notice can run out and unsaved steps are reported lost. With large batches, allow for that in `--notice`, or use `copies=2`.

**Found by** the test pass on the core's last fixes. `dd8ab6c7` has it too.

**How it showed.** A table of 5 MB had a delay of 2, and each batch used all its rows. No step was running. Its 15 MB needed 13 s of a notice of 25 s. By the end 25 MB had crossed, and the four steps were lost, in 2 runs of 2.
With dense gradients of the same size the machine had left after 13 s.

**Cause.** Each pass over a sparse shard sends all of it, even if it has not changed (the worker's `task/stream.rs`). A copy has a first pass and a last one, and at least one more if the first was slow.
A rescue that seems late then sets out again for another task.

**Fix.** None was tried. A pass could skip a sparse shard whose version has not changed since the last.

**Test.** `test_pending_gradients_that_do_not_change_cross_once`, in `tests/chaos/test_open_rescues.py`. It counts bytes under a long notice, so it races no clock.
