# Two modules in one graph share their weights

**Found by** the second test pass on the clients, at `18a7ecbb`.

**How it showed.** Two towers that each had a `table.weight` got one variable, with no warning on the meta device.

**Cause.** A variable is known by its name alone.

**Fix.** Once another module's tensor has taken a variable, a call of the earlier module is refused, and so is a step with calls of both. The load itself is not, since a notebook's cell that is run again does the same. Two modules that are each loaded and then called in turn, for separate steps, look just like that cell, and still share. The first program expects a refusal at `load`, so it now stops with this later one.

**Test.** `tests/with_torch/test_later_calls.py`, and `tests/torch_programs/test_namesakes.py` without PyTorch.
