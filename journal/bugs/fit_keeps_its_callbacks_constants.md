# `fit` keeps its callback's constants beyond its limit

**How it showed.** An `on_result` built a new graph at each batch, to assign an array of 800 kB. In 200 batches with no save the client grew by 153 MiB, of which the loop counted 2 towards its limit of 1 GiB.

**Cause.** The loop keeps each such step's graph, to run it again, but counted only the feeds.

**Fix.** It counts a graph's constants too, once each. So it does the arrays that its variables begin with, unless they are mapped from files. What the loop's own graph had when it began is not counted.

**Test.** `test_constants_count_once_towards_what_it_keeps` and the test after it, in `tests/client/test_fit_callbacks.py`.

**Cost.** Such a loop raises `StepsLost` at a rollback once it has passed the limit, as one with feeds does.
