# An evaluation under a new name takes another model's kind of id

**Still open.** (wrong answer) If one dataset in a workspace had a column's ids as integers and another as text, `sw.evaluate` accepts either kind in a dataset of a third name, and the wrong one gives meaningless metrics. State `ids=` in `sw.data.hashed`, or keep such models in separate workspaces.

- **Found by** the test pass on the fixes of graphs and datasets. `dd8ab6c7` checks no evaluation's columns at all.
- **How it showed:** a model that was trained on integer ids scored an AUC of 0.5, in place of 1, on the same ids as text.
- **Cause:** nothing records which dataset trained which table, so `passes.check_meanings` accepts a kind that any dataset's ledger has.
- **Tried:** refusing a kind that any ledger contradicts. That refused right evaluations, with advice that made them wrong.
- **Test:** `tests/open_bugs/test_open_evaluations.py`.
