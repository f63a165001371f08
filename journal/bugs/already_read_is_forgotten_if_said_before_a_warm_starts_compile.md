# `already_read` is forgotten if it is said before a warm start's compile

**Found by** the third test pass on the clients, at `4fbad071`. It came with [the rule that a record goes with its weights](../record-goes-with-the-weights.md).

**How it showed.** `data.resume(session, already_read=...)` and then `sw.fit(session.compile(...), data)` trained on a file that had been excluded, or asked for that very `resume`.

**Cause.** The compile brought the source's record, which took the place of the one that `resume` had written.

**Fix.** A dataset remembers a session's `resume` until the next compile of a step in which weights read it. If a record has come meanwhile, the call is made again on that. A `resume` by another program, before the weights exist, still speaks only of the workspace as it then was.

**Test.** `tests/cluster/test_data_around_compiles.py`.
