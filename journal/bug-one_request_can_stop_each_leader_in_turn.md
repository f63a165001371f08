# One request can stop each leader in turn

**How it showed.** [A graph that froze a leader](bug-one_graph_freezes_the_masters.md) was sent to the next, and froze that one too. Every such request
that is known has been mended, but any other would do the same, until its client gives up.

**Cause.** A session sends each unanswered call to every new leader, and a new leader knows nothing of what the last one was doing.

**Still open.** To have a session give up a call after two leaders was rejected: it would fail honest calls in a run of elections, and would not bind a
hostile client. The fix left to try is for a master to tell the others whose request it was handling when it stuck or panicked, so that they refuse it.

**Test.** `a_request_on_which_two_leaders_have_stopped_is_not_sent_to_the_last`, in `crates/client/tests/session.rs`, is expected to fail. A fix in the
masters will need a test there in its place.
