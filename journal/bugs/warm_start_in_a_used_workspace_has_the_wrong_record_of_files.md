# A warm start in a used workspace has the wrong record of files

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** After a drop and a warm start, days were repeated or never trained on.

**Cause.** A source's record was copied once, and used only by a dataset that had read nothing.

**Fix.** See [the record goes with the weights](../record-goes-with-the-weights.md).

**Test.** `test_a_warm_start_in_a_used_workspace_brings_its_sources_record`, in `tests/cluster/test_data_records.py`.

**Cost.** See there.
