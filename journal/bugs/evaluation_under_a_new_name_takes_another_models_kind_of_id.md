# An evaluation under a new name takes another model's kind of id

- **Found by** the test pass on the fixes of graphs and datasets. `dd8ab6c7` checks no evaluation's columns at all.
- **How it showed:** a model that was trained on integer ids scored an AUC of 0.5, in place of 1, on the same ids as text.
- **Cause:** nothing records which dataset trained which table, so `passes.check_meanings` accepts a kind that any dataset's ledger has.
- **Tried:** refusing a kind that any ledger contradicts. That refused right evaluations, with advice that made them wrong.
- **Fix.** Nothing says which dataset is the model's, so the evaluation is refused if they differ. The error asks for the model's own dataset's name, or for `ids=`.

**Test.** `test_nor_in_an_evaluation` in `tests/cluster/test_data_records.py`.
