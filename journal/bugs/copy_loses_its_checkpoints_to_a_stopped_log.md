# A copy loses its checkpoints to a stopped log

**Still open.** (wrong answer) If `stepwise store copy` brings a workspace whose name a stopped cluster's log knows, it can open as the log has it, even empty, without the copy's later checkpoints and with no loss told. Keep the source, and after such a copy start the masters on empty folders.

**Found by** the independent test pass on the fixes of the store, at `5d729018`.

**How it showed.** `w` was saved as `a`, and a standby went on to `b` and `c`. The first cluster was stopped, its store got a backup without `w`, and `w` was copied back. It opened at `a`, with no other checkpoint. A log whose `w` was another, empty workspace opened that.

**Cause.** `Recovery::compare` reads no manifest of a name that the log knows. The inspection then finds the leader's own manifest whole, and retires the copy's unread.
At `dd8ab6c7` both cases opened the copy, because its serial number made the whole log pass for old. Leaving marked copies out of that comparison was a mistake.

**Fix.** In part. A copy of a name that the log knows is compared again, so one that is ahead of the log has the cluster recover from the store. One whose serial number is lower than the log's is still passed over.

**Test.** `test_a_copy_keeps_its_checkpoints_though_a_stopped_log_knows_the_name`, in `tests/open_bugs/test_open_namesakes.py`.
