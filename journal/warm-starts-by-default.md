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

## A second look

**One checkpoint.** An evaluation's compile made the weights, the source was saved, and the training step's compile took the state from the newer checkpoint. A declaration now has its
`Provenance`, in the log and the manifest, and the client points each missing variable at the checkpoint of its variable or of the rest of its graph (`_session/sources.py`).
A file cannot be pointed at, so its stamps are compared afterwards.

| Option | Why not |
|---|---|
| Remember the checkpoint in the client | A program that crashes between the two compiles forgets it |
| One checkpoint for each source, kept by the workspace | A workspace that drops a model and starts it again would get the old one for ever |
| A variable for each record | It would double the variables, and show in every export |
| Refuse a variable that began from another source than its graph now names | A fork runs its origin's program, and a rerun may name a later checkpoint |

The provenance also mended two other things. A variable that began as a large array, or had grown, passed for a warm one, so its warm start was ignored in silence.
And `Replace` took any variable of the stand-in's name, so one that a second session's growth had made from an earlier save could undo the steps since.

**Hashes.** The record is now a set of up to 16, with `sw.hash(x) % n` among them, and a step's must be in it. So two columns that swap their counts go unseen, as do fed ids.
`grow` had doubled a table of 20 rows that was hashed to 16, which changed every lookup. It refuses that, and can be repeated.

**Sums of gradients by key.** A sum under another name than `NAME/...` admitted no key if it was applied by a second step, and is refused. Clearing one under `sw.when` had marked every row as used.

**Changed tests.** Those of bad steps and bad input now fetch the tensor that fails, and still require that the step's update is undone. The large headers' test, the copy through a fault and the simulator's
`Fit::Corner` only ask for what used to be the default. The file of float16 is now refused for its shape, since the type is read. All are as strict. No workload of the simulator has another fit, or `Replace`.
The warning for a variable that starts from its own last save is gone, since going on is right. Its test now requires an error for an earlier checkpoint.
