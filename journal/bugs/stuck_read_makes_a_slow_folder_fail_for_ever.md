# One stuck read made a slow folder fail for ever

**How it showed.** In a test of the watchdog, one read of a folder never returned, as after a remount. Later reads there were given only half a second, even once the folder had answered. If each had a call
that took longer, none could succeed until the task was restarted.

**Cause.** [The fix for silent data files](silent_data_file_fails_each_session_in_turn.md) kept the short wait until a read succeeded within it, or every stuck thread had returned.

**Fix.** The wait is short only until any thread that was left behind in that folder returns. It is short again once a read has waited out a whole silence.

**Test.** `a_folder_that_answers_late_is_waited_for_again_though_a_thread_stays_stuck`, in `crates/data/src/watchdog.rs`.
