# A session is hung up on for another's drain

**Found by** the simulator, in `handovers` 910001244.

**Cause.** [A connection may not change a setting that another has changed since it was made](late_copy_of_an_operators_call_undoes_a_later_one.md). That mark stayed after the connection had opened a session, so the session's own `drain` cut it off.

**Fix.** It holds only for a connection with no session. A session's next connection already shuts out its last.

**Test.** `a_session_is_not_hung_up_on_for_a_setting_that_changed_before_it_opened` in the coordinator's `tests/passing_conditions.rs`.
