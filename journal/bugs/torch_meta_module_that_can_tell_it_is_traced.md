# A module on the meta device that can tell that it is traced

**How it showed.** A forward pass computed something else when `torch.compiler.is_compiling()` was true, when `type(x.size(0))` was not `int`, or once a
parameter had a `.grad`. With real values, the comparison with PyTorch refuses it. With a weight or the example on the meta device, it trained on the
traced branch.

**Cause.** The tracer's answers to these questions are not PyTorch's, and nothing is compared without values.

**Fix.** In the module's files and the user's helpers, `type` and `isinstance` answer as for real tensors and lengths. A module that asks whether it is
compiled or exported, or for a gradient, is traced again with PyTorch's answers, once for [each way](torch_logging_of_values_is_refused.md) in which its
questions about values could go. If all compute the same, it is accepted. If only the question about compiling matters, PyTorch's branch is translated.
Otherwise it is refused. PyTorch's own packages and Transformers keep the tracer's answers, since they ask only to take an equivalent path.

No list of such questions can be whole: code may call `is_fake(x)`, or look at the stack. So the module is also run, untraced, on made-up values on the CPU, beside its trace, and
is refused if they differ on every input that both can take. A large table stands for 61 rows that repeat. Each operation is sized on `meta` before it is run, since the module may compute what its trace
lacks, such as a count for each row of that table. Comparing the operations on `meta` tensors instead was not done: it would
refuse equivalent paths, and a module usually asks in order to read values, which fails there.

**Cost.** Two forward passes on the CPU for each program, with up to 33 million made-up weights. Up to 16 more traces for a module that asks. On the meta device, a module of the user's is now refused if PyTorch's branch is equivalent but cannot
be shown to be: a shortcut that depends on values, an `autograd.Function`, or a log that keeps `float(x)` or `x.numpy()` in an attribute.

**What was left open.** A run judges only the values that it is given, here as with a real example. A module that asks `is_fake(x)` and then clamps rare values trains without the clamp, and
no trace can show that path to a step. Without real values, gradients are not compared, nor is a module that is too large to run or that rejects the made-up inputs.

**Test.** `test_a_module_that_asks_whether_it_is_traced_trains_on_pytorchs_branch` and `test_a_parameters_gradient_may_be_logged_but_not_used`, in
`tests/with_torch/test_questions.py`, and `test_trial.py`, which `tests/with_torch/test_untraced_run.py` has replaced. For what is open, `test_one_that_then_differs_only_on_other_values_is_right_or_refused`.

**In the end.** It is gone with [the four rules](../tracing-pytorchs-own-path.md). `is_fake` is false, and any other way to find out shows as another call in the untraced run, whatever the values. See `tests/with_torch/test_untraced_run.py`.
