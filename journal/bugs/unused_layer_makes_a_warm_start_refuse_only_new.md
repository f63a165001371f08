# An unused layer made a warm start refuse `only_new`

**Found by** the last test pass on clients, at `f19ea620`. `dd8ab6c7` did not have it.

**How it showed.** A PyTorch module with a spare head was refused on its first warm night. To follow the advice trained it on the source's files again.

**Cause.** The unused weights are made by a second compile, before the dataset has its ledger. They were taken for weights that had been set back.

**Fix.** [That of weights that only scoring uses](weight_that_only_scoring_uses_spoils_the_record_of_files.md).

**Test.** `test_a_spare_layer_leaves_a_warm_starts_record_whole`, in `tests/with_torch/test_spare_layers.py`.
