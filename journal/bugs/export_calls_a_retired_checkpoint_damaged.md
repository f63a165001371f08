# An export calls a retired checkpoint damaged

**Found by** a test pass that recorded clients, at `e64a14ec`.

**How it showed.** A checkpoint was released during its export, which said that a part "is damaged: it is missing".

**Cause.** The leader had rightly deleted the part. An export reads the store alone, and holds nothing.

**Fix.** When the store fails an export, it reads the manifest again, for 5 s at most. If the checkpoint has gone, the error says so.

**Test.** `test_a_checkpoint_that_is_released_during_its_export_is_not_called_damaged`, in `tests/cluster/test_exports_beside_saves.py`.
