# `sw.evaluate` refuses a large loader that has no length

**Found by** the independent test pass on the fixes to saves, at `72fdbe3f`. `dd8ab6c7` does not have it.

**How it showed.** A class whose `__iter__` gives 80 batches of 4 MiB was refused when a write came at batch 70, and was evaluated when it came at batch 20.

**Cause.** Past what it can replay, `Replay._afresh` in `python/stepwise/_evaluate/replay.py` has only the length by which to tell a loader from a stream that reads on. Digests of the batches drawn could tell them too.

**Fix.** A source with no length is accepted if it begins again with the same batches. That costs one hash of the copies, when they are let go.

**Test.** `test_a_loader_with_no_length_is_gone_through_again` in `tests/open_bugs/test_open_restores_and_loaders.py`.
