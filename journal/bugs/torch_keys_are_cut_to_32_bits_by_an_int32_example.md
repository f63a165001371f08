# If the example's ids are int32, a table by key trains on the low 32 bits of each key, and its server finds none

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** The AUC was 1.0 in training and 0.5 when served.

**Cause.** Arguments were cast to the example's type.

**Fix.** A model with a table by key is traced again for the wider type. In any other, a value that does not fit fails the step.

**Test.** `test_indexing_a_table_by_key_takes_keys_as_they_are`, and the next, in `tests/torch_programs/test_programs.py`.

**Cost.** A second trace, or a check in each step.
