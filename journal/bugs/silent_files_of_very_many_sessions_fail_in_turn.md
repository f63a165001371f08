# The silent files of very many sessions failed in turn

**How it showed.** Once [the waits of a few dozen sessions](silent_data_file_fails_each_session_in_turn.md) had been mended, the same was tried
with 100, each on a folder of its own. Some steps had no error after 30 s.

**Cause.** A task loads 32 windows at once for each user. The other steps begin their own 12 s of silence only when those have failed, and the leader
takes their wait for work.

**Fix.** A load whose file system or server has been silent for half a second gives up its place, and makes room for one more. So within a few seconds every step has begun its own silence, and a step whose
file is well gets past them. Beyond 1,024 silent loads a step fails at once, with `Unavailable`. Counting the wait for a place as a stall would have kept the bound too, but would have failed the steps whose files are well.

**Test.** `test_and_so_do_those_of_more_sessions_than_read_at_once`, in `tests/cluster/test_awkward_files.py`. It has also passed with 500 sessions.

**Cost.** A user whose files are silent or very slow can have 2,048 threads in a task, and not 64. A read from a bucket takes a second thread, as one from a file does.
