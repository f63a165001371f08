# A late copy of an operator's call undoes a later one

**Found by** the fourteenth check of the promises.

**How it showed.** A request to undo a drain was held up on a connection that its client gave up. The program then drained the machine and was told that it could be stopped. The first copy arrived, shards came back, and stopping the machine lost steps. A quota was raised again in the same way.

**Cause.** Such requests have no session, so nothing shut out the old connection.

**Fix.** The leader hangs up on a connection that would change a setting which another has changed since it was made. A client that is still there connects again and repeats its request. This needs no new message, so it also covers older clients.

**Test.** `an_operators_request_that_comes_late_undoes_no_later_one` in the coordinator's `tests/passing_conditions.rs`.

**Cost.** Operators who change one setting at the same moment may each connect again.
