# Training that goes wrong in silence

Four ways were found for a night to go wrong while everything reported success: new files that trained for zero steps,
one NaN that spread to every checkpoint, ONNX models whose gradients differed from PyTorch's, and a loop whose step
updated nothing.

## Values that are not finite

The check is on the chain between steps, so it may add no message and little time.

| Option | Why not |
|---|---|
| `sw.check(isfinite(g).all())` | The reduction collects a sharded gradient in one place, and the update waits for it |
| Check the loss alone | A finite loss can have an infinite gradient, as `sqrt` has at 0 |
| Refuse such values in the shard's write | It forbids variables that hold infinity on purpose, and cannot be turned off for one optimizer |
| **A row-wise operation, `check_finite`** | Chosen |

The operation passes its input through, so the planner treats it as one more row-wise step between the sum and the write.
No shard waits for another's verdict, because a step that fails anywhere is undone everywhere. The loss has a scalar
check that only the commit waits for.

Checking gradients alone was the first plan, and it was wrong: a gradient of 1e30 is finite, but its square makes Adagrad's
total infinite, and that weight then never moves again. The second plan checked every value that an optimizer
writes as well. That is two or three checks a variable, and it added a quarter to the operations of the irregular
benchmark graphs (3,707 for about 3,000). Now there is one (3,373): each optimizer checks the value that shows both faults, which
is the sum of squares for Adagrad and Adam, and the change for SGD. An optimizer that names no such value has its gradient
checked. Settings that could divide 0 by 0 are refused when the optimizer is made. That was not enough for a state that
comes from elsewhere, so Adagrad and Adam [have since gained a check of the change](bugs/adagrad_writes_nan_past_the_guard.md).

Even with three checks a variable, the main job on 8 shards and 24 towers had the same transfers as with none (125 messages
and 30 frames, of 3.1 MB), and the planner's estimate of the chain went from 4.673 to 4.679 ms. That is a model's figure:
the difference was not timed.

`with sw.when(sw.isfinite(loss))` around an optimizer was the documented way to skip a bad batch, and operands under
`when` are still computed. So the check takes the condition as a second input, and passes when it is false.

The guard is on the loss, the gradient, the change and the optimizer's state, and not on the weight. Finite changes can add up to an
infinite weight, under SGD and the other optimizers alike, as they do in NumPy and PyTorch. That takes a change of over 1e31 to a float32
weight that is near 3e38. It breaks no promise: a finite change never makes such a weight NaN, and the first loss or gradient that it
makes infinite fails its step. To check the sum, a step would have to read what it now only adds to. That would refuse weights that are
infinite on purpose, and no loop of SGD that 0.2 began could be resumed.

## Skipping a batch

A failed step leaves a gap in the loop's keys, and leaves a dataset's position on the bad batch. So a skip is a step of
its own, which moves the position on and commits under `INDEX/skipped`. A loop that resumes, or replays after a rollback,
finds its skips in the history. Making the updates conditional instead would have needed one verdict for all shards
before any wrote, which is the global reduction that had to be avoided.

## A second night

The position belongs to one set of files. Resetting it inside the training step, whenever the files differ, was
rejected: two jobs that share a dataset's name would reset each other and train on their first batch for ever, and a
schedule would read the old position in the first step. So `fit` resets it in a step of its own, and training steps still
refuse a position that was counted in another order. The reset is repeated if a rollback undoes it.

Footers do not identify files: when only the labels differ, sizes and statistics can be equal. So once the old files have
been read to the end, another folder or time of modification also counts as new. That is known from the loops' keys, and not
kept in a variable, because the variables must not depend on where the files are. Whatever else happens, a loop that has
no batch to run raises.

## ONNX

The exporter's notes on nodes show more than was expected. They hold `padding_idx`, and without the exporter's optimizer a
`detach` survives as an `Identity`. Those two are now honoured. The notes also name the parameters that each node was given,
which reveals merged weights. No file says which weights were frozen, so training always needs `trainable=`. The refusal
comes from the optimizer and not from `load`, so that inference is unaffected.
