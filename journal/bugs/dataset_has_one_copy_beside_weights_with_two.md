# A dataset has one copy beside weights with two

**How it showed.** [The thirteenth check](../promise-check-13.md) found it at `dd8ab6c7`. The only declared variable had two copies. Killing the home of `data/position` undid all 100 steps, in 3 runs of 3. With `sw.Graph(copies=2)` none was lost.

**Cause.** Optimizer state follows its variable's copies, but `data/dataset.py` declares its variables with the graph's default. By the code, so do metrics and the PyTorch front end's counter.

**Fix.** If all of a graph's trainable variables have two copies when a step is built, so do its datasets, its metrics and a PyTorch module's changing state. That costs their second copies. Only the dataset's case has a test.

**Test.** `tests/open_bugs/test_open_copies_and_resends.py`.
