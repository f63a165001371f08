# Three jobs, written from the documents alone

The planner had been measured only on jobs that its authors wrote. So an engineer who had read the README, `docs/` and Python's `help()`, and
none of the code, wrote three jobs of other kinds with no placement hints, and then tried to beat them by hand. These figures are from
`b6c7a67`, before anything was changed for them. The first two weaknesses below have [since been mended](#afterwards).

```sh
python scripts/three_jobs/measure.py kmeans --explain    # or heat, or experts
```

| Job | Size | `plain` | `blocks` | `hand` |
|---|---|---|---|---|
| `kmeans` | 200,000 points of 32 numbers, 64 centres | The points are one variable of 4 shards | Four variables, with no hints | Twelve variables, one pinned to each task |
| `heat` | A five-point stencil on 2,048 by 1,024 | One variable of 4 shards, padded and sliced | Four variables that read each other's edge rows, with no hints | The same, pinned |
| `experts` | Eight experts of 128 by 512 by 128, in training on 2,048 examples | `flatnonzero` routes each example to one expert | | An expert and its weights on each compute task |

**All three ran at the first try, and every answer was right.** After five steps each variant equalled `sw.serial()` bit for bit. The stencil also
equalled NumPy exactly, the experts were within 3e-8 of a gradient written out by hand, and the centres were within 0.01 (presumably a few points near a
tie went the other way). **None of the three was as fast as it could be made by hand,** and two were slower by a factor of three or more.

## Figures

The cluster was `sw.local` with 4 parameter and 8 compute tasks on 6 machines, and 16 steps in flight. Variants took turns for 3 s each, three times,
and NumPy on one core had a turn after each round. **The box was badly overloaded,** with a load of 150 to 500 on 32 cores, so rates can be compared only
within a round, and roughly. Bytes and processor time vary much less. Processor time counts every process, and the client.

| Job | Variant | Steps a second | Between machines | Processor ms a step | Measured ms a step | Predicted before it ran | Modelled | Corrected |
|---|---|---|---|---|---|---|---|---|
| `kmeans` | `plain` | 7.2, 7.5, 19.1 | 26 kB | 52, 56, 50 | 140, 134, 53 | 39 | 82, 90, 73 | 105, 102, 103 |
| | `blocks` | 24.9, 20.5, 60.9 | 226 kB | 44, 44, 39 | 40, 49, 16 | 12 | 30, 30, 30 | 66, 66, 66 |
| | `hand` | 8.0, 38.7, 91.3 | 127 kB | 55, 48, 43 | 125, 26, 11 | 8.6 | 19, 10, 8.1 | 83, 36, 21 |
| | NumPy | 2.7, 10.7, 9.6 | | 152, 93, 104 | | | | |
| `heat` | `plain` | 23, 25, 29 | 16.8 MB | 54, 51, 42 | 43, 41, 34 | 27 | 27, 27, 27 | 34, 39, 39 |
| | `blocks` | 124, 155, 119 | 8 kB | 22, 16, 16 | 8.0, 6.5, 8.4 | 3.4 | 7.8, 7.8, 7.8 | 14, 14, 14 |
| | `hand` | 118, 112, 90 | 9 kB | 20, 17, 18 | 8.5, 8.9, 11 | 6.0 | 6.2, 5.1, 5.1 | 10, 9.6, 9.6 |
| | NumPy | 41, 51, 41 | | 24, 18, 23 | | | | |
| `experts` | `plain` | 42, 48, 49 | 9.6 MB | 42, 39, 39 | 24, 21, 20 | 22 | 8.5, 8.8, 8.8 | 24, 24, 24 |
| | `hand` | 55, 59, 52 | 2.1 MB | 30, 32, 29 | 18, 17, 19 | 33 | 9.5, 9.0, 11 | 17, 16, 22 |
| | NumPy | 56, 44, 64 | | 17, 21, 14 | | | | |

An earlier sitting had 4 machines, turns of 4 s and a load of 40 to 100. It is the better guide to the predictions. It put all four parameter tasks on one
machine, which hid the bytes between shards, and that is why it was repeated. Its `product` is a k-means that sums with `members.T @ points`.

| Job | Variant | Steps a second | Between machines | Processor ms a step | Measured ms a step | Predicted before it ran | Modelled | Corrected |
|---|---|---|---|---|---|---|---|---|
| `kmeans` | `plain` | 23, 22, 25 | 0 | 46, 45, 43 | 44, 46, 40 | 39 | 59, 54, 54 | 52, 50, 50 |
| | `product` | 21, 24, 24 | 0 | 87, 83, 85 | 48, 42, 42 | 39 | 46, 44, 44 | 44, 44, 44 |
| `heat` | `plain` | 33, 30, 26 | 16.8 MB | 39, 41, 45 | 31, 33, 39 | 35 | 34, 34, 36 | 30, 30, 35 |
| | `blocks` | 228, 146, 132 | 0 | 16, 18, 17 | 4.4, 6.9, 7.6 | 3.3 | 6.6, 4.7, 4.4 | 5.5, 6.5, 6.7 |
| | `hand` | 200, 137, 120 | 0 | 17, 16, 16 | 5.0, 7.3, 8.3 | 5.4 | 5.4, 5.2, 5.2 | 4.9, 6.3, 6.3 |
| `experts` | `plain` | 80, 69, 27 | 8.5 MB | 37, 32, 34 | 13, 15, 37 | 22 | 9.1, 9.1, 8.9 | 15, 15, 27 |
| | `hand` | 76, 73, 33 | 3.3 MB | 31, 29, 27 | 13, 14, 30 | 31 | 8.8, 8.8, 8.4 | 13, 13, 18 |

NumPy's k-means sums with a product, as `product` does, so it does more arithmetic than `plain`.

## What they showed

1. **The shards of k-means work one after another.** A `segment_sum` over the sharded axis passes its running total from shard to shard, which keeps the bits. But in
   `stepwise trace`, each shard spends 10 to 14 ms after that total arrives, so its own product and `argmin` have waited for it too. A step takes as long as all
   four shards' work together. Four separate variables were 2.7 to 3.5 times as fast, for about the same processor time.
2. **A stencil puts its grid together on one task,** because `pad` and shifted slices do not stay divided. It sends the grid there and back in every step, and is
   slower than NumPy. Four variables were 4 to 6 times as fast. Given those, the planner needed no hints, and pinning gained nothing.
3. **The experts' weights land apart from their products.** The sizes after `flatnonzero` are unknown when the variables are placed, and `explain()` estimated 19 ms for
   a task whose work was later measured at about 6. Half of the 16 matrices went to one parameter task. That cost 2.6 to 4.5 times the bytes and 10 to 43% more processor
   time. It was 6 to 23% slower than by hand in five rounds of six, and 5% faster in the other. The hand placement keeps weights on compute tasks, which the planner never does unasked.
   Since then, masks of one length are guessed to share it equally, and a lone mask to keep half. That was not timed.
4. **Passes over memory cost k-means more than its product does.** Of 50 ms a step, the product took 12, `argmin` 13, a multiplication and a subtraction 15, and `concat` 4.5,
   although the job concatenates nothing.

The model saw both large costs: `explain()` named the 16.8 MB, and a chain four times as long as the busiest task. It has no way to avoid them. On the calmer box, the
corrected prediction was within 41% of every turn and within 25% of most. Under heavy load it lagged behind by as much as four times.

## Where the documents misled

- The list of operations that stay divided did not have `segment_sum`. That suggested it would gather its input, and led to `product`, which costs twice the processor time.
- The same list said that slices "merge a small result", which is no help if the slice is nearly the whole variable, and it did not mention `pad`.
- It also said that `softmax`, running sums and a use as ids put a variable together, which they no longer did.

[The page](../docs/placement.md#whole-sharded-variables) is corrected. One wrong guess was the writer's own: that four machines would spread four parameter tasks. `sw.local` gives each
machine one kind of task, as its help says.

## Afterwards

`7be9ab4` keeps stencils on their shards, and keeps a running total out of other messages. It was made for these jobs, so the figures below no longer say anything about
jobs that nobody has seen. They are from `6cd946e`, which also has a new placer, on 6 machines with a load of about 35. Every answer was still right.

| Job | Variant | Steps a second | Between machines | Processor ms a step | Measured ms a step | Predicted before it ran | Modelled | Corrected |
|---|---|---|---|---|---|---|---|---|
| `kmeans` | `plain` | 52, 72, 78 | 26 kB | 42, 36, 34 | 19, 14, 13 | 18 | 34, 20, 20 | 25, 13, 13 |
| | `blocks` | 71, 106, 113 | 226 kB | 38, 35, 33 | 14, 9.5, 8.9 | 17 | 18, 12, 12 | 16, 9.3, 11 |
| | `hand` | 191, 185, 149 | 131 kB | 37, 36, 38 | 5.3, 5.4, 6.7 | 9.0 | 6.4, 5.8, 5.4 | 6.6, 6.4, 6.5 |
| `heat` | `plain` | 138, 118, 100 | 17 kB | 18, 19, 18 | 7.2, 8.5, 10 | 5.8 | 14, 11, 10 | 11, 8.3, 9.7 |
| | `blocks` | 233, 180, 226 | 8 kB | 16, 16, 15 | 4.3, 5.6, 4.4 | 4.2 | 7.0, 5.5, 5.5 | 5.6, 4.8, 4.8 |
| | `hand` | 183, 201, 207 | 8 kB | 18, 16, 16 | 5.5, 5.0, 4.8 | 5.9 | 6.4, 5.1, 5.3 | 5.3, 4.3, 5.2 |
| `experts` | `plain` | 72, 74, 120 | 8.5 MB | 37, 38, 36 | 14, 14, 8.4 | 32 | 11, 11, 11 | 14, 16, 16 |
| | `hand` | 84, 90, 105 | 5.4 MB | 34, 35, 34 | 12, 11, 9.5 | 50 | 9.9, 11, 11 | 13, 13, 13 |

Four separate variables are now 1.4 to 1.5 times as fast as the plain k-means, and 1.5 to 2.3 times as fast as the plain stencil. Twelve pinned variables are 1.9 to 3.7 times
as fast as the plain k-means, which leaves the eight compute tasks idle. The experts are as they were. [A later entry](linear-clustering.md#a-strangers-three-jobs) overtakes these figures.
