# A finished pass raises for a later pass's lost steps

**Still open.** (other) If Ctrl-C or an exception ends a program in its second pass over a dataset, and the unsaved steps are then lost, its first `sw.fit` raises `StepsLost` when it is run again. Give each loop `steps=`, or use one loop with `epochs=`.

**Found by** the test pass on the clients. `dd8ab6c7` carried on after a stop of the cluster, and raised after a machine's restart.

**Cause.** Only a loop that has ended passes over the lost batches of its program's later loops. `Recovery._why_beyond_repair` decides that by `_limit()`, which for a dataset is infinite until `count_done` has run, and that comes later. No fix was tried.

**Test.** `tests/open_bugs/test_open_reruns_of_passes.py`.
