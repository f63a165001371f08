# A new hashed feature raises `KeyError` beside an unread dataset

**Found by** the third test pass on the clients, at `4fbad071`.

**How it showed.** A night gained a feature with a reserved id, and compiled its training step before it had called its held-out set's `batch()`. That raised `KeyError`, on every run.

**Cause.** The check for a workspace of release 0.2 took each dataset's order from the graph, which has it only after `batch()`.

**Fix.** It reads that by name.

**Test.** `tests/cluster/test_data_around_compiles.py`.
