# A workspace without its manifest opens empty behind an older tombstone

**Found by** the independent test pass on the fixes of the store, at `5d729018`. It shows at `dd8ab6c7` too.

**How it showed.** A backup took `manifests/` while `w` was dropped, and `workspaces/` once it had been made and saved again. `check` failed, rightly, but the name opened with no error.

**Cause.** `Strays::on_answer` took any tombstone for proof that the name is free, and listed no files.

**Fix.** The leader and the commands share one rule, `is_made_after`: a manifest or a tombstone says nothing of a folder that was made later. The status names such a folder too.

**Test.** `test_a_tombstone_does_not_excuse_a_later_workspace_that_lacks_its_manifest`, in `tests/cluster/test_copies_and_namesakes.py`.

**Cost.** One more listing when a dropped name is used again.
