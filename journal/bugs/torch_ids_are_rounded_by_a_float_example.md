# Ids are rounded by an example of floats

**Still open.** (wrong answer) An int64 argument of a loaded module is rounded to float32 if the example has that type, so ids or keys over 2<sup>24</sup> share rows, and a server does not find them. Give an int64 example.

**Found** by the second test pass on the clients. `dd8ab6c7` does it too. No fix has been tried yet.

**Cause.** `conformed` in `torch/_translate/calls.py` checks only a cast to a narrower integer.

**Test.** `tests/with_torch/test_open_float_examples.py`.
