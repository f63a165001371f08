# The guides' way of serving fails for a module that has a parameter which its forward pass does not use

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** `load_weights` missed a layer that no step used.

**Cause.** Only a step makes a variable.

**Fix.** Compiling a step that trains a module makes the rest of its saved weights. If a warm start's source lacks them, they are made only once `new=` names them.

**Test.** `test_training_makes_the_weights_that_it_does_not_use` in `tests/torch_programs/test_programs.py`, and `tests/with_torch/test_generated_servers.py`.

**Cost.** Unused weights take room on the tasks.
