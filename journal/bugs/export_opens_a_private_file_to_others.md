# `session.export` opened a private file to other users, and failed where a folder cannot be synced

**How it showed.** An export over a file of mode 0600 left one of mode 0644. With `fsync` made to refuse folders, as some network file systems do, it raised after it had replaced the file.

**Cause.** The draft took the process's default mode. Any error from syncing the folder was raised.

**Fix.** The draft takes the mode of the file that it will replace, before anything is written to it. A file system that cannot sync a folder is no error.
`stepwise export` opened a private file in the same way, and keeps its mode too. Both keep its group, which the mode speaks of. If the user may not, the new group gets no more than everybody does.
Both keep its access list too, without which the whole group got what one named user had, and take none from the folder. Until then only its owner may open the draft.

**Test.** `test_an_export_keeps_the_mode_of_the_file_that_it_replaces`, `test_an_export_keeps_the_group_of_the_file_that_it_replaces`, `test_the_command_keeps_the_mode_of_the_file_that_it_exports_over` and `test_an_export_succeeds_where_folders_cannot_be_synced`, in `tests/client/test_files.py`.
So are `test_an_export_keeps_the_access_list_of_the_file_that_it_replaces` and the one after it.
