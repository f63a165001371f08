# Evaluation beside training leaves out its first batches

**Found** at `dd8ab6c7`, by the independent test pass on connectors.

**How it showed.** An evaluation that started again saw 7,000 of 10,000 examples.

**Cause.** An iterable that only read on was taken to begin again.

**Fix.** The batches that were drawn are replayed, and the same iterator goes on. Beyond 256 MiB, the source must give as many as its length or begin with the same batches, or it is refused.

**Test.** `tests/client/test_evaluate_beside_changes.py`.

**Cost.** Up to 256 MiB of copies, for an iterable that is no sequence.
