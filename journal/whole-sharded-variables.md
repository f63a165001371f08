# Sums that do not depend on the sharding

**Problem.** A read of a sharded variable was one tensor, put together at one agent. So `v.max()` on 128 MB failed on tasks of
64 MiB, and no whole operation could run on a real table. The hard part is not dividing the work but keeping the bits: a shard
can be cut at any row while a job runs, and the serial interpreter knows nothing of shards.

**Options for a sum over the sharded axis.**

| Design | Bits | Why not |
|---|---|---|
| Each shard sums its rows, and the sums are added | Depend on the sharding | Breaks the serial promise |
| The running sum passes from shard to shard | As before | 80 hops in a row, with one task working at a time |
| Exact accumulators, rounded once | Independent of any order | Every sum in every job would pay for them |
| **A fixed tree over the terms** | Change for long sums only | Chosen |

These were weighed on paper, and only the last was built.

A sum along a line was already a tree: it was halved until at most 1,024 terms were left. Sums of whole rows now follow the same
tree with leaves of 64 rows, and matrix products with leaves of 1,024 terms. A shard sends the results of the subtrees that lie
wholly inside it, and its raw terms of the two leaves that straddle its ends. One agent finishes those leaves and the top of the
tree. The main job's sums have 16 rows and its products at most 845 terms, so its bits did not change. Long sums of rows also
became more accurate: added one after another in float32, a column of ones stops growing at 2^24.

**The planner** carries a divided axis forward from each read (`flow/sharded.rs`). One rule for each operation says which axes of
its inputs belong to an axis of its output. The same rule, used backward, lets the shards make their own pieces of broadcasts
and random numbers. Without that, the gradient of `(v**2).mean()` starts as a table-sized broadcast on one task.

**What we nearly got wrong.**

- Dividing only the first axis would have missed the commonest use: in `queries @ table.T` the sharded axis is the last.
- A sum with nothing after its axis takes the line's order, and otherwise the rows'. A piece that is one column wide would
  switch from one to the other, so a later axis is divided only if every shard has two rows or more.
- `min` and `max` look free of order, but `0.0` and `-0.0` tie. They follow the tree as well.

**Along the sharded axis,** several more operations were added later, each with the bits of its plain kernel (`lower/along_shards.rs`).

- `softmax` is two merged reductions with elementwise work between them.
- `cumsum` and `segment_sum` add in order of position, so here the running result does pass from shard to shard. At first it shared a message with each shard's other
  inputs, and [a k-means](three-jobs-from-the-documents.md) then ran its shards wholly one after another. It now travels alone.
- A lookup by sharded ids makes each shard a source of the exchange, as a replica is. A scatter is dealt out on each shard, and the shares are joined in order.
  Before, PageRank put its edges together on one task, 35 MB a step.
- A stencil's tensors are a few rows longer or shorter than their variable. We thought of giving each tensor an offset, which would make slices free but
  every elementwise operation a special case. Instead any length close to the variable's is cut at the same rows, and the last shard makes up the difference. A slice,
  `pad` or `concatenate` then fetches the edge rows from its neighbours, and copies its piece once.

Besides the tests, 700 random graphs of these operations on 2 to 6 shards equalled the serial run.

**Gradients** came last. A test of each asks `explain()` whether anything was put together.

- That of a shifted slice is a `pad`. That of a few rows, and a scatter into a divided tensor, send every shard the few values, and each keeps its own.
- That of a lookup by sharded ids cannot use the exchange, which sums each source's duplicates before they leave. Outside replicas a row's terms add in order of
  position, so those partial sums would depend on the sharding. The terms are dealt out as a scatter's are, and summed on the table's shards. That moves
  every duplicate.
- Several lookups of one table, as of both ends of each edge, have their ids joined before the sum. The planner gives the sum the parts instead.
- `segment_max` runs on all shards at once. Of two equal maxima the earlier stays, so comparing the shards' results in order keeps the sign of a zero.

**Left.** `(v * v).sum()` needed a shard's worth of free memory, until it ran [in slices](whole-tables-in-slices.md). A sort along the sharded axis gathers its input, and `explain()` says so.
A sample sort would give pieces whose lengths depend on the data, and every divided tensor has fixed ones.
