# A warm start after a quiet night trains on every file again

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** One link of a chain trained on nothing, and the next read the whole folder.

**Cause.** Only a source's own record was copied, and not one that it had inherited.

**Fix.** See [the record goes with the weights](../record-goes-with-the-weights.md).

**Test.** `test_a_link_of_a_chain_that_trains_on_nothing_hands_the_record_on`, in `tests/cluster/test_data_records.py`.

**Cost.** See there.
