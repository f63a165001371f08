# Row kernels: stores stall, and a fused update lost

## The problem

The roofline charged 50 core-ms a step of the main job to row kernels, 12 to routing ids and 17 to old rows. All figures here are core-ms a step of full-size `larkspur` on 8 cores of a
heavily loaded box, unless they say otherwise. Whole runs differ by a third there, so single kernels are compared by their samples in one profile each.

## What stayed

| Change | Before | After |
|---|---|---|
| A route writes straight into its map, with one block of scratch in place of ten vectors | 7.4 | 4.9 to 5.7 |
| `prefetchw` 2 kB ahead in each output of rows: `combine`. Its last level moved to the shards between the two profiles | 12.7 | 2.9 |
| The same: `stitch` | 3.3 | 2.5 |
| The same: a shard's gather | 7.2 | 5.7 |

**Wrong guess.** We took `combine` for a problem of reads, and fetched its sources further ahead. Its samples were on the stores. An output's lines were last read by another process, so each store waits to own its line.

Another 2.8 hid under `Map::next`, an iterator that the compiler did not inline into the vectorized loop. The tree's sum now takes a closure.

These were not measured alone:

- Loops are compiled for the usual widths, and sums of 128 floats stay in registers.
- A target's ids that are mentioned once come first, so that the branch on their number can be predicted.
- The owners' `find` and `classify` share the route's branch-free table.
- Dense tree sums (4.8 before) fetch every term ahead.
- Undo rows are written in the same pass as the new ones, past the caches, into room that the shard keeps while steps are in flight.

## A fused update, which was removed

`a6e71802` ran a shard's sum of gradients, reads of state, arithmetic, undo rows and writes in one pass, 4 kB at a time, for any row-wise optimizer. The old instructions stayed behind it and got the rows
that it left, so errors and large updates needed no new code. Two clusters ran at once on the same cores, to share the noise. These are the parameter tasks' core-ms a step.

| | Separate operations | Fused |
|---|---|---|
| `larkspur`, 24 + 120 tasks | 10.2, 9.7, 10.5 | 10.7, 11.3, 13.5 |
| `solo --shard-mb 10` | 25.8, 22.7, 26.7 | 24.4, 22.2, 24.0 |

It lost on the main job, and `solo`'s rate did not rise. A shard's thousand rows fit in the second-level cache anyway. Most of the kernels' samples are on the prefetches of the table's rows, about 75 ns a row
in a gather, and fusion has as many of those. We suspect the translation of addresses in a virtual machine, but had no counters. It was not timed with rows of 128 floats, where it may do better.

## Not done

A restore point's old rows are still in fresh pages. They cost about 13 in a run's first 250 steps, and `Snapshot::keep` itself about 1 over 500, since a restore point is given up once it holds an eighth of its shard.
Keeping those pages between saves would hold 1 GB more all the time, to save about a core-second for each save.
