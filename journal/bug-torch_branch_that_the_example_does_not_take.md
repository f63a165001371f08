# A hidden branch that the example does not take is left out

**How it showed.** A forward pass clamped `h` if `h.max() > 100`, inside a `try` or only if `torch.compiler.is_compiling()` was false. With a real example
of small values it was accepted, and no step clamped.

**Cause.** A module that has values was judged by the comparison with PyTorch alone, which sees one path.

**Fix.** It is traced for each answer too, and refused if two paths through a `try` compute different things.

**Cost.** A shortcut in a `try` that gives the same result in another way is refused.

**Still open.** Under `is_compiling()` such a branch is usually a shortcut, such as dropping a mask of ones, and those models train correctly. Two programs' being
different does not tell the cases apart, so the module trains as `torch.compile` would train it. Nor can the paths be listed if a `try` hands the values to NumPy,
which modules mostly do to keep statistics. With an example on the meta device, both are refused.

Refusing any two paths that differ, as in a `try`, was tried. It does refuse the module of the test. It also refuses one that skips multiplying by a mask of ones,
which trains exactly as in PyTorch, so it was taken out again. Running both paths on the example would not help: a clamp that matters agrees with the other path on small values,
and a harmless shortcut disagrees on an example with padding. They have to be compared on inputs that take the branch, and only a step has those.

**Test.** `test_but_not_if_it_hides_a_branch_that_the_example_does_not_take`, in `tests/with_torch/test_questions.py`. For what is open,
`test_a_branch_that_may_be_a_shortcut_is_right_or_refused`.
