# A slow deletion takes a file from a finished export

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** An export that was run again deleted the leftovers and wrote their names afresh. One DELETE landed afterwards. A third run said that all was written.

**Cause.** A name was used again after its deletion, and a repeat looked only at the index.

**Fix.** A name is [written once](../names-that-are-written-once.md), and only those that the index does not have are deleted. Every run ends by listing the index's files.

**Test.** `Export`, in `tests/cluster/test_late_requests.py`, and `test_an_export_that_has_lost_a_file_is_not_said_to_be_written`, in `tests/cluster/test_export_destinations.py`.

**Cost.** One more listing. Another export's leftovers take room until the end.
