# Overlapping exports mix their files

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** A second export began while the first ran. The first succeeded, with files of both checkpoints.

**Cause.** The second took the first's files for leftovers, and replaced them.

**Fix.** A folder is locked. In a bucket each name is [written once](../names-that-are-written-once.md), and nothing is deleted until an index is there.

**Test.** `test_a_second_export_to_a_folder_is_refused_while_the_first_runs`, in `tests/cluster/test_export_destinations.py`, and `RivalExport`, in `tests/cluster/test_late_requests.py`.

**Cost.** A paused export keeps others out of its folder until it ends or is killed.
