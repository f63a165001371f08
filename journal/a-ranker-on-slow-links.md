# A production-size ranker on slow links

**Problem.** `dlrm` should make 35 steps a minute on 60 machines with links of 1 Gbit/s, and 50 with bfloat16. Five of its tables take 20 GB each, and a machine has 16 GiB.

**Method.** We gave the planner the benchmark's own step at full size, with 10 machines of 4 parameter tasks, 50 of 8 compute tasks and links of 125 MB/s, and read each machine's bytes from the plan.
Dense weights, sums and their gradients have exact sizes there, and distinct rows are its estimates. Times are its forecasts.

**The best layout by hand** reduce-scatters and all-gathers 64 MB over the 50 compute machines, which is 126 MB each way. For each table it sends the fewer of a machine's sums and its truly distinct rows, with the large tables divided by columns.
That adds 16.6 MB with the ids, so the busiest link carries 142 MB, or 72 in 16 bits.

| Each row adds to the one above | Busiest link, MB a step | Forecast, s a step |
|---|---|---|
| Large tables by rows | 553 | 10.1 |
| Their bags summed in parts | 333 | 4.3 |
| No table has more shards than a machine has tasks, and distinct rows are estimated from ranks | 188 | 2.6 |
| Every owner has a stripe of each large weight, and the order allows for shared links | 170 | 2.2 |
| A gradient goes straight to each part | 158 | 2.2 |
| Small variables are placed in the order of their traffic | 158 | 2.0 |
| bfloat16 | 86 | 1.4 along the chain |

So the plan has 1.11 times the best layout's bytes, and 1.2 times in 16 bits. The first row's estimate of distinct rows was too high by a factor of about two.
The links alone would allow 47 and 87 steps a minute. But a step is a chain: sums leave the shards, towers run, gradients return, and rows are updated. A parameter machine's link carries about 105 MB in each of those directions, and mostly not at once.

## Parts, and not columns

A table divided by columns keeps the order of a bag's sum. But every machine then receives and routes all of its ids, which for the busiest table are 41 MB and 1.2 core-seconds a step. `RowAdagrad` would also need a sum across machines for each distinct row.
And a shard is a range of rows in the store, in reads, in copies and in exports.

A sum for each range of rows sends one more vector for each part, divides the ids and their work, and leaves the variable alone. It changes the order, so the graph has to say it.
`embedding_bag` picks each part's ids with ordinary masks, and the planner works out from those which shards a lookup can name. There is no new operation, and all of a row's gradients are in one part, so their order stays.

One parameter machine at the full batch, with a quarter of the busiest table and one small table, took 0.53 s a step on loopback: 305 ms of processor to route, 296 to read rows, 155 to pool, 209 to combine and 305 to write.
Its pooling was all on one task, so tasks may now hold a junction's rows in a third of their free memory, and not an eighth.

## Sixteen bits

To round what a machine sends would make the bits depend on the placement. So every addition in the tree of replicas rounds, wherever it is done. `Widen` is a cast whose gradient is rounded, and the rest follows from the usual rules.
After 16 steps on 24 towers the loss was 0.674586, against 0.674588 in float32. Each tower widens the weights by itself, where once for each machine would do.
Rows that travel singly stay float32, since their sums would have to round at each node too.

## What we had wrong

- Layers did not leave as they were made. Their sends had the shorter paths to the end of the step, so a tower made up to twelve products before it sent any.
- The gradients of rows shared a message with those of the biases, and so left last, though they are on the longest chain.
- Stripes were at least a quarter of an owner's share, so medium weights all fell on the first owners, whose links had 188 MB against the last ones' 89.
- All of a table's parts read one gradient, so it went down a tree, and each of four parameter machines passed 41 MB on to the others.
- Owners took every table, and so sent rows where sums had been planned.
- Tasks that were over half full got shards by their bytes alone, and at this size all are. Crowding is now measured against the mean.

## On real machines

[The rates](../docs/performance.md#ranking-models) missed both targets. In float32 the busiest machine sent 158 MB a step, as planned, and a step took 2.5 s until the first save, against a forecast of 2.0.

- **A save of 11 GB shares the full links.** In both runs with saves, a link was then taken to be cut, which cost an epoch and a pause of 9 or 15 s.
- **Machines were marked as slow for lags of 20 to 50 ms,** in steps of 2,500. The float32 run ended on 25 of its 50 compute machines.
- **In bfloat16 all links carried 0.58 of the bytes, but the busiest carried more.** Every small table that `explain()` listed was on 3 of the 10 parameter machines, and in the next run on 4.
  New shards avoid slow machines, and we infer that the marks of the run before still stood. `5fb758bf` had shards ignore a lag that is shorter than their own transfers. It was taken back, because `Room::avoid_beyond` also wiped the marks of `shun_holders`.
  It is back, and those marks are now kept apart.

With that placement, the plan's busiest link in bfloat16 is into a parameter machine with three tables' sums: 78.6 MB of gradients, and 8 MB of ids and runs. That is 1.2 times the best layout's. A compute machine sends 81 MB, of which 63 are dense.
What still crosses in 32 bits is the distinct rows of small tables and their gradients: 2.9 MB from a compute machine, and up to 16 MB into a parameter machine that has only two tables' sums. So halving those would not lighten the busiest link.

## One slow machine cost four fifths of the rate

**Problem.** A float32 job that began ten seconds after another had ended got a plan with 560 MB from the busiest sender, where 158 was expected, and made 5.7 steps a minute.
The leader's log had one machine marked for failing links. We took it for a compute machine, but by the order of joining it was a parameter machine. Such a mark counts as a lag of 300 ms or more, so new shards avoided it.

**Cause.** The tables' parts need all ten machines. Three of the tables took six of the other nine, which left three for a table of four parts. So that table and the next were spread by their bytes, their parts spanned machines,
and rows crossed in place of sums. The last table then fitted only with the slow machine, so the step paid the lag as well. Shards stay where they are put, so planning again did not help.

We gave the planner the benchmark's step as a client sends it, with a lag of 300 ms on the marked machines and the default costs of operations. A parameter task had 3,444 MiB, which is what the leader offers a user of 3,700.

| Slow parameter machines | Before: busiest sender, MB | Forecast, s | After: MB | Forecast, s |
|---|---|---|---|---|
| None | 158 | 2.9 | 158 | 2.9 |
| One | 692 | 12.2 | 158 | 3.3 |
| One, in bfloat16 | 692 | 11.8 | 83 | 1.8 |
| Three | 158 | 3.0 | 158 | 3.0 |

The 692 is an estimate of distinct rows. Neither float32, learnt costs nor the dropped workspace's memory is needed to explain it. With the whole 3,700 MiB the bug hid:
the shards fitted on nine machines and the step's tensors did not, so the planner started again without any lags, and found the good plan. Three slow machines did no harm either.

**Fix.** If a step has new variables, and a parameter machine that they avoided lags by less than half of the step's forecast, it is planned once more with that machine. The second plan is kept if it should take at most 0.8 of the time.
That also covers tables without parts, and whatever else crowding costs. Only such steps are planned twice. This has not run on real machines.

We did not try two other ways. To let two parts share a machine would not do here, since nine machines have room for only six of the eight small parts. A rule on memory alone cannot tell a lag of 300 ms in a step of 10 ms from one in a step of 12 s.
With a lag of 1 or 3 s the plan still has 158 MB. With 8 s it has 692 as before.
What is left: a table whose parts cannot all have machines is still spread by its bytes, and nothing brings a part together later.
