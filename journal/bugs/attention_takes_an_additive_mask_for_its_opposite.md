# Attention takes an additive mask for its opposite

**Found by** the independent test pass on clients, at `dd8ab6c7`.

**How it showed.** With the usual additive causal mask, the running means of 2, 4 and 6 came out as 5, 6 and 0. The docstring asks for a mask that is true where a query may look, so what is missing is a refusal.

**Cause.** `_attention` in `layers.py` casts any mask to booleans.

**Fix.** A mask of numbers fails the step unless it has some ones, and otherwise zeroes. One of zeroes alone could mean everywhere or nowhere. To refuse all floats would have broken `np.tri` and other ordinary masks.

**Cost.** A step with a mask of numbers has one more check. One in which no query may look anywhere must use booleans.

**Test.** `tests/graph/test_nothing_lost_in_silence.py`.
