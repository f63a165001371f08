# A refused call keeps the variables that it made

**Still open.** (other) A step that makes a dropped variable again and is then refused keeps it at its first value, if the workspace rolls back, most masters restart or another call sees it meanwhile, or if the step feeds a new intermediate tensor. A `connect` that times out can leave an empty workspace or run. Drop them if they are not wanted.

**How it showed.** While looking for the siblings of [a compile's untrue `Unavailable`](compile_that_is_told_unavailable_has_made_its_variables.md), we compiled a step, dropped its variable, and ran it on an id
that was out of range. It raised `StepFailed`, which says that the call changed nothing. The variable was there again, at its first value. No update is applied and nothing is lost, but it takes room and its name.

**Cause.** A step makes a missing variable as it is planned, which is before it runs. Reading the code shows four more such cases:

- A `write` that has made its variable, and whose step is then refused for its own fault, or with `StepsLost` or `CheckpointError`.
- A `compile` that a check of the graph's own refuses afterwards, such as that of a PyTorch table's padding row, or that then finds a part damaged.
- A `connect` that was refused at first, and whose last attempt makes the workspace or the run just as the client gives up, or as its leader goes.
- A `connect` that has made its workspace, and whose user is revoked or goes beyond a limit before the session has opened.

**Fix.** Of three kinds of call.

- Before a `write` makes its variable, it sees that its values convert, and asks for a snapshot, so that a session with a loss to hear of is refused. Any error that a `write` or a `read` meets
  after making its variable is `OutcomeUnknown`, with the reason in its message. Made again, the call finds the variable, and gives the error itself.
- A `compile` whose later check is refused succeeds, and its steps make the check again before they are sent. So the error comes from a call that has made nothing.
- A variable that a step has made is *provisional* (`plans/provisional`). The leader drops it as soon as no pending step names it, whether the step failed, was cancelled or gave `Unavailable`. It is kept for good once a step
  that names it commits, a compile that names it is answered, or any listing, read, save or restore is performed. `sw.serial()` removes it too.

Such a drop is one that a client could have made at that moment, of a variable that no step has used and no checkpoint has. To forget the list is to keep the variable.
From version 12 the log has the list, so a new leader drops them too. Old disks could forget that a compile had been answered, so the list is cleared whenever the masters start from their disks.
The refusal does not wait for the store. A log that is lost before the next manifest can therefore bring the variable back, as it was before this fix.

**What is left.** A refused step keeps its variable in these cases:

- The workspace rolls back, or most masters restart, while the step is pending.
- Another session lists, reads or saves meanwhile. Hiding it would need every reader of the catalog to agree, down to manifests and exports, and a compile with another declaration to wait for the step. That was not built.
- The step feeds an intermediate tensor for the first time, so that its client compiles a variant, which makes the variable.

So do the two cases of `connect`. `OutcomeUnknown` for such steps would hide the reason of one that certainly was not applied, and take the session's later steps along.

**Weighed, and not built.** If only `compile` made variables, and a step on a missing one were refused, the class would be gone. But the guides have said since 0.2 that a step which is run again after an undone drop
makes its variable afresh, and that steps behind another session's drop go on. Sparing the first of those would keep the class, and so the provisional list.

**Test.** The coordinator's `tests/refused_steps.rs`, in which `a_step_that_fails_after_another_session_has_listed_the_variables_leaves_none` is expected to fail. In `tests/cluster/test_calls_without_a_store.py`,
`test_a_read_or_a_write_with_bad_arguments_makes_no_variable` and the four after it. `test_a_step_that_was_explained_is_still_refused_and_runs_once_the_row_is_zeroed` has a real padding row.
`test_a_bad_write_changes_nothing` had relied on a bad write to make its variable, and now tries each one both before and after that exists.

The simulator's own programs reach such a drop once in 4,000 seeds. With programs that were changed to fail often, 3,000 seeds made 1,660. One, `relapses` 662001724, broke the judge of time, and made none.
On real processes, 496 rounds raced failing and cancelled steps against other sessions' calls. No variable went that a call had seen, and none stayed that no call had.
A second look found no wrong drop. 62 random programs of steps, keys, drops, saves and restores agreed with `sw.serial()`. About 1,770 variables that were made by compiles, uploads, writes and steps all outlasted
another session's 30,000 refused steps, while masters were killed under a third of them. It did find that a check which is left to a step had a time limit of its own. `run` now gives both one
(`test_such_a_check_shares_its_steps_time`).

**Cost.** A write to a missing variable makes one more request, and reads its values twice if they are integers of a wider type. One that makes its variable and then fails for its own fault gives that fault's own error only when it is made once more.
A bad padding row is reported by the first step, and not by `compile`. Each retry of a refused step makes its dropped variables again, and copies their first values again, so a `timeout` that is shorter than that
never lets it through. Compile the step again in that case.
