# Loss of a cluster on a copied store hides the original's

**Found** at `dd8ab6c7`, by the independent test pass on known bugs and review.

**How it showed.** A session acknowledged the loss of a cluster on a copy of its store, and never heard of its own.

**Cause.** A loss was known by its store and folder, which a copy shares.

**Fix.** `acknowledge` takes a new loss only if the workspace lists an equal one: the same generation, steps, keys and reason.

**Test.** `tests/client/test_losses.py`.

**Cost.** It lists the losses once.
