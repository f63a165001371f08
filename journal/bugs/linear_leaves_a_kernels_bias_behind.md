# A linear layer leaves a kernel's bias behind

**Found** by the second test pass on the clients. `dd8ab6c7` does it too.

**How it showed.** `Linear(init=from_file(path, "dense/kernel"))` started its bias at 0, though the file had `dense/bias`.

**Cause.** Only a name that ended in `weight` led to its bias.

**Fix.** So do Keras's and TensorFlow's names. Under any other the bias still starts at 0, which the docstring now says.

**Test.** `tests/graph/test_imported_layers.py`.
