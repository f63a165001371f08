# A tied table starts afresh when it gains an earlier name

**Found by** the last test pass on clients, at `f19ea620`.

**How it showed.** Two towers shared an embedding. After the lines that make them were swapped, the next night trained a fresh table beside the trained dense weights.

**Cause.** A tied weight's variable has its first name, and the workspace had it under the other.

**Fix.** The compile is refused before it makes the variable, unless that has a warm start.

**Test.** `tests/torch_programs/test_namesakes.py` and `tests/with_torch/test_later_calls.py`.
