# An export to a folder needs hard links

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** On a volume without links it failed with "Operation not permitted".

**Cause.** Each file was made by the store's create-only write, which is a link.

**Fix.** The folder is locked, so files are simply renamed into place.

**Test.** `test_exports_need_no_hard_links_and_no_process_id_of_their_own`, in `tests/cluster/test_export_destinations.py`.

**Cost.** The volume must have `flock`.
