# One request can stop each leader in turn

**How it showed.** [A graph that froze a leader](one_graph_freezes_the_masters.md) was sent to the next, and froze that one too. Every such request
that is known has been mended, but any other would do the same, until its client gives up.

**Cause.** A session sends each unanswered call to every new leader, and a new leader knew nothing of what the last one was doing.

**Fix.** A client cannot be the one to give up: that would fail honest calls in a run of elections, and bind no hostile one. So the coordinator shows whom it is working for: a user, or
a workspace that has no owner. If it panics, or has spent a second of processor time on them in a turn that has not ended (or a tenth of that in one of 5 s), its keepalives name them to the other masters. The next leader
puts that *strike* in the log before it lets anyone in. One strike may be chance, and is forgotten once a leader has lasted an hour. Two bar their subject [for a time](honest_job_is_barred_for_good.md).
A leader that is killed or paused outside such a turn blames nobody. One that aborts [does](request_that_kills_a_master_at_once_is_not_traced.md).

**Test.** `a_request_on_which_two_leaders_have_stuck_is_refused_by_the_last` and the tests after it, in `crates/master/src/tests.rs`, which take the place of a test of the client. The tests of strikes in the
coordinator's `tests/access` cover users and pardons.

**Cost.** The log has two new changes, and keepalives carry a note. A bug that panics twice in an hour in one user's work now pauses that user's jobs, where it cost two changes of leader.
