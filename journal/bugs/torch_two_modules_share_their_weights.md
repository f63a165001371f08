# Two modules in one graph share their weights

**Found by** the second test pass on the clients, at `18a7ecbb`.

**How it showed.** Two towers that each had a `table.weight` got one variable, with no warning on the meta device.

**Cause.** A variable is known by its name alone.

**Fix.** `load` refuses a module that would take a variable of another module in that graph. `sw.onnx.load` had the same mistake, and refuses a name that another model has with other values.

Our first fix refused only a later use of the earlier module, to spare a notebook's cell that is run again. Two modules that were each loaded and called in turn look just like that cell, and still shared. The cell was no better off: its new module got the old one's weights. So it is refused too, and told to make a new graph. That removed the tracking of calls.

**Cost.** That cell needs `g = sw.Graph()` in it. The same module may still be loaded again, if it has the same tensors.

**Test.** `tests/with_torch/test_later_calls.py`, `tests/torch_programs/test_namesakes.py` without PyTorch, and `tests/onnx_models/test_onnx_corners.py`.
