# Reading a table's counts turned off the refusal of a table with no keys

**How it showed.** A module's `from_pretrained` table that becomes one by key is refused until its vectors are inserted. After `table.counts(session)` it was not, and every lookup gave zeroes.

**Cause.** The existence of `NAME/admitted` was taken for an insertion, and `counts` makes that variable.

**Fix.** The check reads its value.

**Test.** `tests/with_torch/test_keyed.py::test_pretrained_vectors_are_refused_until_they_are_inserted`.
