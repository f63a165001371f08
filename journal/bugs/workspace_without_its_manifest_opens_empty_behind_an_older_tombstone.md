# A workspace without its manifest opens empty behind an older tombstone

**Still open.** (wrong answer) After `put-back --incomplete`, a workspace whose manifest the backup lacks opens empty, in place of being refused, if an earlier one of that name had been dropped. Heed the folders that the command names.

**Found by** the independent test pass on the fixes of the store, at `5d729018`. It shows at `dd8ab6c7` too.

**How it showed.** A backup took `manifests/` while `w` was dropped, and `workspaces/` once it had been made and saved again. `check` failed, rightly, but the name opened with no error.

**Cause.** `Strays::on_answer` takes any tombstone for proof that the name is free, and lists no files. `Backup::open_stems` knows that it says nothing of a folder that was made later.

**Test.** `test_a_tombstone_does_not_excuse_a_later_workspace_that_lacks_its_manifest`, in `tests/open_bugs/test_open_namesakes.py`.
