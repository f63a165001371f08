# The export of a wrapped layer cannot be served

**Found by** the second test pass on the clients, at `18a7ecbb`.

**How it showed.** `load_weights` said that the weight of a layer in `checkpoint_wrapper` was missing.

**Cause.** Variables have the names of `named_parameters`, and it looked only for those of the `state_dict`.

**Fix.** It takes either.

**Test.** `tests/with_torch/test_later_calls.py`.
