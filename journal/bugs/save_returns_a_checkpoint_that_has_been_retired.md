# A save returns a checkpoint that has been retired

**How it showed.** In [the twelfth check](../promise-check-12.md), `slow_saves` with seed 121 could not read back `step-73.3.16` just after its save had returned. The leader had recorded it 14 s before, and five later ones since, the last of them about 4 s before the answer.
The same would fail a `restore` or a `keep` of what `save` has just returned.

**Cause.** A save is answered only once a manifest has been written and inspected. Later saves are recorded meanwhile, and retire the oldest checkpoint whether or not its save has been answered.
It showed at `d6e66596`, which has no change to saves since `20dac9c3`, so it is taken to be older.

**Fix.** No checkpoint is retired while its save is unanswered (`keeps::newest_kept`).

**Test.** `tests/cluster/test_slow_manifests.py`.

**Cost.** Up to 64 may then be kept until the next save. Beyond that, saves raise `Overloaded`.
