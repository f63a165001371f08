# `torch.linspace` fixes a length

**How it showed.** A module that weighted its rows by `torch.linspace(1, 2, len(x))` was loaded, and then failed every step whose batch was not as long as the example, with "the module's code needs a
fixed length". So does one with `torch.logspace`, or with a loop over the rows. Release 0.2 did the same.

**Cause.** These ask for a plain number, which makes the exporter fix the length.

**What was left open.** The step fails before it changes anything, and says which axis to fix. Refusing the module would stop those whose input is declared to vary and never does, which train correctly.
PyTorch's own formula in Python was tried in its place. It lets the length vary, but takes it to be over 1, and a batch of one row was then wrong in silence.

**Test.** `test_linspace_may_have_a_length_that_varies`, in `tests/with_torch/test_modules.py`.

**In the end.** Both functions are now traced as arithmetic on `arange`, with the divisor clamped as a tensor, so that one step and none are right too. A loop over a varying axis is a limit, and is among the known gaps.
