# Saying maybe, and whose keys were lost

## The problem

Only steps and restores could raise `OutcomeUnknown`. A quota, a reshard, a list of users or a drop that ended in `Unavailable` or
`CheckpointError` might still take effect, although both errors are documented as "no". Reading the code showed three ways:

1. The client gave up on a call that it had sent.
2. The client sent the call again after losing its leader, and the second attempt was refused, although the first had been applied.
   A resent drop could be told "there is no such variable", and a resent restore `StepsLost`, for the loss that it had caused.
3. The leader had recorded the change, and then gave up waiting for the store.

`StepsLost.keys` listed every undone key of the workspace, including other runs' keys and keys that had committed again.

## Options

- **Remember each change's outcome in the log,** as steps' keys are. That settles case 2 with a definite answer, but not after a lost
  log, and it does nothing for the other two.
- **Treat every `Unavailable` of a change as a maybe.** It is one line, but it misses the refusals of case 2 and blurs true noes.
- **Ask who could have acted.** Chosen. `Request::consequence` classes every request in an exhaustive match. The client counts a call's
  attempts, and turns any ending into a maybe if an attempt is unanswered. A leader that has begun a change says `Unconfirmed`.

The price is a maybe where more bookkeeping could have said no: any refusal of a change that was resent. Making the call again settles it.
A save is a change too, since it moves the point that a rollback returns to and pushes out an older checkpoint. Opening and compiling are
not: they only declare, and their errors are true as far as they go.

For losses, `Loss.steps` and `Loss.keys` stay the workspace's record, as `history()` is. `keys_to_redo` is worked out for each caller from
its run and the index of committed keys, and `StepsLost.keys` is that.

## What failed

The simulator's judge got a rule for `keys_to_redo`, and it failed 28 of the first 1,200 seeds. A rollback told waiting saves and reads
before it had rebuilt the index of keys, so every lost key still seemed to stand. No Python test had noticed.

The judge also became stricter in three places: a refused quota must never appear, a refused reshard excuses no later error, and a restore
that was told `StepsLost` excuses no lost save.

## Forks

A forked child has no client thread, so futures that were pending waited for ever. They now settle there with `OutcomeUnknown`. Their
callbacks are not run, because they belong to the parent, which still gets the real outcome.
