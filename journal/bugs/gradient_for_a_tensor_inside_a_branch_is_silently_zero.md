# The gradient for a tensor inside a branch was zero

**How it showed.** A function kept one of its intermediate tensors while `sw.cond` or `sw.scan` traced it. The gradient of the result for that tensor
was zero, and a feed for it changed nothing. There was no error.

**Cause.** A body holds copies of the nodes that were traced for it, and the tensor still named the original.

**Fix.** A graph remembers what each body was made from. `sw.grad` and `compile` refuse such a tensor if they need that body. Inputs and variables
are never copied, and so are not refused. A body that was made from constants alone belongs to no graph, and is not remembered.

**Test.** `test_a_tensor_inside_a_body_is_refused_a_gradient_or_a_feed_that_would_not_reach_it` in `tests/graph/test_control.py`.
