# A dataset has one copy beside weights with two

**Still open.** (other) If `copies=2` is given to each variable and not to the graph, a dataset's position has one copy, so losing one machine can roll the job back though no copy shows as missing. Use `sw.Graph(copies=2)`.

**How it showed.** [The thirteenth check](../promise-check-13.md) found it at `dd8ab6c7`. The only declared variable had two copies. Killing the home of `data/position` undid all 100 steps, in 3 runs of 3. With `sw.Graph(copies=2)` none was lost.

**Cause.** Optimizer state follows its variable's copies, but `data/dataset.py` declares its variables with the graph's default. By the code, so do metrics and the PyTorch front end's counter.

**A way out, not tried.** Give the package's own variables the most copies of any that their step updates.

**Test.** `tests/open_bugs/test_open_copies_and_resends.py`.
