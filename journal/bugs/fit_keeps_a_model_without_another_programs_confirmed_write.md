# Fit keeps a model without another program's confirmed write

**Found** at `dd8ab6c7`, by the independent test pass on known bugs and review.

**How it showed.** A named checkpoint lacked a script's confirmed write, and nobody got an error.

**Cause.** `fit` left the loss to the writer, which had exited.

**Fix.** [A loss is left only to a run that can be told](../whose-loss-fit-accepts.md). The leader says which cannot.

**Test.** `tests/client/test_fit_beside_orphans.py`.

**Cost.** `fit` raises in more cases, after waiting up to 5 s.
