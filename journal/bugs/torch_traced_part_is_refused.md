# A part from `torch.jit.trace` is refused

**How it showed.** A module with a layer from `torch.jit.trace` was refused, with a `TypeError` about `OrderedDictWrapper`. Release 0.2 loaded it, and trained simple ones correctly. Others it trained
to wrong weights if they had run a few times before.

**Cause.** The search for assignments to buffers took each part to keep them in a dict. Mending only that was not enough. Such a part keeps its mode, attributes and constants outside Python, where
nothing put them back. And TorchScript first profiles a method, which fixes its lengths, and then runs an optimized plan, which hides its gradients from the exporter.

**Fix.** Its plans are dropped around each trace and comparison, and it runs unoptimized there. Its mode and constants are put back with the plain state, and a rehearsed call gets copies of its buffers.
It is refused if it assigns to an attribute, keeps a list or dict, or squeezes an axis whose length depends on the data, since no check can be added to its trace. The search for wrong lengths of 1 knows its ATen operations.

At first any module that could reach the result of `torch.jit.freeze`, which has no mode, failed with an `AttributeError`. And a part that was reached through a closure or a list kept its plans, and
could squeeze a selection of one row to another result than PyTorch's, in silence, as could a call of `torch.ops.aten.squeeze`. Such a part now runs unoptimized too, and both squeezes are refused.

**What was left open.** Two of those refusals are wider than need be. With a fixed batch size, 0.2 trained a part from `torch.jit.load` that only reads a list. It also computed a squeezed selection correctly unless that had one row,
if the part had run a few times before. The check that fails only such a step cannot be added to a part's trace, and telling a list that is read from one that is changed was not tried.

**Test.** `tests/with_torch/test_script_parts.py`.

**Cost.** TorchScript optimizes the part again when PyTorch next runs it. As in 0.2, a part that reads a length fixes it, so that a step with another fails, and these are refused: a traced convolution, `EmbeddingBag`
or `numel`, a traced BatchNorm that is registered twice, the result of `torch.jit.script`, a part with parameters from `torch.jit.load`, and a module that is TorchScript as a whole.
A registered part from `torch.jit.freeze` fails too, as it has no mode.

**In the end.** This is a clear refusal, and so a limit. It is among the known gaps, and `test_one_that_only_reads_a_list_or_squeezes_a_selection_is_refused_too` shows it.
