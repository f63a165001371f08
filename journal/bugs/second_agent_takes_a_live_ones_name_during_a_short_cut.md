# A second agent takes a live one's name during a short cut

**How it showed.** Found by the independent test pass on known bugs and review. A cut of 12 s rolled a workspace back, because a namesake was started on another host meanwhile.

**Cause.** Any unknown agent passed for a restart once the holder's connection was gone.

**Fix.** One that advertises another host waits out the grace of a holder that has an only copy and is merely silent. The log has the holder's host, for later leaders.

**Test.** `an_agent_on_another_host_waits_out_the_grace_of_a_silent_machine_that_has_an_only_copy` in the coordinator's `tests/notices.rs`.

**Cost.** If that host really died in silence, the rollback comes at the end of the grace, and no sooner for the replacement. The log has one more field.
