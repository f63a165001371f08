# The compile of a lookup waits for its session's steps

**Still open.** (other) Compiling a step that looks rows up in a table waits for its session's running steps, and so does a `submit` that feeds a new intermediate tensor. Compile such steps first, or in another session.

**Found by** the test pass on the fixes of stores and calls, at `bf8fd6ce`. `dd8ab6c7` does not have it.

**How it showed.** A session ran a long step that used no variable. Its compile of a lookup returned only when that step was cancelled, 35 s later.

**Cause.** Since `9cf7351b`, `refuse_other_kinds` in `python/stepwise/_session/kinds.py` lists the workspace's variables, and that call follows the session's earlier steps.

**Test.** `test_a_lookup_is_compiled_while_its_session_runs_a_long_step` in `tests/open_bugs/test_open_unrelated_waits.py`.
