# A length that varies was not an `int`

**How it showed.** A module that asked `isinstance(x.size(0), int)` took the other branch than in PyTorch. With an example on the meta device, nothing
said so.

**Cause.** The exporter stands a `SymInt` in for such a length, and that is no subclass of `int`.

**Fix.** While a module is traced, `isinstance` in its source files takes such a length for an `int`, unless the file itself mentions `SymInt`.

**Test.** `test_a_length_that_varies_is_an_int`, in `tests/with_torch/test_varying_lengths.py`.
