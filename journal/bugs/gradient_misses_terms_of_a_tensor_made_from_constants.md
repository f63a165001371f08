# A gradient missed terms of a tensor that was made from constants

**How it showed.** With `x = sw.asarray(...)`, the gradient of `(x * v).sum() + (c * x).sum()` was `c`, and not `v + c`. A feed for `x` reached only
some of its uses.

**Cause.** A graph knew its copies of a draft's nodes by the draft that they came from. Once that draft had merged into another, the graph copied them
again, and `x` stood for the second copy alone.

**Fix.** A draft's node is an object that a merge keeps, and a graph knows its copies by that. It copies only what the tensor needs.

**Test.** `tests/graph/test_shared_constants.py` takes the gradient, plainly and inside a scan, and feeds the tensor. The random programs of
`tests/graph/test_against_numpy.py` meet it too.
