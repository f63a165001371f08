# Ids are rounded by an example of floats

**How it showed.** An int64 argument of a loaded module is rounded to float32 if the example has that type, so ids or keys over 2<sup>24</sup> share rows, and a server does not find them.

**Found** by the second test pass on the clients. `dd8ab6c7` does it too.

**Cause.** `conformed` in `torch/_translate/calls.py` checks only a cast to a narrower integer.

**Fix.** If the module takes such an argument back to integers with no arithmetic between, one that the float cannot hold fails the step. Other integers, such as counts and times, are rounded as before.

**Cost.** One check in such a step.

**Test.** `tests/with_torch/test_later_calls.py`, and `tests/torch_programs/test_formulas.py` without PyTorch.
