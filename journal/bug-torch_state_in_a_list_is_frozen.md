# A module's state in a Python list is frozen

**How it showed.** A module counted its calls in a list. Loaded with an example on the meta device, it used the first count in every step, with no
warning.

**Cause.** A module is traced once. Changes to its plain attributes are noticed, but not those inside a list or a dict. With real values, the
comparison with PyTorch over two calls can notice the difference.

**Still open.** Nothing has been tried. The check of attributes could compare deep copies of lists and dicts too, and refuse the module.

**Test.** `test_a_counter_in_a_list_advances_or_is_noticed`, in `tests/with_torch/test_idioms.py`, is expected to fail.
