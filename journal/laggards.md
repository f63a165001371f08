# Pairs, backups and laggards: the worker's side

*This is a design. Only what the first section lists has been built.*

**Problem.** With [far rows and launches off the chain](off-the-chain.md), a step waits for the latest machine with replicas, twice. Which machine that is changes within a minute.
Running a late machine's work on another hides that, but only if nothing else waits for the late one: no launch, no commit, no abort and no memory.

## What holds already

- Launches and "staged" pass only through machines with shards, so a machine with replicas is a leaf of that tree. The exceptions are cuts, and more than 32 machines for each holder.
- A receive takes its first transfer and drops any other (`Run::receive`). One for a step that has ended here is dropped, and fragments are put together for each sender apart. [Twins](twins.md) use this.
- A transfer names its workspace, epoch and ticket, and `is_live` refuses those that have committed or been aborted. Tickets are never used again within an epoch.
- The directory picks far ids out of the ids that were first sent. So whoever runs a leaf needs only marks, far rows and owners' values, and answers nothing before its gradients, apart from its near ids.

## Transfers addressed to parts

An edge is a position in the receiver's program, so it already names what is received and not who sends it. Two machines that run one part send to the same edges, and that is all that pairs need.

Backups need the other direction too. `Send { to, edge }` becomes `Send { part, edge }`, with a table in the agent from each part to its machines, and each part becomes a program of its own
in the executor, so that its edges are the same wherever it runs. `Transfer` then gains the part, with a default for old plans. `Takeover`'s renumbering of edges goes: a takeover only edits the table.
The table must travel in the launch, as a short list of differences from the plan. If it were a command of its own, two senders could disagree about one step, and a backup would wait for ever for the other half of its inputs.

**The first frame wins only if both are the same frame.** Results do not depend on timing, but *routes* do: marks follow from previews. Both runs of a leaf must therefore take their marks from the one directory, and no part that has a `Preview` may be doubled.
For the same reason, a spare owner must be sent the loans that its owner was.

## A commit that waits for no leaf

A machine is *excused* from "staged" if everything that it runs is *covered*: an output of it is needed by a send to a process that reports, or by another covered instruction. A reporting process ends only when all its receives have come,
so by then one run of each excused instruction has succeeded. The planner computes this in one backward pass, and the parent still launches an excused child but leaves it out of `Staging::awaited`.

| Not covered | What to do |
|---|---|
| A check that feeds no write and no fetch | Add a `Signal` after it, which rides in the frame of gradients |
| The input that a `Choose` passes over | The same, since it can fail |
| An owner's update, and its `Keep` | **Owners must report.** A step's sums do not depend on its loans, so it could commit while its owner still waited for one. The watermark would then drop that loan's fragments (`SendQueues::take_due`), or an abort would drop the run (`drop_stale`), and the next recall would wait for ever |

A failure of an excused part needs a distinction that `Failure` nearly has. An operation that refuses its inputs does so on both machines, and may be reported at once. A shortage, or a transient failure, is one machine's: the leader counts it
against that machine, and fails the attempt only when every machine of the part has failed. It must also accept such a report after the step has committed, where today it finds no attempt and forgets it.

## Laggards and stale frames

| Rule | Why | How the simulator would miss it |
|---|---|---|
| An excused run is dropped when the watermark passes its step, in the agent and its tasks | Today a running step is dropped only by an epoch or an abort. A laggard would run every old step, and wait for ever for inputs that nobody sent it | Leftovers at the end of a seed |
| A sender leaves out a machine that has left two steps unanswered, and only while the part has another that has not | It bounds what is queued for a sleeper. Without the second half, both could be left out | A hang |
| A leaf takes a step only if it has all of that step's inputs, so senders need not agree on when they stopped | Each decides alone. The incomplete runs go by the first rule | A hang |
| Launches for a machine that does not read are dropped from its queue, the oldest first | An hour of launches is 300,000 messages. A leaf has no registers, so it needs no predecessor | A bound on memory |
| A machine that has not acknowledged an abort is left out of the table until it has | The leader now waits for every answer before it launches again. A laggard's frames of aborted tickets are refused by `Abort::has_ended` at each receiver, so only the receivers need answer | An abort while a machine is frozen |
| A broken link to an excused machine is reported, and ends no epoch | Its lost frames only make incomplete runs | Epochs are counted |

Two things in the agent need care. `FanIns` sleeps on the peer that came last, and must listen to every machine of a doubled part.
`Piggyback` counts the steps that are running on its own machine, so a laggard would hold its ids for longest just when it is behind: it should hold nothing for a step that the watermark has passed.

## Digests

A faulty processor would make results depend on which frame won. The sender of a doubled transfer adds a 64-bit hash of its tensors, so that the receiver hashes nothing on the chain. The receiver keeps `(step, edge, peer, hash)` for the
last 64 steps, which outlasts the run, and compares each repeat. A loser that is too late to send its frame can send the hash alone. A difference goes to the leader in a report of its own, with both machines and the step, and stops the workspace.

That may be after the commit, since waiting for the second hash is waiting for the laggard. So it detects and does not prevent, and the error must say from which step the variables are in doubt. Saves should wait for the comparisons that are due, or for their machines to be given up.

## Order of work

1. Excused leaves and the first rule, for pairs. A frozen twin then holds up no commit, which is the first thing that a test can see.
2. Leaving laggards out, aborts and broken links. A dead twin is then only a late one.
3. Digests, before pairs are chosen by default.
4. Parts as programs, and the table in the launch, for backups on request.
