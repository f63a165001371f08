# A hidden branch that the example does not take is left out

**How it showed.** A forward pass clamped `h` if `h.max() > 100`, inside a `try` or only if `torch.compiler.is_compiling()` was false. With a real example
of small values it was accepted, and no step clamped.

**Cause.** A module that has values was judged by the comparison with PyTorch alone, which sees one path.

**Fix.** It is traced for each answer too, and refused if two paths through a `try` compute different things.

Under `is_compiling()` such a branch is usually a shortcut, such as dropping a mask of ones. Refusing any two paths that differ was tried, and refused models that train
exactly as in PyTorch. Only inputs that take the branch can tell, so the step decides. Each of PyTorch's paths is traced with assertions of its answers, and is added to the graph
under `sw.cond`, with the usual path's random numbers. A step that takes one fails if an output or a buffer differs, or if all that the path does is stop a gradient.
In those traces NumPy's view of a tensor is a stand-in that PyTorch computes with, so a branch on it is a question like any other.

Two ways to compute a score round differently, so a router or a codebook failed a step after some hundreds. The other path therefore takes the usual one's positions where they score as well, and its
arguments to a comparison or a rounding where they are as near. Dropout inside attention or a recurrent layer counts as a draw, and numbers from `.item()` that only the other path returns are ignored.

Choosing between the paths in the graph was not done. It would put the gradients of models that are right today through a branch, which cannot update buffers.

**Cost.** A shortcut in a `try` that gives the same result in another way is refused. A module that asks such questions is traced up to 16 more times. A step that takes
a shortcut computes the forward pass twice, and so does every step of a module that always computes in another way when it is not compiled. Such a step fails if the two
differ even in a part of the output that the loss ignores, or in a buffer that only keeps statistics. Such a buffer is a variable that can be read, and it used to stay at its first value
while PyTorch's changed. If it is not persistent and the example changes it, the module is now refused at `load`, as it was for a persistent one.
Two kinds of path fail a step although they are equivalent, which is [a bug of its own](torch_equivalent_path_fails_a_step.md).

**What was left open.** No step checks a path that cannot be traced or translated. `float(x)` and `np.asarray(x)` must give a real number or array, which cannot carry a trace. Paths
beyond the first 16, or with over 8 questions, are left out: their number doubles with each question, and a graph's branches nest only 16 deep. Nor is a path checked whose random numbers
cannot be paired with the usual ones, and a path that changes values and gradients is judged by its values. Failing every step that leaves the known paths would stop models that have a shortcut in each layer.
With an example on the meta device, all of these are refused.

A path that moves the argument of a comparison, a rounding or a ranking by under about a ten-thousandth of its size, or of 1, is taken to have only rounded it, even if that is meant to
decide the choice, as in `x + 1e-5 > 0`. The values cannot tell the two apart, and without that allowance routers that are right fail their steps.

**Test.** `test_but_not_if_it_hides_a_branch_that_the_example_does_not_take`, in `tests/with_torch/test_questions.py`, and `tests/with_torch/test_other_paths.py`. For what is open,
`test_a_branch_on_a_python_float_is_right_or_fails` and `test_a_small_change_that_is_meant_to_decide_a_choice_is_right_or_fails`.

**In the end.** It is gone with [the four rules](../tracing-pytorchs-own-path.md). A read of values is refused, and what is done only when not compiled is traced. See `tests/with_torch/test_other_paths.py`.
