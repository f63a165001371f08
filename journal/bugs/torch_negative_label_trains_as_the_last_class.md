# A label of -1 trained as the last class

**How it showed.** `F.cross_entropy` with a label of -1 gave the loss of the last class, where PyTorch raises.

**Cause.** The rules used operations that count a negative index from the end, as NumPy does.

**Fix.** `gather`, the scatters, `index_select`, `index_add`, `one_hot` and lookups in computed tables check their ids.

**Test.** `test_a_negative_index_fails_the_step_where_pytorch_raises`, in `tests/with_torch/test_idioms.py`.

**Cost.** One comparison of the ids for each such operation. Lookups in variables are unchanged.
