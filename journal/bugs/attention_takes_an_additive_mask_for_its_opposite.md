# Attention takes an additive mask for its opposite

**Found by** the independent test pass on clients, at `dd8ab6c7`.

**How it showed.** With the usual additive causal mask, the running means of 2, 4 and 6 came out as 5, 6 and 0. The docstring asks for a mask that is true where a query may look, so what is missing is a refusal.

**Cause.** `_attention` in `layers.py` casts any mask to booleans.

**Fix.** A mask with numbers other than 0 and 1 fails the step, as does a fixed array of zeroes. To refuse all floats would have broken `np.tri` and other ordinary masks. That left a fed mask of only zeroes, so [most such masks are now refused before any step](fed_additive_mask_of_zeroes_hides_everything.md).

**Cost.** A step with a mask of numbers has one more check.

**Test.** `tests/graph/test_attention_masks.py`.
