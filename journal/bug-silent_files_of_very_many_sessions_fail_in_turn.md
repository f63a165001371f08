# The silent files of very many sessions fail in turn

**How it showed.** Once [the waits of a few dozen sessions](bug-silent_data_file_fails_each_session_in_turn.md) had been mended, the same was tried
with 100, each on a folder of its own. Some steps had no error after 30 s.

**Cause.** A task loads 32 windows at once for each user. The other steps begin their own 12 s of silence only when those have failed, and the leader
takes their wait for work.

**Still open.** Shortening the second try at a folder does not reach steps that have had no first. The fix left to try is for a task to tell the
leader that a step is waiting for a window while no read of its user's gets anywhere, so that the wait counts as a stall.

**Test.** `test_and_so_do_those_of_more_sessions_than_read_at_once`, in `tests/cluster/test_awkward_files.py`, is expected to fail.
