# The guide's check of a delta's base passes for another store's

**Found by** a reading of the code in the independent test passes, at `dd8ab6c7`.

**How it showed.** A server that applies deltas in memory was told to compare `since` with its checkpoint's id. Two stores that run one script have the same ids.

**Cause.** An id is a step and a serial number.

**Fix.** `describe` also gives `digest` and `since_digest`, and the guide compares those. Random ids were weighed, but programs and stored forks hold the present ones.

**Test.** `test_models_that_differ_only_in_first_values_are_told_apart`, in `tests/cluster/test_export_destinations.py`.

**Cost.** None.
