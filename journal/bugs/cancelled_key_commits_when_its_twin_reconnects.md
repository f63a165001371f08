# A cancelled key commits when its twin reconnects

**How it showed.** [The thirteenth check](../promise-check-13.md) found it at `dd8ab6c7`. Two sessions waited for one key behind a long step, and one lost its connection while the other cancelled. The key committed in 3 runs of 3. It did not if the connection broke after the answer.

**Cause.** `cancel_duplicates` and `withdraw`, in the coordinator's `steps/cancel`, leave nothing in the log, and a new connection begins with no withdrawn keys. So the twin's call is admitted when it is sent again.

**Fix.** The log keeps a workspace's last 1,024 cancelled keys, each until a program asks for it anew. The cancelled call gets `Cancelled` again, and another session's call that is sent again gets `Unavailable`.

**Test.** `tests/open_bugs/test_open_copies_and_resends.py`.

**Cost.** A record for each cancel, from log version 12.
