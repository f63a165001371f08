# A module that is loaded again with a new layer gets the old layer's weights

**Found by** the test pass on the last fixes of the clients, at `9d5a3fc6`.

**How it showed.** Both loads, in one graph, gave the old head's results.

**Cause.** Our refusal of namesakes spared a second load of the same module.

**Fix.** It goes by the tensors alone.

**Test.** `tests/with_torch/test_later_calls.py`.
