# An export believes the old identity of a mirror

**Found by** the test pass on the core and the operator's tools, at `4fbad071`. It is what was left of [the check of an identity](check_believes_an_identity_that_the_backups_files_contradict.md).

**How it showed.** A mirror that skips existing files kept the `identity` from before a put-back. An export from it gave the last save of the replaced life, with no word.

**Cause.** Only `check`, `copy` and `put-back` compared that file with the others.

**Fix.** An export does too, and is refused with the line to write. That costs it a few more requests, and a listing of the store's root.

**Test.** `test_no_export_is_made_from_a_life_that_has_been_replaced`, in `tests/cluster/test_store_evidence.py`.

**Cost.** An operator who has written an older life into `identity` must put the store back onto itself before exporting from it, as the error says.
The program of [the name that was lost](name_is_lost_though_the_right_backup_has_it.md) exports at just that point, and so no longer reaches its case. Without that line it passes.
