# A warm start is exact unless it is told otherwise

## The problem

`from_checkpoint` laid a smaller source into the corner of a larger variable, and said nothing. Three ordinary changes made that wrong.

- TorchRec's DLRM gained a feature. Its pairwise products are interleaved, so the top layer's columns no longer met their inputs, and the AUC went from 1.0 to 0.49.
- A hashed table grew threefold. Two thirds of the ids then had another's row.
- The optimizer's state had to be declared by hand. The guide's PyTorch recipe left it out, and nobody knew of Adam's count.

## What was chosen

An `Import` has a `Fit`, which is `Exact` by default. The others are `Corner`, `SameRows`, `Repeat` and `Moved`. Each reduces to runs of rows and an overlay of one run's rows,
which the serial interpreter and the tasks share. The leader makes one order for each run in each shard, so the tasks' streaming copy needed only an offset.

Sources and fits are settled when a step is built (`_graph/warm_starts.py`), and not when a variable is declared. Only then are the optimizer's variables known, and whether a table's ids come from a hash.
State is *optional*: a checkpoint that lacks it gives the initializer, since that is right for another optimizer.

## What was not

- **Listing the checkpoint from Python, and deciding there.** The leader has the checkpoint in hand when it declares the variables, so it can join their errors with no race and no further request.
- **Growing a longer table from its own initializer unasked,** as first proposed for `warm`. Ids that are hashed outside the graph look like any others, so this would still scramble. It takes `"append"`.
- **An array as `rest`.** The catalog keeps a variable's initializer, so that must be small. `"append"` draws from the mean and deviation of a module's own array instead, which also respects an initialization that was made after the constructor's.
- **Going by shapes alone.** That missed a new `reserve` or count over a table of unchanged shape, and `session.grow` could not know the reserved rows. So such a table has a scalar, `NAME/hashed`.
  It is compared at each compile and not in the step, which therefore costs nothing and keeps its fingerprint. A table that columns of several counts share has no record, since a graph may read only some of them.

The warning that a large array goes by way of the leader stays: the result is the same. So does the one for a changed initializer of a variable that exists, since going on from the trained values is what resuming means.
