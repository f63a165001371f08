# A copy gives a reserved name to another user, beyond his quota

**Still open.** (other) `stepwise store copy` keeps a workspace's owner, and ignores reserved names and quotas with no word. Check the owner and the size before you copy.

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** A name was reserved for one user, who got `Denied` after the copy. Its owner had a quota of 1 MB, and now 3.2 MB of variables.

**Likely cause.** Neither `Backup::add_to` nor `adopt_workspace` looks at the allowances. No fix has been tried.

**Test.** `test_a_copy_does_not_take_a_name_that_is_reserved_for_another_user` in `tests/open_bugs/test_operators_tools.py`.
