# Reconnections restarted a long step for ever

**How it showed.** A step of a minute, whose connection was reset every 13 s, never ended and never failed.

**Cause.** The count of restarts was the leader's, and went with the connection. The client's patience was renewed by any 10 s on one link.

**Fix.** The client keeps [the account of stalls](../one-account-of-stalls.md). A link that is lost within 12 s counts as a stall, and any other as one of ten setbacks.

**Test.** In the client's `tests/session/stalls.rs`, `a_long_step_whose_link_keeps_being_reset_ends`. `a_backlog_outlasts_any_number_of_faults_while_its_steps_commit` guards the other side.
