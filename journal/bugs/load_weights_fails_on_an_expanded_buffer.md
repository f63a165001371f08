# `load_weights` fails half way on an expanded buffer

**Found by** the test pass on tables, by reading.

**How it showed.** It raised at a buffer that was made by `expand`, with some weights changed.

**Cause.** `copy_` refuses a tensor whose elements share their memory.

**Fix.** Such a buffer first gets memory of its own. That a trained buffer replaces the server's is meant.

**Test.** `tests/with_torch/test_later_calls.py`.
