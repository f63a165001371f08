# One reconciler for shards

## The problem

Five rules decided whether a shard got a new copy (`is_replaced`, `is_worth_making`, `lasting_holders`, the test for one zone, and the destinations), and a sixth which copy it then dropped. None counted a
compute task as a reason. Three programs on real processes showed what that costs:

- After both parameter machines had rebooted, both copies of all 8 shards stayed on compute machines, and losing two of those lost steps.
- While a compute machine joined every 0.7 s, no lost copy was made again, since any arrival put that off for a second.
- Four new parameter machines stayed empty while a step was refused for lack of room.

## Options

| Option | Verdict |
|---|---|
| One more case in `is_replaced` | Tried before. It passed its test, but undid clients' own moves to compute tasks. Each case must also agree with the rule that drops copies, or a copy is made and dropped for ever |
| A target for every copy from the machines alone, by rendezvous hashing | Not built. It would ignore the planner's choices, room and hot shards, and move shards in a calm cluster |
| An order on sets of holders, which both makes and drops copies | Chosen |

`layout::Flaws` is that order: missing, draining, in one zone, on a compute task, crawling, evacuated. A copy is made only if it lessens the flaws, and the holders with the least are kept, so the two cannot
disagree. A test goes through all 32,768 combinations for two holders and a newcomer. A new leader needs nothing from the old one to finish a move that mends a flaw.

## What was asked for

`Entry::asked` has the shards that a client has moved, and those that the planner put on a compute task although a parameter task was up. The second kind is needed because `near` names a node, and is not kept
in a declaration. The store has neither, since its homes are only hints. So a variable named `table/...` also follows the constraint of `table`.

## Levelling

Homes are spread by the planner's own rule, so they never move in a calm cluster. The first version moved standbys to any task that had none, and bytes to any that was under half as full as the mean. Each
moved copies in a calm cluster, in the 25th of 60 random cases, because the planner places standbys by a coarser measure. Both now go only to tasks that are new to the workspace, or off tasks that are over half full.
The price is that a new leader does not finish levelling the standbys of small variables.

Two tests of the remedies found more. Levelling undid the doubled homes that a hand-over leaves, which would spoil its trial, so a variable with a copy on a straggler is left alone. And a shard that a client had moved
to a straggler handed over again before the client was answered, now that the copy which it keeps is the one on a parameter task. It now waits for the answer.

Levelling looks at a workspace every 15 s, or more seldom among many, and takes turns with other upkeep. A round over 4,800 tasks and 14,400 shards is held to 20 units of work for each.

## Notice and readiness

SIGTERM is one more reason for a machine to count as draining. It is not in the log: the agent tells each leader, and it ends when the machine joins again. A logged drain would need someone to undo it, and could not be told from an operator's.
Tasks ignore the signal, because systemd and Slurm send it to every process.

Readiness first meant that a machine's own shards lack no copy. But then the machine with the last copy is the one that is not ready, and Kubernetes may evict a pod that is not ready without spending its budget. So the newcomer
waits instead, until no shard lacks a copy. It is a file and not a port, since a probe that asks the leader would cost a status for each machine. The manifests have still never been launched.

## What is not part of it

Failing over (`copies`), and placing shards that have no holder left (`rehoming`), keep their own rules, since they decide when to give a machine up and not where a copy should be. `heat` still moves split ranges, and levelling moves none.
Copies go where the planner's `place_copies` says, and the order only accepts or rejects that choice.

## A second look

Two things were wrong. Streams all finished together, so a client's large move or a large return held up the repair of a lost copy. Closing the lesser streams would starve a long move on machines that fail every few seconds.
So they stay open, and only those that have kept up with the most endangered are sealed with them. And levelling parted a variable from the one that it was `near`. Both are now recorded as asked for, unless one is the other's state.

On real processes, with 1.2 GB of shards and steps running, SIGTERM lost no step: with one copy, during an election, with the leader killed half way, with the destination given notice too, and with every parameter machine at once.
The last takes two rounds of copies, and on an overloaded box it once outlasted the notice, by when one copy was safe. Levelling moved nothing in calm runs of `larkspur` under three placers, or of `irregular` under `round_robin`.

Ten variables on two tasks that were over half full spread to a third in one round, and then stayed. With a hot shard under `--churn`, only `heat` moved shards, and the run equalled its replay.

`--churn` on 20 machines, side by side with a calm run of two copies on one overloaded box, made 1,411 steps a minute against 1,485, with a longest pause of 0.54 s. That ran once, and on a box that is short of cores a lost machine
takes no capacity with it. Runs on 14 and 30 machines lost no step, equalled their replays, and paused for at most 0.48 and 0.76 s. The longest pauses follow a parameter machine's loss.

The changed tests were read against their old forms. The late join now comes on a connection that was opened first, as a real one does, and the test asks for more than before. The drain test lost a wait after which the copy
would no longer be on a compute task, and still asserts that it is. The `places` check and the `PREEMPT` fault only add to what seeds must pass.
