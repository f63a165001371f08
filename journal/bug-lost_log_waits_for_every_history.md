# Recovery from a lost log waits for every history

**How it showed.** With 45 and 90 million steps in one workspace, a leader that had lost its log served nobody for 32 s and 54 s. So from about 35
million steps on, every user's calls raise `Unavailable` before the recovery ends. It does end, and loses nothing more.

**Cause.** `durability/recovery` reads and packs each workspace's whole history, and puts it in the log, before any session may open.

**Still open.** No fix has been tried. The one to try is to open each workspace as soon as its own history is in, the shortest first, and to tell the
clients of the others that the store is making progress. That changes when the ledger counts as recovered, on which the fence's rules rest.

**Test.** `recovery_from_a_lost_log_serves_a_session_before_it_has_gone_through_the_history`, in the coordinator's `tests/long_turns.rs`, counts the
work, and is expected to fail.
