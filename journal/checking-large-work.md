# Checking large work under faults

Much of what release 0.2 added runs only when work is large: fragments, slices, spills, patched plans and relays. The five recorders all ran small
work, so none of that had met a fault on real processes. A checker who had written none of it listed the promises from the documents, compared them with the
judges' rules, and extended [the mixed check](mixed-check.md). [Checking release 0.2](checking-the-round.md#real-processes) has the results.

## What was added

The mixed check already replays every step serially and reads every checkpoint back, so it gained options and no sixth recorder was written. Its default
run is as it was.

- `--shape` chooses the sizes. One more client runs stencils, running sums, softmax along the shards, lookups by a variable's own ids, and scatters
  of nine tenths of the table. Some of those are cancelled or fail, so that large writes are undone.
- `--links` puts every node in a network namespace, and adds cut links, lossy links, frozen leaders and lost compute machines to the faults.
- `--hostile` adds the nine attackers of `stepwise.bench.hostile`.
- `record --connect` runs the clients against real machines, and `check --faults` takes the times at which the store was away.

A run proves nothing about code that it did not reach. Only agents used to log their probes. Now masters and tasks do too, and the summary lists them.

| Shape | What it is for | The probes that show it |
|---|---|---|
| `bulky` | Lanes, fragments, slices, threaded loads, copies and scrubs that give way | `MessageSentInFragments`, `TransferReassembled`, `WriteStagedInSlices`, `WriteUndoneInSlices`, `WriteFoldedInSlices`, `LoadUsedThreads`, `TransferGaveWay` |
| `tight` | Writes and pinned rows that spill to disk | `WriteWasSpilled`, `PinnedRowsSpilled` |
| `routed`, `summed` | Tasks that route and sum for their agent | `TaskMergesIds`, `TaskSumsReplicas` |
| `wide` | Patched and inherited plans, and with `--placer nested`, riding ids | `IdleMachineTookOver`, `BusyMachineTookOver`, `PlanWasInherited`, `TransferRode` |
| `vast` | 140 machines, whose heartbeats go through relays | `HeartbeatRelayed` |

Early failover and the audit have no probe. The masters' logs show them, as "the leader is gone" and "has been put back from a backup".

The probes caught two wrong guesses at once. The first shape for routing on tasks did not route on tasks, and the first large scatter was small enough to
undo in one slice. Both runs had passed.

## What it found

No fetch, checkpoint or warm start differed from the replay. It found three ways in which work that should go on was stopped.

**A save that waited for the store failed every training step.** A waiting save keeps the old value of each row that training changes, and those rows had just
begun to count against `task_memory`. With a shard of 92 MB in a task of 128 MiB, every step raised `StepFailed` from 3 s into an outage until its end. Giving up the
save would also free the rows, but a task that is written faster than it is saved would then never finish one. So pinned rows are now spilled to disk, 16 MB at a
time, once they take twice the room that is left. They count against the user's share of the disk.

The judge nearly missed this, because it had been written to allow `task_memory` on tight tasks. It was found by reading the errors that had been allowed. The
judge no longer allows them.

**A save could keep those rows many times over.** The failures went on after that fix, with ten times the memory that the changed rows could explain. A
save took one pin for each running step that it had overtaken, and every shard keeps its changed rows once for each pin. Up to eight were seen. Only the first
such step of each variable needs a pin. The first guesses, that writes were not being folded or that a spill was copied back into memory, were wrong, and
printing the shards' snapshots settled it.

**One user's rollback deposed leader after leader.** This showed only on real machines, and only in the logs: the longest wait was 25.05 s, which is within the bound.
The attacker with long keys had 38,656 unsaved steps, and 256 more waiting, when its shard's machine lost power. Each waiting step got a `StepsLost` that lists every lost
key twice, which is 80 MB. The leader spent 5 s or more on that and was deposed before the rollback was in the log, so the next leader began it again. There were six
elections in 26 s.

The first fix, `cc45cb4`, bounded what one rollback lists. But calls that came after the rollback cost as much, and the same user could still stall another for
25 s. So the ration is now in the one function that makes the error: 64 MiB at once for each user, and then 40 MiB a second. Other calls get `Unavailable`. The
neighbour's longest step is then 0.24 s. On real machines, the same rollback then caused no election.

## Promises that no recorder checks

Some of these have a scripted test or a family in the simulator, but no judge holds a record of real processes under faults to them.

- **That one user does not slow another too much.** A judge sees only errors and the 30 s bound, which is how the third finding passed. Nothing counts elections.
- The times in [failures.md](../docs/failures.md), the finding of stragglers, and what `explain()` says of idle machines.
- Retention and sweeping, the size of increments, and the pace of saves.
- `from_file`, a warm start from another user's workspace, `session.export`, and large initial arrays.
- Limits other than the quota, priorities, the renewal of certificates, the audit log and the modes of files.
- A full disk while a write is spilled, a jump of a real clock, an outage of the store as long as 15 minutes, and an S3 store that is put back from a backup.
