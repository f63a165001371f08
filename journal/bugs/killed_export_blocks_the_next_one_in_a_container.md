# A killed export blocks the next in a container

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** The next export to one file failed with "File exists".

**Cause.** The draft was named by the process's id.

**Fix.** It has a random name.

**Test.** `test_exports_need_no_hard_links_and_no_process_id_of_their_own`, in `tests/cluster/test_export_destinations.py`.

**Cost.** None.
