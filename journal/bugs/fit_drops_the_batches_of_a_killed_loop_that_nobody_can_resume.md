# Fit drops the batches of a killed loop that nobody can resume

**Found** at `dd8ab6c7`, by the independent test pass on known bugs and review.

**How it showed.** `fit` saved 10 where 1,010 were confirmed.

**Cause.** It left the loss to a loop whose run had no name and no session.

**Fix.** [A loss is left only to a run that can be told](../whose-loss-fit-accepts.md). The leader says which cannot.

**Test.** `tests/client/test_fit_beside_orphans.py`.

**Cost.** `fit` raises in more cases, after waiting up to 5 s. `Reply::Loops` has two more fields.
