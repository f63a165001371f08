# A declared delay, and where its gradients wait

**The problem.** On 300 machines, 78 ms of a 92 ms step were transit, and three jobs at once made twice the steps of one. A delay of K lets K + 1 steps share that wait. It had to keep every promise, so the
pending gradients had to be state that commits, saves, rolls back, moves and forks.

## The form of the graph

| Option | Verdict |
|---|---|
| Read the weights as they were K steps ago, and update at once | The same arithmetic, and nothing is ever pending. But checkpoints, copies and the serial interpreter would each need the last K versions, and the loss is built before `minimize` sees it. Not built |
| One ring variable for all K gradients | A version is of a whole variable, so step t's would wait for the gradient of step t - 1. No overlap. Not built |
| **K variables that shift** | The last one's version at step t depends only on the gradient of step t - K + 1. It costs K copies of a gradient a step |

A warm-up by `where` would make the weights wait for the fresh gradient for ever. `Choose` is `where` for whole tensors, and a worker waits only for the input that it takes.

A table by key marks the rows that it trains. To the planner that seemed to need their gradient, though it needs only their ids. It also found no overlap behind a tower of two or three
operations, which [has since been mended](weights-and-their-state.md#shallow-towers).

## A table's pending rows

Ordinary variables were enough for dense weights. For a table they were not, which was the first wrong guess: the number of rows varies, and a variable's shape does not.

| Option | Verdict |
|---|---|
| A dense variable of the table's shape | K more tables of memory |
| A block of fixed room for each shard, with any overflow applied at once | The result depends on `shards`. Ids that are sorted by frequency overflow the first shard in every step, which chains steps again. A batch of open size has no bound |
| Fixed room in buckets by a hash of the id | One more exchange between all parameter machines, and still a bound |
| **The table's shape, with only the rows that are not blank stored** | Chosen |

Only the last was built. Because it *is* a variable of the table's shape, cuts, resharding, growth, eviction, forks and warm starts needed no new rule, and any path that takes it for dense is still right.
Blank is -0.0, so a stage reads as the dense gradient, and adding +0.0 on the way in keeps a row of zeroes from vanishing. Adam and weight decay must still update such a row. NaN as the blank would have
poisoned new columns in a warm start. A shard's value is one packed tensor that each write replaces, so undo and snapshots are those of a small dense variable.

Two bugs came of that reuse, and neither reached the main branch.

- Reading a pinned version copied it over the newest value, which assumed that both had one size. Tasks crashed whenever a save overlapped steps. A property test now holds a sparse shard to a dense one.
- A layer with no parts was dropped from its checkpoint. For a sparse variable it says that all rows are blank. The simulator found a full save that never ended; worse, a fork's first pending rows would have come back.

## The end of a night

Leaving gradients pending between loops would make two nights equal one, bit for bit. But every export, `state_dict` and change of optimizer would then lack K batches without saying so. So `sw.fit` applies them,
in K keyed steps. One step cannot, since an optimizer's updates do not compose within a step. Each gradient carries its learning rate, so those steps need no feed, and a tag of the optimizer's
settings, so that another optimizer cannot apply it unasked.

A finite gradient whose square overflows would fail the step in which it falls due, and so every later one. It is checked on the way in, against 2^48.

## Costs

[docs/delay.md](../docs/delay.md) has the AUC. On the real ratings the warm-up made no difference, and on made-up clicks at a rate of 0.05 it took the cost of a delay of 2 from 0.0054 to 0.0003.

With 16 + 80 tasks on eight busy cores, before steps overlapped, parameter tasks took 6.2 and 6.7 core-ms a step with no delay, and 8.5 and 9.2 with `delay=2, after=50`, of about 48 in all. A sixth of their time is
sorting and packing. Leaving packings unsorted would save about 1.5% of the whole, which is less than runs differ, and would cost the equality of copies and the binary search. Not built.
