# A third attack on a shared cluster

Someone who wrote none of the code read it and attacked it at `ab2ab2e`, fixed what they could, and attacked it again. The arrangement was that of
[the second attack](a-second-attack.md): a new cluster under TLS for each attack, with three masters, four machines and tasks of 1 GiB. The victim had two copies,
ran a step on every machine each 20 ms, and saved every second. Each value that it fetched was compared with the serial one, and so were its variable and
its list of losses at the end. It had a high priority, except where the table says otherwise.

The box had a load of 90 to 180 on 32 cores. With no attack the longest pause was 0.04 to 0.06 s. Each figure is from one run. An attack was stopped when
its cluster passed 7 GB, and a machine of ordinary size would have killed a process there.

## What got through

The earlier attacks sent many requests or large ones. Most of these send one small request, in which two numbers that are each within a limit multiply. And the
reading of data had been left out of the list of what users share.

| Attack | Before | The fix | After |
|---|---|---|---|
| Give a variable a list of 400,000 tasks and 2,000 shards, and then ask for a second copy | The victim paused for 17 s and a save failed. Eleven elections followed, since each leader began to place the same copies | The list is looked up once for the variable, and not for each shard | 0.19 s, and no election |
| Start a variable with such a list from a file | The leader passed 4.7 GB | The ranges of an import share one declaration | 71 MiB |
| Claim 600 million rows in a file that does not exist. This needs no read root | A task held 4.6 GB for the order of the windows, and went on after the cancel | That order, the windows and the batches are charged to their user, and a load stops when its window is let go | `StepFailed`, in 26 MiB |
| Pad four columns to 2,000 values | A task held 3.9 GB | The same | `StepFailed`, at 1.1 GB |
| Read in 1,000 replicas on two tasks | 1.4 s, since each request went through all that waited | Requests are served together, for 5 ms a user, with 32 loads at once | 0.28 s |
| Give 50 replicas a dataset of 400,000 empty files | A task held 4.5 GB, and the victim paused for 2.7 s | Files count as operations, and in a program's size | Refused |
| Give 200 replicas a branch with one operation of 200,000 inputs | 5.0 s, and a task held 1.8 GB | A body's edges count as operations | Refused |
| Give 300 replicas a check with a message of 20 MB | The leader passed 4.1 GB | Messages are shared, and have at most 4,096 bytes | Refused |
| Write to 1,500 variables of 16 million empty rows | A task passed 6.6 GB, in its marks of changed rows | Such a variable has at most 16,384 rows | Refused |
| Add to one small variable 100,000 times in a step | A task passed 6.5 GB, since each update kept the value before it | Such a write goes in slices, between which the limit is enforced | `StepFailed`, at 1.1 GB |
| Take 30 million tangents of 1e308, or remainders by 3e-323, beside an equal priority | 2.6 to 4.2 s | Those functions have twenty times the effort, and so leave the task's thread sooner | 0.28 s |
| Ask for a second copy of 30,000 shards | 1.0 s | Lists of homes are compared last | 0.30 s |

`tests/cluster/test_floods.py` repeats most of them at a smaller size. The fixes in the first, fifth and last rows change only how long things take. Two tests in
`planner/tests/plans/placement.rs` pin the first and the last with no clock, at sizes that we estimate would have taken most of an hour. No test pins the fifth.

## What held

The second attack's 38 scripts were run again after these fixes, though nine had not finished when they were stopped after 45 s. No node died, no leader
was deposed, and the victim lost no step and got no error. Its longest pause was 1.07 s, and its slowest save took 2.4 s. Making and dropping 5,400 workspaces
now delays a save by 0.3 s, where it was 1.4 s.

These also failed: opening, watching or importing another user's workspace, reading the store through a read root, and an operator's requests. So did 374 runs
of operations on empty tensors with axes of up to 2<sup>58</sup>, large constants for the planner to fold, ids for the leader to work out, the same fetch
thousands of times, errors of 20 MB, and storms of failures, restores and moves. Sixteen workspaces that kept one task busy and cancelled their steps made
no machine a straggler. We found no way to have a task suspected, since a busy task counts as alive. Without that or a crash, a user cannot cause the ten faults that
fail a neighbour's long step.

## Choices

- **Windows are charged as steps' tensors are,** and have no limit of their own. So the same rule says who gives way, and a user who is alone may fill the task. Unlike a
  tensor, a window outlives its step, so those of a user who must give memory back are dropped.
- **Loads have no queue.** A step that finds 32 running waits for one of those, and asks again. A queue would have needed its own cancelling and its own bound.
- **Empty rows are bounded, and not counted.** Counting each as a byte would have changed the sizes in every quota, status and plan, for a case that nobody needs.

## What was closed afterwards

Each figure is again from one run on a busy box.

**A product of subnormal numbers** took 3.5 s where its effort said 16 ms, and held up a neighbour of the same priority for that long. A product of over 0.5 ms of
effort now has a deadline of 100 ms on the task's thread. It gives up at its next look for a cancel, and starts again in the background with the same inputs.

| The product | The neighbour's pause before | After |
|---|---|---|
| 800 × 800 by 800 × 800 | 3.5 s | 0.10 s |
| The same, inside a branch | 3.2 s | 0.08 s |
| 60,000 × 96 by 96 × 64 | 2.5 s | 0.15 s |

The last is one panel of tiles, inside which nothing looked for a cancel, so panels now do. That is an addition and a comparison for each tile, whose cost we did not
measure. Smaller products read no clock, and neither does the simulator, whose threshold for a long instruction is either below 0.5 ms or infinite.

We chose against three other ways. Flushing subnormal numbers to zero would change results. Remembering a user as slow would still allow the first pause, and would
punish an honest job for a stalled machine. And a deadline for every kernel would have to keep each one's inputs, which stops them from being overwritten in place.

**Handshakes that fail** took 63% of a core from the leader, from one process with no credentials. An address that keeps failing them is now paced, and the same flood
takes 14%, or 22% with 1,600 connections at once. An honest client at the flood's own address opened a session in 0.4 s, where it took 0.03 s. The first design had a
queue with no bound. Under a steady flood, the listener would have dropped each caller as the oldest before its turn came. So a caller that would wait over half a second
is hung up on at once, and each new call has a chance.

## What is left

- **A task can pass its limit by half.** It held 1.4 GB with a shard of 850 million booleans, whose marks are not counted, and 1.5 to 1.6 GB under many writes.
  We blamed the 20 ms between two measurements of memory, which was a wrong guess. Measuring whenever writes had grown by a 64th of the limit left the peak of many long
  scatters at 1.6 GB, so we did not keep that. Memory that has been freed and not yet given back is the next suspect. Failing steps would not free marks, so those
  would have to count when a shard is placed.
- **One batch is put together in one piece,** on the task's thread. Only the task's memory bounds it. One of 240 MB paused the victim for 0.23 s.
- **Handshakes that succeed are not paced,** nor are those on the port where agents exchange tensors.
- **The Parquet decoder's own buffers are not counted.** That matters only if a user can write under a read root, which we did not try.
