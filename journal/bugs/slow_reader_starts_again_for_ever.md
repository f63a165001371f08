# A reader that was slow to start again could do so for ever

**How it showed.** In a scripted test, an export lost its leader once a minute, and took 5 s to begin its next attempt. It never ended. An export first deletes what it has written, which takes seconds if that is large.

**Cause.** [A pin took over an interrupted read's account](restarted_read_fails_its_session_in_a_calm.md) only if it came within 2 s. The budget that the stages of one call share remembers only 40 s, and no setbacks.

**Fix.** A second pin within one call of the user's is that call's read starting again, however late it comes.

**Test.** `a_reader_that_is_slow_to_start_again_does_not_do_so_for_ever`, in `crates/client/tests/session/stalls.rs`.
