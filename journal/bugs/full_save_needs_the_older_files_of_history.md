# A full save needs the older files of history

**Found by** the test pass on the core and the operator's tools, at `4fbad071`.

**How it showed.** A bit flipped in an old file of history. `save(full=True)` returned, and the log was lost before a scrub came round. The workspace was refused.

**Cause.** A full save wrote the rows again, but not the history or the indexes.

**Fix.** The leader replaces each such file that is older than a full save, from the log, before it confirms that save. To forget them all first [stopped the workspace on a full store](failed_full_save_on_a_full_store_stops_its_workspace.md).

**Cost.** Each full save writes the whole history. If the parts are done first, the workspace's manifests wait for the rest.

**Test.** `test_a_full_save_needs_no_older_file_of_history`, in `tests/cluster/test_damaged_records.py`.
