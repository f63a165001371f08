# The stated limits, judged again

**Problem.** Several ways to train wrongly had been written down as limits, or closed by judgement. Each was tried again as a user's program. Most hid a case that could be seen after all.

## What was wrong

| The program | What it got | Now |
|---|---|---|
| A last batch of one row, through `x.squeeze().softmax(0)` and then a mask `ids > 100`. Or through a `floor`, or a comparison of integers | 4 where PyTorch has 1, and 3 for 10. Made-up values hid the difference between the two traces, because the list of operations that can hide one was short | The step fails. Every operation counts as able to hide one, but for layouts, lookups by number, sums and matrix products. And both traces must work along the same axes, which needs no values |
| A loop is stopped early by an exception, beside another that shares its variable, and a shard or the log is lost | The other returned without those batches | `StepsLost`, as if the first had ended |
| `sw.grad` of an exported ONNX model, with a hand-written update | Frozen weights trained and hooks were left out, with no word from the user. Only the optimizers asked for `trainable=` | Refused until it is given |
| An ONNX file of a module with `register_full_backward_hook` | The hook was left out. [We had written](onnx-gradients.md) that it leaves no sign, but it leaves a view, which we took for the layer's own | Refused |
| A partition of a Delta table, in a bucket that hides the log | Read as a plain folder | Refused if the files have Spark's names and a possible root cannot be listed |
| An upgrade that also adopts `reserve=1` | Nearly every id got another's row | Refused if the dataset's position is from 0.2, which had no `reserve` |
| A parameter called `gate`, beside any model from Transformers | Refused for `filelock`'s `_FORK_STATE.gate`, since only the last names were compared | What a library's global leads to counts only if some code that ran names that global |

Parcels' ids now come from the kernel. They were hashed with a `RandomState`, whose keys forks share if their parent has ever made one.

Rejected: refusing every folder that has any unlistable folder above it, which is every user whose rights are for a prefix. And a proof that two traces are equal with no values at all: at a short length the
general trace's own shapes are untrue, so it would refuse right programs.

## What stays, and why

| The case | Why it is no silent default |
|---|---|
| ONNX: a frozen weight or a tensor's hook, with `trainable=` given | The file has the same bytes with and without either, which a test asserts. The default is a refusal that names them, with `inference_mode` and `detach_()` |
| Ids that the program hashes and feeds | The engine gets integers, and any are valid. A table of another shape is still refused |
| Another count of buckets, at the first compile over a table of the same shape from 0.2 | That release stored only opaque hashes of its steps. To refuse every such table would add a manual step to each upgrade, answered by the same trust |
| A bucket that hides a log, when the files are named one by one or not as Spark names them | The first are the user's own choice of rows. The second show nothing |
| A crash before a thread that a callback started has written | The write was never confirmed, and `on_result` is stated not to be called for committed batches. A pool's thread cannot be told from any other client. The loss of a confirmed write raises |
| The batches of a loop whose program has ever been killed, and that is not resumed | It cannot be told from one that is about to resume. To raise would stop every job that shares a table whenever their machines restart together. Nothing said that they were saved, and the other loop warns. The same holds if the log is lost before a manifest has followed a loop's exception |
| A write through `.data` to a weight on the meta device | The module pickles to the same bytes without it, and PyTorch loses it too |
| Two traces that work along the same axes, and whose operands agree on six sets of made-up inputs | This is still evidence and not proof. It would take a length that differs as a number, and that meets only zeroes. [Such a program was found later](bugs/torch_squeezed_length_hides_behind_zeroes.md) |
| Fused attention, layer norm and GELU | They are in the graph, so the step is other work. A loop begun with the old formula of GELU and resumed with the new raised `KeyConflict`, said how to go on, and changed nothing |
| With `only_new`, a sorted copy of rows beside their original, when the dataset names both | The dataset then holds them twice, for any reader |

## The old reproductions

Of 81 programs for lost saves, wrong answers and inputs, 76 pass as they are. One changes a variable from a callback, [which is now refused](fit-owns-its-session.md).
Four copy a backup over the store by hand, and expect a repair: `first_value_is_not_written_again`, `repair_after_backup_is_dropped`, `repair_hides_a_saved_model_behind_an_empty_checkpoint` and
`restore_gives_up_the_shards_for_parts_that_are_gone`. [Such a store is now left untouched](the-lives-of-a-store.md). They pass if `stepwise store put-back` follows the copy.
The last must also call `restore` again after `OutcomeUnknown`, as that error says to.
