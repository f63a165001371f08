# A weight that only scoring uses spoilt the record of files

**Found by** the last test pass on clients, at `f19ea620`. `dd8ab6c7` did not have it.

**How it showed.** A warm start with `only_new` trained, and then compiled an evaluation with one more weight. The next night was refused in that workspace, in a fork and as a warm start, and a rerun raised `KeyConflict`.

**Cause.** A weight that came after the dataset had moved was taken for a trained one that had been set back.

**Fix.** A later weight from the model's own checkpoint is no new arrival for a dataset whose training step the session has compiled, if that does not train it.

To pass over every such weight was rejected. A table that is dropped, and made again by an evaluation, would then miss a night's files in silence. [One case stays](weight_of_a_scoring_program_spoils_the_record_of_files.md).

**Test.** `test_a_weight_that_only_scoring_uses_leaves_the_record_whole` and `test_but_a_trained_weight_that_scoring_sets_back_is_refused`, in `tests/cluster/test_data_around_compiles.py`.

**Cost.** None.
