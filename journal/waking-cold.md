# What a process pays for waking cold

*The workers' own heap was [removed](pruning.md), and has [come back](flat-programs.md).*

**Problem.** A tower of the main job took about 0.27 ms a step on six shared cores, and 0.4 on a full box, for 0.04 ms
of multiply-adds. Its profile had no peak: a quarter in matrix products, a tenth in the system, and over half spread
across 150 functions. One of them, which only returns, took a microsecond a step. With 17 processes to a core, each
wakes with nothing in the caches and no address translated, and in a virtual machine a translation is several misses.

**How we measured.** Steps a minute varied too much to show 5%. So two clusters, of 96 or 176 tasks each, ran *at the same
time* on the same six cores of a Xeon, and we took each role's processor time a step from `/proc/PID/schedstat`, over 8
or 10 s. Both suffer the same neighbours. One executable against itself gave 222 and 223 µs a tower. Each row below is
one such pair, and rows cannot be compared with each other.

| Change | Tower, µs | Parameter task | Compute agent | |
|---|---|---|---|---|
| Huge pages for shared memory | 290 → 277 | 531 → 505 | 2,748 → 2,575 | kept |
| A dense heap on huge pages | 232 → 204 | 447 → 423 | 2,222 → 2,055 | kept |
| Both, and buffers that remember their address | 270 → 223 | 491 → 437 | 2,518 → 2,133 | `d7c729c` |
| Terms made and summed in registers | 224 → 232 | 443 → 441 | 2,196 → 1,844 | `4059e12` |
| Tighter loops in matrix products | 218 → 217 | | | kept, with no gain shown |
| Routines | 203 → 191 | 427 → 442 | 1,561 → 1,587 | `94516a7` |
| Narrowed products, outputs fetched ahead, pooled undo rows | 180 → 165 | 430 → 391 | 1,459 → 1,436 | `32b85ad`, `7ba3d48` |
| Huge pages for code | 198 → 177 | 528 → 530 | 1,731 → 1,652 | `f196f3e` |
| Thin link-time optimization | 201 → 192 | 406 → 403 | 1,649 → 1,675 | dropped: slower builds |
| Hot functions laid side by side, from a profile | 189 → 176 | 482 → 472 | 1,610 → 1,591 | dropped: the list would rot |
| System calls without libc, and prefetching the heap's next block | 170 → 166 | 495 → 500 | 1,603 → 1,612 | dropped |
| Reading the optimizer's rows only once the gradient has come | 145 → 145 | 384 → 356 | 1,295 → 1,290 | dropped as being on the chain, and [taken later](waiting-beside-idle-cores.md) |
| No address randomization | 170 → 154 | 412 → 400 | 1,579 → 1,560 | not taken |

The dropped ones were a flag or a few lines each, and were not committed.

All that was kept, against `4530a06`, with two clusters of 480 tasks and 10 MB shards side by side, in three runs:

| µs a step | Before | After |
|---|---|---|
| Tower | 274, 252, 243 | 174, 160, 158 |
| Parameter task | 379, 337, 330 | 287, 264, 260 |
| Compute agent | 2,677, 2,362, 2,251 | 1,988, 1,838, 1,803 |
| Parameter agent | 4,356, 3,814, 3,737 | 3,570, 3,237, 3,229 |

A tower of `heavy` went from 484 to 380 (96 tasks, one run). `gangs` on 96 tasks was 3 to 15% quicker in four runs of 2 or 6 s,
but its p99 was worse in all four: 91 to 136 ms against 81 to 104. That was the making of huge pages, which has since
[moved to another thread](pauses-and-lulls.md#the-pause).

## Pages

- **Shared memory.** A region gets huge pages once it has handed out 8 MB, so an idle task stays small. We had
  [tried this before](main-job-on-one-box.md) and seen nothing, in runs that varied by far more than its 5%.
- **The heap.** mimalloc has a page for each size and goes through it before reusing a block. `WorkerHeap` serves the
  one thread that runs steps, from one dense space, last freed first. A task keeps it on the huge page that its tensors
  already have. mimalloc's own huge pages did about as well, but cost 3.5 MB a process.
- **Code.** The agent asks the system to cache the executable in huge pages, which all workers then share. Aligning the
  executable without asking did nothing, and for a while we took that to mean that huge pages did nothing (`a7d0b27`).
  Now [only one process on a host asks](starting-from-a-fresh-file.md).
- **The price** is 0.7 GiB at full size: 9.8 against 9.1 with no save. All three are only requests, and change nothing
  where the system declines.
- **Address randomization** costs a tower 9 to 12%. Our guess is that towers with the same addresses share what the
  branch predictor has learned. It is a defence for processes that read files and sockets, so it stays on.

## Routines

A tower ran 68 instructions, most of them under a microsecond of which little was arithmetic. Now the executor watches a
plan's first three steps, and turns operations whose shapes held still into *routines*: kernels chosen beforehand, over
fixed places in one block of scratch memory. A routine checks its inputs' shapes. If they have changed, or a kernel
refuses, its operations run one by one, which also words any error.

- **In the executor and not the planner** (reasoned, not compared). It then knows the shapes of fed batches too, no message
  changes, and the simulator runs it. A traced step runs unfused, so traces show every operation, a little slower than
  it really is.
- **Operations that only move elements** need no code of their own: each is run once on the serial numbers of its inputs'
  elements, and the answer says what to copy where.
- **A wrong guess.** We expected a quarter of a tower's time and got 6 to 9%. What is left is mostly the first touch of each
  kernel's code, and of the channel's, which no fusing removes.

## Kernels

- **Making and summing terms** took 375 µs for eight towers, and now 122 (medians of traces). Each term's tile stays in
  registers and is added along the tree there, where it used to be stored and read back.
- **A slice of a product** becomes a product of a slice. The tower's gradient for its rows loses a cold buffer and a copy.
- **Rows of a shard.** Alone, gathering 1,000 rows took 17 µs with prefetches into the second-level cache, against 27 into
  the first. In the job it made no difference. Streaming stores for the undo rows made none either, and prefetching
  their destination gave 4%. A parameter task is still bound by memory: it moves about 1.4 MB a step.

## Not tried

- **Rings in shared memory in place of pipes.** The system is a tenth of a tower, and most of that is the switch and the
  wake-up, which a futex needs too.
- **Waking a task only once a step,** by letting run-ahead work ride with the rows. That would save half a wake-up in
  1.6, but moves that work from when cores are idle to when they are all busy.
