# A weight that is named like optimizer state is left out of an export of weights

**How it showed.** `stepwise export --weights-only` of a model with weights `w` and `w/momentum`, of the same rows, wrote only `w`.

**Cause.** A checkpoint does not say what a variable is for, so `selection.rs` goes by names and shapes.

**Fixed in part.** An optimizer refuses to train a weight with the name and rows of optimizer state. To refuse its declaration would break ordinary use: a program declares `w/momentum` to read the
state, to warm-start it or for an optimizer written by hand, and `trainable` is true by default.

**Still open.** A variable that is frozen or updated by hand is still left out. So is one whose owner is declared only later or in another graph, and one that mimics another record, such as
`NAME/used` of a table by key. The cure is a role in each declaration, which the package sets on what it makes and the manifest keeps. Names would then decide only for older checkpoints.

**Test.** `test_weights_only_keeps_a_frozen_weight_that_is_named_like_state` in `tests/cluster/test_serving.py`, which is expected to fail.
