# A first value fails late beside a running step

**Still open.** (other) If the store is silent while a session has a step running, its compile of a variable that begins from an array of a few megabytes fails after 31 s, and not within 30. Compile it again once the store is back.

**Found by** the test pass on the fixes of stores and calls, at `bf8fd6ce`. `dd8ab6c7` has it too.

**How it showed.** A compile with a first value of 1.6 MB raised `Unavailable` after 31.1 s each time. With no step running it gave up after 25 s.

**Cause.** `note_store_waits` in `crates/coordinator/src/workspace/store_waits.rs` counts no session with a running step as waiting for first values. So the client waits for the leader, whose write seems to be tried twice for 15 s.

**Test.** `test_a_first_value_fails_in_time_on_a_silent_store_while_its_session_runs_a_step` in `tests/open_bugs/test_open_unrelated_waits.py`.
