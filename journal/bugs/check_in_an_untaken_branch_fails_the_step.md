# A check failed the step from a branch that was not taken

**How it showed.** `sw.cond(c, lambda: sw.group(update, sw.check(ok, message)), lambda: None)` failed when `c` and `ok` were both false.

**Cause.** A branch of updates has no body. Its condition got into the updates, but not into a check beside them.

**Fix.** A check without a value holds in any step that does not take the branches that it was made in.

**Test.** `test_a_check_among_a_branchs_updates_is_made_only_if_it_is_taken`, in `tests/client/test_untaken_branches.py`.
