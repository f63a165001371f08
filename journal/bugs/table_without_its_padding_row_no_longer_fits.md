# A table without its padding row no longer fits

**Still open.** (other) A sharded table that is sliced, padded or reshaped, as in `items[1:]`, is put together on one task for a sequence's logits, attention, or the gradient of a layer norm or a softmax, so a large one raises `PlacementError`. Use the whole table, and mask the padding row.

**Found by** the independent test pass on arithmetic, at `dd8ab6c7`.

**How it showed.** With a table of 51 MB in 16 shards, on tasks of 48 MiB, `states @ items[1:].T` was refused. So were attention and a layer norm over `items[1:]`. All three run with the whole table, and release 0.2 runs them as they are.

**Likely cause.** `Graph::may_span_shards` in `crates/graph/src/autodiff/emitter.rs` follows only values that have an axis of exactly the variable's rows. After a slice, a pad or a reshape none has, so `add_fused` keeps `SumOverStack`, `Attention`, `LayerNormGradient` and `SoftmaxGradient`, which the planner cannot divide along that axis.

**Test.** `test_a_table_without_its_padding_row_stays_in_its_shards` in `tests/open_bugs/test_open_plans_that_fit.py`.
