# Ctrl-C lets a batch overtake the cancelled ones

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** After about one Ctrl-C in eight, a batch committed ahead of up to 15 earlier ones.

**Cause.** The interrupt came between sending a batch and listing it, and only the listed ones were cancelled.

**Fix.** In that case none is cancelled. The same program then once met a `RuntimeError` in place of Ctrl-C, which had kept Python's `Condition.wait` from taking its lock again. A wait now raises the interrupt.

**Test.** `tests/client/test_fit_ends.py`.

**Cost.** The batches in flight then run to their end, unless the session closes.
