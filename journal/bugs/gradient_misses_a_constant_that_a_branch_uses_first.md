# A gradient missed a constant that a branch used first

**How it showed.** If a graph first met `x = sw.asarray(...)` inside `sw.cond`, the gradient for `x` lacked that use, and a feed for `x` did not reach
it.

**Cause.** A branch was the range of nodes that were added while it was traced. The copy of `x` fell in that range, so the body got a constant of its
own.

**Fix.** Drafts' nodes have serial numbers. Those that are older than the branch are left out of its region, and are captured like any other tensor
from outside.

**Test.** `test_a_gradient_and_a_feed_reach_a_use_in_a_branch` in `tests/graph/test_shared_constants.py`. The random programs of
`tests/graph/test_against_numpy.py` meet it too.
