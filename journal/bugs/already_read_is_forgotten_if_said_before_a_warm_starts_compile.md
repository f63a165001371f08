# `already_read` is forgotten if it is said before a warm start's compile

**Found by** the third test pass on the clients, at `4fbad071`. It came with [the rule that a record goes with its weights](../record-goes-with-the-weights.md).

**How it showed.** `data.resume(session, already_read=...)` and then `sw.fit(session.compile(...), data)` trained on a file that had been excluded, or asked for that very `resume`.

**Cause.** The compile brought the source's record, which took the place of the one that `resume` had written.

**Fix.** A dataset remembers a session's `resume`, and `fit` applies it to a record that has come since. If two records then compete, as for a model with new weights, `fit` refuses and asks for the call after the compile.
A `resume` by another program, before the weights exist, still speaks only of the workspace as it then was.

**What failed.** The first fix made the call again at the next compile with any weights. [That was too early](student_skips_files_if_a_forward_step_is_compiled_first.md), and it also chose between competing records in silence.

**Test.** `tests/cluster/test_data_around_compiles.py`.
