# A user went on reading and writing after losing access

**How it showed.** A guest queued steps behind one that never ended. After the owner's `share([])` had returned, she cancelled that one, and the rest
read and overwrote the owner's variables.

**Cause.** Access was checked when a step arrived, and never again.

**Fix.** `Workspace::share` ends the sessions of the users whom it removes, in the same turn, with their steps, reads, compiles and uploads, and gives
up any trace under way. So an open session always has access, and the checks on each call are gone. A connection with unanswered calls is hung up on.
An idle one stays, and is told `Denied`.

**Test.** In the coordinator's `tests/access`: `no_step_of_a_user_runs_or_is_answered_once_her_access_has_ended`, and the two after it.

**Cost.** Removing a user who has steps running restarts the workspace's other running steps. Her calls under way end with `OutcomeUnknown` or
`Denied`.
