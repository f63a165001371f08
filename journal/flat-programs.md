# Flat programs, a dense heap, and pages that stay

**Problems.** The executor, allocation and small operations were about 130 of the main job's 450 core-ms a step. And a replica with hundreds of examples spent
two thirds of its time on page faults, because a region kept only 64 MiB of idle large blocks, each for one size.

**Method.** All times are rough. They were taken on 8 cores of a shared AMD EPYC whose other cores were overloaded. Runs in turn differed by a quarter, so most figures
are from *pairs*: two clusters of 240 tasks with 10 MB shards, at once on the same cores, in core-ms of their workers for a step of `larkspur`. Pairs mostly agree within 3%, and once differed by 9%.

## Pages that stay

Free space now coalesces and is given out by best fit. Its pages stay until they have been idle for 5 to 10 s, or until shards need the room. An attention unit with 2,048 examples, over the 16 steps after its first:

| For each example, in turns | User, µs | System, µs | Page faults |
|---|---|---|---|
| `9e9e7134` | 81, 74, 78 | 165, 164, 169 | 35, 36, 36 |
| Now, with the day's other changes too | 57, 57, 59 | 14, 19, 11 | 1.0, 0.9, 1.0 |

Once the region has stopped growing, that is 2 µs and 0.0 faults. Huge pages for all of a busy region, and not only its first 32 MiB, took user time from 67 to 59 µs (one run).
Making them costs: it was 7 to 9% of the first ten seconds of `dlrm` and of `gangs`. We did not try making them before the small pages are faulted in, since that would wait on the thread that runs steps.

## The heap

We [had removed](pruning.md) a dense heap for the main thread. In the profile mimalloc was still the largest cost that did no work, and a heap serves the fabric's and the agent's vectors as well as the executor's, so it came back.

| Pairs | | | |
|---|---|---|---|
| mimalloc alone | 87.6 | 74.5 | 80.0 |
| With the dense heap | 78.9 | 68.6 | 71.2 |

That is 8 to 11%, with 2 to 5% less memory. Its commit says "over a fifth", from one run of each in turn at full size (328 and 252), which the pairs did not bear out. It has not been timed on real machines.

## Flat programs

A program is compiled at installation into one array of entries and one of words. Dependencies are counted by instruction and not by slot, a slot that is read once has no counter, and constants are
operands. Blocks share one scratch area, and the results that go to one send or one block share one buffer. A tensor points at its own bytes. We did not time this apart from the other changes.
With them all, the symbols of the executor, the allocator and the pool come to about 8% of a profile of 190 to 200 core-ms, not counting the small operations' own loops.

**What we did not build.** The aim was a static arena for every tensor, with bounds for the sizes that vary, and no allocation in a step. A step still allocates its frame, and a description of each tensor that
leaves a block. Blocks are still found by watching three steps, since a program has no types and fed shapes are not known before. These were our reasons.

- What leaves a block is mostly lent to another process, and is freed when that says so. A static place would be needed for each of 16 steps in flight, and would be colder than the block freed last.
- The nearest thing that we tried, the first row of failures below, removed most of a task's allocations for what it receives and gained nothing.

## Fetching ahead

Five sixths of the heap's time was the load of a free block's link. A task that wakes now prefetches the blocks that it last freed, its own state and its pool's.

| Pairs | With | Without |
|---|---|---|
| Towers of `larkspur` | 17.3, 17.5, 18.9 | 18.0, 18.0, 19.6 |
| All of `larkspur` | 70.9, 69.8, 78.9 | 71.6, 70.4, 77.9 |
| All of `null` | 13.7, 15.0, 13.9 | 14.5, 15.1, 14.3 |

We had expected twice that. Most of the time that left the allocator's symbol reappeared at the prefetches. Agents did the same in these runs and gained nothing clear, so they do not.

## What failed

| Pairs | With | Without |
|---|---|---|
| One buffer and one charge for all of a message's borrowed tensors | 81.4, 77.9, 76.3 | 80.6, 76.9, 74.9 |
| Prefetching for write each new tensor of up to 128 KiB | 67.5, 78.0 | 67.2, 78.3 |
| The same for a block's results, just before each kernel | 74.2, 65.7 | 72.4, 71.8 |
| Using first the block that was freed longest ago, which no other core still holds | 79.2, 73.4 | 75.5, 74.8 |

The last three were a line each, and were not committed. They were tried only within 8 cores, and a line that another core holds may cost more across a whole processor.

`irregular` and `heavy` have little to gain here: the executor and allocation are about 3% of each. `irregular` is nearly half matrix products, and a tenth other kernels, of which the elementwise ones could be fused by tiles.

## Two ways past a task's limit

Keeping freed pages let a task outgrow its limit, although its tensors were within it. These are peak resident sizes under a limit of 256 MiB, one run each, of which about 25 MiB is the idle process.

| Steps | Before | After | Cause | Remedy |
|---|---|---|---|---|
| 900 tensors of under 256 KiB, whose size changes from step to step | 1,047 MiB | 284 MiB | Each size class kept its spare blocks for 5 to 10 s, whatever the room | All spares are freed when a new block has no room |
| 110 tensors of 2 MiB with small ones between them that live longer, and then one of 220 MiB | 466 MiB | 280 MiB | Only whole huge pages went back, and each had one small block | The gaps in occupied pages go back too, when those pages alone exceed the room |

A separate space for small blocks would have mended only that very case of the second, since survivors of 300 KiB pin pages just as well. Neither remedy does anything while a task has room.
