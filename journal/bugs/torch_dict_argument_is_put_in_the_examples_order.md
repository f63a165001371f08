# A dict argument is put in the example's order

**Found by** the second test pass on the clients, at `18a7ecbb`.

**How it showed.** A module that stacks `features.values()` was trained with its inputs swapped against its server's.

**Cause.** A call's dict was sorted as the example's, to spare an export.

**Fix.** Such a call is also traced in its own order, and refused unless that gives the same operations. To follow the call's order would have swapped the inputs of models that have already been trained.

**Cost.** One more export for each other order.

**Test.** `tests/with_torch/test_later_calls.py`, and `tests/torch_programs/test_formulas.py` without PyTorch.
