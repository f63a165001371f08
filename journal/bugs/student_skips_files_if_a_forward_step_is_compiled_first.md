# A student skips files if a forward step is compiled first

**Found by** the test pass on the fixes of the clients, at `9d5a3fc6`. It came with [a fix](already_read_is_forgotten_if_said_before_a_warm_starts_compile.md).

**How it showed.** A program called `resume`, compiled its loss alone, and then trained new weights beside a frozen source. They skipped the source's files, with no error.

**Cause.** `resume` was carried out when no step had yet shown which weights train, so the source's record was taken for good.

**Fix.** An early `resume` is applied by `fit`. One that would have to choose now, with new weights in the graph and no training step compiled, is refused.

**Test.** `tests/cluster/test_data_around_compiles.py`.
