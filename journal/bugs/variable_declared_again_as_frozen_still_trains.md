# A variable that is declared again as frozen still trains

**Found by** the independent test pass on clients, at `dd8ab6c7`.

**How it showed.** One step of SGD changed a table that had last been declared with `trainable=False`.

**Cause.** `Graph.variable` compares the shape, the type, the shards and the initializer, but not `trainable`.

**Fix.** The variable notes that its declarations disagree. An optimizer that would choose it by `trainable` then raises, until that is set. Our first fix compared a declaration with the value that had been set, and so refused a frozen layer that was made again. To follow the last declaration would let a second, frozen view freeze a model in silence. To refuse the declaration itself would break programs that only want to read the variable. The first program expects a refusal there, so it now stops with the `GraphError` of `minimize`.

**Cost.** None.

**Test.** `tests/graph/test_nothing_lost_in_silence.py`.
