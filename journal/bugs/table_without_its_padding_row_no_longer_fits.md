# A table without its padding row no longer fits

**Found by** the independent test pass on arithmetic, at `dd8ab6c7`.

**How it showed.** With a table of 51 MB in 16 shards, on tasks of 48 MiB, `states @ items[1:].T` was refused. So were attention and a layer norm over `items[1:]`. All three run with the whole table, and release 0.2 runs them as they are.

**Cause.** `Graph::may_span_shards` in `crates/graph/src/autodiff/emitter.rs` follows only values that have an axis of exactly the variable's rows. After a slice, a pad or a reshape none has, so `add_fused` keeps `SumOverStack`, `Attention`, `LayerNormGradient` and `SoftmaxGradient`, which the planner cannot divide along that axis.

**Fix.** It follows an axis through slices, pads, concatenations and reshapes. Values with fewer elements than a shard has rows end the search, as do those that follow from no whole sharded variable. Without the latter, which our first fix lacked, the gradients of 400 blocks took 2.3 s to build in place of 0.2.

**Cost.** Such steps run as their separate operations, as those over a whole table do.

**Test.** `tests/cluster/test_resized_tables.py`.
