# On Python 3.10, no module could be loaded with a real example

**How it showed.** From reading: the comparison with PyTorch would raise `TypeError`.

**Cause.** It passed `action=` to `warnings.catch_warnings`, which came with Python 3.11.

**Fix.** It sets the filter by a call of its own.

**Test.** `test_it_needs_no_more_of_the_warnings_module_than_python_3_10_has`, in `tests/with_torch/test_comparison_at_load.py`, which gives that function its older signature.

**Cost.** None.
