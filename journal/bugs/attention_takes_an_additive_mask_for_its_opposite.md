# Attention takes an additive mask for its opposite

**Still open.** (wrong answer) `sw.nn.attention` and `MultiHeadAttention` take a float mask of 0 and minus infinity for its opposite, with no error. Pass `mask == 0`.

**Found by** the independent test pass on clients, at `dd8ab6c7`. No fix has been tried.

**How it showed.** With the usual additive causal mask, the running means of 2, 4 and 6 came out as 5, 6 and 0. The docstring asks for a mask that is true where a query may look, so what is missing is a refusal.

**Cause.** `_attention` in `layers.py` casts any mask to booleans.

**Test.** Those marked with this name in `tests/open_bugs/test_clients.py`.
