# `sw.cond` applied the updates of both branches

**How it showed.** `sw.cond(c, lambda: train, lambda: None)` applied `train` in every step, if it had been made beforehand.

**Cause.** A condition gets into an update only when that is made, and nothing checked that a branch had made the updates that it gave.

**Fix.** An update remembers the conditions that it was made under. One that lacks a present condition is refused, with advice, by `sw.cond`, by
`sw.group` under `sw.when` or in a branch, and by `g.after` in a branch.

**Test.** `tests/client/test_untaken_branches.py` tries six ways to give such an update, and shows that nested and regrouped updates still work.
