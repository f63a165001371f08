# Keeping bulk data out of the neighbours' way

[A later entry](an-owner-for-everything.md) overtakes the sections on the store, on kernels and on the hostile crowd.

## The problem

[The attack](attack-on-a-shared-cluster.md) left two pauses, and [the limits](limits-for-users.md) left scatters, transfers, old versions and the store.
All were one fault in different places: a queue or a thread that takes work in order of arrival, and one item that can be any size.

A neighbour ran one step every 20 ms on four machines under TLS, while another user did each of these. The box was very busy, with a load of 50 to
110 on 32 cores, so the pauses are rough. There were two runs at `e8e7691` and one afterwards.

| The other user | Longest pause before | After | A task's peak memory before, and after |
|---|---|---|---|
| Compiles 14 steps with constants of 50 MB, for a task of 256 MiB | 1.7 and 1.9 s | 0.23 s | 767 MiB; 291 MiB, with ten steps refused |
| Writes 32 MB to 4,000 shards, on two tasks of 256 MiB | 1.9 and 1.0 s | 0.02 s | 769 MiB; 162 MiB |
| Makes, updates and saves 30,000 shards | 1.1 and 1.0 s | 0.11 s | |
| Feeds and fetches 60 MiB, 14 times at once | 0.23 and 0.32 s | 0.20 s | |
| Scatters 80 million rows, and cancels | 4.3 and 4.2 s | 0.14 s | |
| Sends 1.6 GB between machines, and cancels | 4.2 and 2.4 s | 0.49 s | |

Giving back a large block's pages has moved to another thread since then.

## Wrong guesses

The pause from constants was put down to decoding. Much of it was the pipe to the task, which moved the rest of its buffer up after each write of 64 KiB:
20 GB of copying for 50 MB. The write to 4,000 shards was put down to the number of instructions. In fact every shard read the same part from the
store for itself. A task now reads it once, and the whole attack takes 0.5 s where it took 10.

## Links

- **A second connection for bulk data.** One user's bulk would still hold up another's, and two connections fail apart.
- **Letting every small message overtake.** A launch could then pass the epoch that it belongs to.
- **A lane for each workspace.** Chosen. Order matters only within a workspace. A message about the machine that overtakes, such as a restart, looks like a task
  that died a little earlier. A new epoch drops the launches that wait before it, so a cancel does not wait for their feeds.

Plans first had a lane each. That was wrong as soon as one plan could be a patch of another, and it would also have let a stream's first chore pass its link.

Between agents, transfers are matched by step and edge, so they need no order. Those over 8 MiB go in fragments, at the cost of one more copy. A
smaller transfer to a link with no backlog goes as it always did.

## Scatters

Working on a copy of the shard in the background needs no new state, but needs twice the memory, and a shard may be nearly all of its task. So a scatter is
staged in place, in slices, and the shard knows that its newest write is partial. The version before it is read through the undo log, like any older one.
Undoing and folding such a write would pause the task just as long, so they go in slices too. A task holds a workspace's later messages while it undoes, which
to the leader is only a slow task. The simulator's writes are too small to meet any of this. So it was run once with slices of one row and budgets of one
byte, and found nothing in 12,000 seeds.

## Programs

Charging constants to their owner on the task would fail that user's steps and free nothing, since programs stay until the leader removes them. So the leader
admits programs as it admits shards, and the task only subtracts them from the room for steps.

## The store

The cluster cannot know the store's size or speed. Space is therefore a plain limit, whose default follows the quota. For bandwidth, a rate for each user would
waste an idle store. Giving every user the same number of requests would let one slow shard throttle a neighbour's eighty. So users divide the 192 shards that may save
or load at once, and each takes what the others leave. That division has a unit test, and has not been measured against a real store.

## Kernels

With tensors of 2.3 GB, a cancelled transpose, concatenation, broadcast or reversed slice ran on for 2.6 to 4.4 s, most of it in first touches of new pages. Kernels now
look for a cancel after each million elements, and the same four stop within 0.08 s. What that costs small tensors has not been timed.

## The hostile crowd

The goal is that `larkspur`, with two copies, keeps 80% of its rate. Single runs of 16 s on a quiet machine of 32 cores showed where the rest goes:

| Beside 60 ordinary users | Kept |
|---|---|
| Nobody else | 85% |
| Long kernels, many tensors and the hoarder | 79% |
| Large compiles | 79% |
| Huge feeds | 81% |
| The flood of requests | 80% |
| Idle connections, long keys and many workspaces | 80% |

So no one attack is to blame, as floods had been. Seven to nine cores were idle throughout: the job waits on its slowest task, and pays for whatever keeps one from a core.
Tasks are batch threads, which do not preempt even a nice one. Three builds were then timed in turn, three times, for 36 s each:

| Build | Kept | Longest pause | Small jobs' steps a second |
|---|---|---|---|
| As it was, with nice threads | 80%, 69%, 68% | 0.27 s | 284 to 323 |
| Outranked kernels and large compiles under `SCHED_IDLE`, and large requests read at their user's pace | 78%, 84%, 86% | 0.13 s | 327 to 392 |
| That, and one outranked step at a time with twice the wait | 82%, 80%, 84% | 0.19 s | 196 to 205 |

The second stays. Its two changes were not timed apart, and in two earlier runs of 16 s it kept 74% and 82%. The host was busy, and the job's rate alone moved by up to a fifth
within a run, so the goal is met in the median and not in every run. The third is `607d9ff`.

A request over the limit used to be read to its end at full speed, 960 MB through TLS on the leader's thread, before it was refused. It is now refused at once, and
then thrown away slowly.
