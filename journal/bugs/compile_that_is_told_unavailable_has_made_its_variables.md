# A compile that was told `Unavailable` had made its variables

**How it showed.** In [the second check](../promise-check-2.md), a user compiled a step with a new variable while the store was away. The call raised `Unavailable`, which promises that it changed nothing.
The variable was there afterwards, at its first value. No step was applied and nothing was lost, but it took room, and its name was taken.

**Cause.** Compiling and opening were taken to change nothing, since they "only declare". But the log has a new variable, workspace or run at once, and the reply waits until the store has it too.

**Fix.** They are treated as other changes are, and raise `OutcomeUnknown` wherever they may have made something.

| Where | What it says now |
|---|---|
| The store does not take the manifest in time | `OutcomeUnknown` |
| The variables are made, and the plan is then lost and cannot be made again | `OutcomeUnknown` |
| The client gives up on a compile with variables that it has sent, or a leader refuses one that was sent before | `OutcomeUnknown` |
| The leader refuses a compile while the planner is still at work on it | The refusal. The search is cancelled, since its answer used to make the variables afterwards |
| A `compile`, a `read` or a `write` meets `Unavailable` or `Overloaded` after it has made its variables | `OutcomeUnknown` |
| A `read` or a `write` of a missing variable has bad rows or values | The refusal, before the variable is made |
| `connect` gives up, after an attempt that made the workspace or the run, or whose leader went without answering | `OutcomeUnknown` |
| `connect` has opened its session, and no leader answers its next question | `OutcomeUnknown` |
| `connect` names a run in a new workspace, and the owner's records are beyond their limit | `LimitExceeded`, before the workspace is made |

Someone who tried to break the fix found the last two, each of which left a workspace behind an error that denied it. A step that compiles a variant for its feeds still raises `Unavailable`, since a variant has no variable that its plain step lacks. `sw.fit` retries both errors alike.
[A few cases are left](refused_call_keeps_the_variables_that_it_made.md).

**Test.** `tests/cluster/test_calls_without_a_store.py`; the coordinator's `tests/unconfirmed.rs`; and `a_compile_is_refused_outright_only_if_no_attempt_may_have_made_its_variables` and
`connecting_is_unconfirmed_if_an_attempt_may_have_made_the_workspace_or_the_run` with the one after it, in the client's tests. The judges of the simulator and of chaos accept the new error on the terms on which they accepted `Unavailable`: it needs a fault as its cause.

**Cost.** A program that retries a `compile` or a `connect` on `Unavailable` alone must catch `OutcomeUnknown` too. The client cannot tell whether a step's variables existed, so it says "maybe" of some compiles that changed nothing.
A compile that is sent again after an election, and refused for its own fault, gives that fault's own error only when it is made once more.
