# An owner, a limit and a share for everything

## The problem

A quota counted variables and nothing else. One user could stall a neighbour with one long product, have a task killed with a large tensor, fill
the tasks so that no newcomer could start, or grow the master without bound. Credentials could not be revoked or renewed.
[docs/sharing.md](../docs/sharing.md#limits) lists what is now limited. These are the choices behind it.

## Long operations

- **Checking for other work inside each kernel.** Every kernel would have to be able to pause and go on.
- **A process for each long operation.** It can be killed at any point, but a fork costs more than most operations do.
- **A watchdog that hands the task to a new thread.** The stuck thread still holds the executor's state.
- **Estimating the work from the shapes.** Chosen. Short operations run where they did, and long ones on a thread of their user's.

Only products, sorts and loops, whose time is not bounded by their data, look for a cancel. A scatter into a shard stays on the task's thread,
since it changes state in place. [A later entry](bulk-data-and-neighbours.md) overtakes this paragraph, and the last.

## Memory

A fixed share of each task for each user wastes what the idle leave, and counting steps in flight says nothing of their size. So each buffer is
charged to an account, and when the sum does not fit, the user who holds the most fails. That step is first tried alone, since a deep pipeline
should slow down and not fail.

A default quota cannot be a fraction of the cluster, because the main job may rightly fill nearly all of it. New shards leave headroom instead.

## A tempting name

A warning alone still lets a script put its variables in a stranger's workspace. Refusing every workspace of another's breaks sharing. So a guest who
names no owner is warned, and can use what is there but make nothing.

## What failed

The first hoarder in `bench crowd --hostile` made zero-filled variables, on the guess that those cost no memory. It took about 90 GB, and stalled every
user for 187 s. That also showed that a task's loads ran in order of arrival, so workspaces now take turns.

With 60 users and nine attackers on one box of 32 cores, `larkspur` kept 70% of its rate in one run, against a goal of 80%. No step was lost or retried, and the
longest pause was 0.37 s. Floods cost the most. Outranked users who want more than their twelfth of the leader's thread have shared one twelfth since,
which has not been measured.
