# A slice with one element fails a step

**How it showed.** A next-item model that shifts its history by `h[:, 1:]` trained on histories of a varying length, until a batch's longest was 2. That step failed with "the module was not traced
for inputs of these lengths". So does `x[::2]` for two rows, and `x[: len(x) // 2]` for two or three.

**Cause.** To lay out a result, PyTorch asks whether a length is 1. The exporter records the answer as a guard, which looks just like one from a branch of the module's, and a step checks them all.

**What was left open.** The step fails before it changes anything. Dropping the guards was tried. That made `x[1:] * x[:-1]` right, but `x[1:].squeeze().softmax(0)` wrong in silence, since its guard is the same.

**Test.** `test_a_slice_of_a_varying_axis_may_have_one_element`, in `tests/with_torch/test_modules.py`.

**In the end.** A guard that only rules out one short length is now lifted for that length, if the module's own comparisons come out as usual there and a trace for just that length gives the same numbers. The bare `squeeze` still fails its step. See `test_a_slice_of_a_varying_axis_may_have_one_element_unless_that_matters`.
