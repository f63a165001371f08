# A warm start loses the record of files with its source

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** The source was dropped between the first compile and that of training, and every file was read again.

**Cause.** The record was copied only by a compile that read the dataset, and a failure was ignored.

**Fix.** See [the record goes with the weights](../record-goes-with-the-weights.md).

**Test.** `test_a_link_of_a_chain_that_trains_on_nothing_hands_the_record_on`, in `tests/cluster/test_data_records.py`.

**Cost.** See there.
