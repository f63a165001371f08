# A student skips the files that its frozen teacher has read

**Found by** the third test pass on the clients, at `4fbad071`. It is in `dd8ab6c7` too.

**How it showed.** With `only_new`, a new model learnt from a frozen layer that had `sw.init.warm`. It saw only the files that came after that layer's last night, with no error.

**Cause.** The source's record was taken for the model's, though no trained weight had come from the source.

**Fix.** If none has, `fit` refuses the files that the source has read, until `resume` says which to pass over. To read them all would be wrong for a new head on a frozen model that is thawed in the same pass.

**Cost.** Such a head needs one `resume` too.

**Test.** `tests/cluster/test_data_around_compiles.py`.

**What it leaves.** New weights count as a new layer of the source's model, and go on from its record, if the program also compiles a step that trains the source's weights, or if it called `resume` before it declared them.
