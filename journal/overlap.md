# Overlap in a step of `dlrm`

**Problem.** On 60 machines with links of 1 Gbit/s, a step of `dlrm` takes 2.9 s on calm hosts and 4.5 on busy ones, where its bytes need 1.23. [Its phases take turns](where-the-time-goes.md#dlrm-on-links-of-1-gbits).

## The best schedule, by hand

A compute machine sends 19 MB of gradients to the tables (0.15 s), 63 MB of dense gradients to their owners (0.5 s), and as an owner 63 MB of weights (0.5 s). It receives as much.
A busy parameter machine has two tables' sums, each 52 MB each way (0.42 s), and takes about 0.2 s to update one and pool it again. On calm hosts a machine's towers take 0.4 s: a third each for the forward pass, the inputs' gradients and the weights'.

| Seconds | A compute machine's cores | Its link, out | A parameter machine's link, in | Out |
|---|---|---|---|---|
| 0 to 0.27 | Forward, and the inputs' gradients | Later steps' ids | | |
| 0.27 to 0.69 | The weights' gradients, first layer first | Table A's gradients, and dense ones in the gaps | Table A | |
| 0.69 to 1.11 | Owners update | Table B's, the last dense ones, and the first weights | Table B | Table A's sums, from 0.89 |
| 1.11 to 1.42 | | The other weights, first layer first | Ids | Table A's, until 1.31 |
| 1.42 to 1.73 | The layers before the tables | | | Table B's, from 1.31 |

**So the best plain schedule takes 1.73 s, which is 35 steps a minute, and the tables set it.** The dense weights are back after 1.42. A table cannot be pooled until its last gradient has come, so only *different* tables can use the two directions at once.
With both tables arriving side by side it is 0.27 + 0.84 + 0.2 + 0.84, or 2.15 s.

Two things could go below 1.73. Four smaller parts on each parameter machine would make it 1.42, but each part adds a sum for every example. And machines could be staggered, so that those whose sums come first begin first. That brings the tables'
loop to 1.32, but lengthens the dense one by as much, since the last machine's gradients must reach the first. About 1.5 lies between the two.

**With one late machine** the others' bytes are through before it ends, and what is left is its own link: 0.15 s until the tables have all, 0.65 until the owners have, and 1.15 until its own weights are out. It should not be an owner.

## The trace, held to that

One step of the real run, on busy hosts. Times are seconds after the last machine made the tables' gradients, 0.2 s before its towers ended.

| | Should | Did | Why not |
|---|--:|--:|---|
| The large tables have its gradients | 0.15 | 0.93 | They were sent first, but its 59 sockets share the cable evenly, and each had taken all that it was given |
| The small tables' owners have its 14 KB | 0.2 | 1.59 | They were made last, and sat in a socket behind 2 MB |
| Owners have its dense gradients | 0.65 | 1.59 | 35 MB of the *next* step's weights went into the sockets ahead of them |
| The last weights have come | 1.15 | 1.71 | The same |
| The last sums of the large tables have come | 0.8 | 1.54 | The first row |
| The small tables' rows have come | 0.3 | 2.17 | The second row, and then two more hops behind other traffic, of 0.18 and 0.34 s |
| The first cross layer begins | 0.9 | 2.18 | It needs every table |

**Everything was sent in time, and nothing arrived in order.** Our queues never held anything: each link carries 1 to 2 MB a phase, and a socket takes 4.

The planner's order has two faults of its own. Urgency is the longest path to the end of *this* step, so it does not know that the small tables and the first layers are needed first in the next: the largest and last layer's gradient is made first.
And a machine's eight towers all run at once on its four cores, so none ends early.

## A first try, on one box

Both changes are in the history, and `512da646` takes them out. They gained nothing that one box could show. No bit changed: all runs of one model had the same losses.

**Pacing (`1e5f4e94`).** Priorities within a link would do little, since the queue that matters is the machine's cable, and the kernel holds it. So an agent leaves only about 4 MB unacknowledged over all its links, and 256 KB on each.
Both windows grow with what has lately been acknowledged, so no speed is declared. The rest waits in the agent, oldest step first, and goes in slices. Frames under 48 KB overtake everything, and loopback is not paced.
In a model of one cable with 60 links, the first ten links' bytes are through after 118 ms in place of 640, and the cable stays full. Stalled links first starved all others there, so bytes stop counting after 100 to 200 ms.

**Order (`15946fff`).** In a step with large tensors, urgency goes on through what the step writes to the end of the next step.

**Method.** Twelve compute and two parameter machines were network namespaces on 10 cores of a busy box, with cables capped at 1 Gbit/s by the kernel. One build at `opt-level=1` had a switch for each change.
With `dlrm` itself the towers took 1.5 s of a step of 2.2 there, and pacing changed nothing: 2,190 and 2,350 ms against 2,200 and 2,290. So the model below has a sixteenth of the examples on a machine and four tables 64 times as wide.
Its links then carry what they do at full size: 142 MB from a compute machine, and 100 MB of sums each way for a parameter machine.

| Median ms between commits, runs of 10 steps in turns | Neither | Pacing | Order | Both |
|---|---|---|---|---|
| Equal machines | 2,287; 2,176; 2,286 | 2,249; 2,307 | 3,109 | 2,665; 2,297; 2,339 |
| The planner leaves out one machine's tasks, so shares are uneven | 2,574 | 2,496 | | 2,406 |
| One machine's tasks share a core with four busy loops | 2,126; 1,975 | 2,106; 2,108 | | 2,271; 2,139 |

The build was of before shares by speed. The box was shared, and the two worst runs came one after the other, so we do not trust the 3,109. The busy loops did not lengthen a step, so **the case of one late machine was never reproduced here.**

**The wrong guess** was that order matters whenever links are full. With equal machines the trace is already the hand's schedule: the second table's gradients end after 1.24 s, its update takes 0.26, its sums 0.43 and the towers 0.1 until their next gradients.
Only a parameter machine's link decides that, and 30 MB of dense sums for the shards share it here, against 6 at full size. Order matters where *one sender* is the bottleneck, as in the real trace above.

## The timetable

Every exchange says who talks to whom, and `planner::overlap` now says what goes first. It replaces `predict::urgency`. Only a plan with a tensor of 1 MB between machines has any of this, so the main job's plans and sends are as they were.

| Piece | What it does | The other option |
|---|---|---|
| Deadlines | Paths go on through a step's writes to the end of the next. They are walked backwards while each link's two directions are booked, so two tables on one link get different deadlines. A deadline is a fraction of a step, and compares across steps | The oldest step first, as above: sums that only shards wait for then go before the next step's weights |
| The order in a tower | The same numbers: inputs' gradients, tables' gradients, and then each layer's from the first, each sent as it is made | Towers one after another. A machine's sum needs all eight, so that would only make its first gradients later |
| Bundles | Small tensors share a message only within an eighth of a step | By round alone, a table's new rows had waited 0.33 s for the other table's, inside one machine |
| Turns | All to all: each begins with the next machine. Few to many: one order for all, the slowest first, rotated in blocks | One order for all to all would leave half of the links idle. Reasoned, not timed |
| Pacing | As above, but only for transfers that have deadlines | |
| Grants | A machine that many send to hears offers, and lets 10 MB come at a time by deadline. The first quarter of its bytes needs no grant. A sender goes on alone after 2 s, so nothing depends on one | Senders alone cannot do it: on one box the first table was in after 0.84 s, and not 0.57, because quicker senders had begun the second |
| Packing | 64 floats share their greatest exponent, and each keeps four bits of distance. No bit is lost. It is on once the agent has timed its full link at under 500 MB/s | Three bits would save 15% and not 12, but need a list of exceptions |
| The exchange | Flat, with no other draft, if the weights take a link 50 ms | The forecast lets nothing overtake, and put direct and flat within 1% |
| Owners | A slow machine, or one that has taken its towers, owns no weights, up to a third of all | |

**A better schedule by hand.** If every parameter machine serves the compute machines in one order, those start up to 0.42 s apart, and the first table's gradients come in while the last still compute. A step is then the sums' way out, one tower
as far as its tables' gradients, and one update: 0.88 + 0.3 + 0.2 s. A late machine's own link, with 148 MB after its gradients are made, gives about as much. So both loops are near 1.4 s, and only fewer bytes shorten both.

### On 60 real machines

The questions were whether order or pacing gains, and which exchange. These are single runs of 16 steps, one after another, with deadlines and pacing but no grants or packing. A machine's towers took 0.4 s.

| Exchange | Deadlines | Pacing | Median ms between commits | |
|---|---|---|--:|---|
| Direct, as the forecast chose | No | No | 2,836 | |
| Direct | Yes | Yes | 2,690 | |
| Flat, weights alone | Yes | No | 3,525 | Links broke during its save, and four epochs ended |
| Flat, weights alone | Yes | Yes | **2,457** | It had a save too, and no link broke |

The last one's trace has the hand's order, but not its times. After the last machine's table gradients, in seconds:

| | Should | Did | Why not |
|---|--:|--:|---|
| The first tables have all gradients | 0.1 | 0.25 to 0.57 | They shared their links with earlier machines' second tables. Round trips took 35 to 75 ms, and 1 to 8% of the bytes were sent twice |
| Their sums leave | 0.25 | 0.3 to 0.83 | The same, and 0.26 s for the busiest table's update on a slow machine |
| All sums have come | 1.15 | 1.74 | That one machine |
| The last weights have come | 1.2 | 1.76 | A late machine's link carried 90 MB/s |

Grants and packing were built for that. **The next sitting could not time them:** its hosts stole a quarter of the median machine's time and two thirds of the worst's, towers took 0.7 to 3.2 s, and a step took 4.3 s, or 2.8 in bfloat16.
We had seven settings take turns within one run, every five steps. It outlasted its time limit, and its figures were lost. Its trace still showed three things.

- With grants and packing, all of the last machine's table gradients were in after 0.32 s, where they had taken up to 0.86.
- **A wrong guess:** that whatever is quick to send may go last. A table's gradient of 79 KB had a later deadline than the dense ones, waited 2 s behind those on the slowest machine, and held up every tower by 0.9 s. The smallest of what is needed together now goes first.
- Forecasts of one plan had ranged from 1.0 to 4.3 s in the first sitting. We infer that an echo passes a capped link in a burst, or waits behind a step. Agents now report what their full links carry.

That build's four steps with tables of 400,000 rows **equal their serial replay,** with one row in 52 of the largest variables compared. The replay took 6 minutes and 21 GB. The busiest machine sent 137 MB a step, and 65 in bfloat16, against 158 and 82.

With all of it, on still busier hosts, in single runs of about 25 s with no saves and the start included:

| | Steps a minute | Median s between commits | First step, s | The busiest machine's MB |
|---|--:|--:|--:|--:|
| `3369f216`, flat by hand | 12.3 | About 4.0 | 21.2, on memory that was new to its hosts | 157 |
| `16f2ae6e`, with no choice by hand | 14.7 | 3.5 | 13.0 | 137 |
| The same in bfloat16 | 17.3 | 3.1 | 10.0 | 67 |

**The targets of 35 and 50 are missed, and the whole has never run on calm hosts.** Half the bytes gain only an eighth here, so these steps wait for the slowest machine's towers and not for links.

### On one box

The capped model above, with queues of 4 MB, in one run in which settings took turns. Each figure is the mean of about five steps, so differences under 0.15 s mean little.

| The machine's window, its link's, and the grants' | Packed | Seconds a step |
|---|---|--:|
| 4 MB, 256 KB, none | No | 1.87, 1.85 |
| 4 MB, 256 KB, none | Yes | **1.60** |
| 4 MB, 512 KB, 10 MB | Yes | 1.63 |
| 1.5 MB, 256 KB, none | Yes | 1.80 |
| 1.5 MB, 256 KB, 6 MB | Yes | 1.73 |
| The same, and the first table waits for grants too | Yes | 1.82 |
| 768 KB, 192 KB, 4 MB, and it waits too | Yes | 1.96 |

Packing gains its eighth, and smaller windows lose. Earlier, with queues of 300 KB and no packing, single runs took 1.94 s with deadlines and pacing, 2.21 with deadlines alone, and **1.76 with neither.**
A run in which a holder and a compute machine were frozen, and another was killed, equals its serial replay.

**Grants have shown no gain by themselves that is beyond doubt.** Twelve equal senders are not the case that they are for. They are the first thing to time, and to take out if they do not win.

### Not done

- **Saves do not give way.** The store took 260 MB/s in all, so a save has a fifth of each holder's link for 46 s. Here its bytes wait in a gateway on the same machine, for seconds, so holding them back for part of a step would change nothing.
- **Few bytes need not travel.** Hot rows are in nearly every bag, and a bag's sum has one order, so no part of it can be made early. Columns cannot be updated apart under row-wise Adagrad. Small tables could go through owners, for about 10 MB of a holder's 110.
- **Shares by speed paid only for a machine at about a third of its speed,** since each block that moves sends another 64 MB of gradients. [That has changed.](#following-the-bottleneck)
- **The two epochs that had ended with no cause** were no broken link, suspicion or lost machine, which are all logged. A step that was refused memory is the likeliest, with 8 in flight where 4 fitted. Each epoch now logs its cause.

## Following the bottleneck

**Problem.** On busy hosts one machine took three times as long over its towers as the median, was last in five steps of six, and kept its share.

### Why it kept its share

Each of these was enough by itself.

| Cause | Remedy |
|---|---|
| Its speed was known only at the fourth commit, and five steps in flight then ran on the old plan. Runs had ten steps | A long step is read at its first commit, so the third decides. Three in flight are enough for `dlrm` |
| The model of shares charged the machine that takes a block a whole further gradient, 0.5 s | That machine owns no weights, so it sends what it did before. The cost falls on all owners: 175 MB on the busiest link in place of 152, with six blocks moved |
| **The forecast vetoed every recast.** A plan this large is simulated for one step, so weights leave first and gradients last, with no overlap. It gave 2.83 s for dealt shares and 2.75 for even ones, with two machines at a third of full speed | Where weights fill the links, a recast is judged by the longest that any one machine computes and sends for. That fitted the busy hosts' trace: 2.05, 2.5 and 3.3 s for the median, the 90% and the last |
| All speeds over 0.77 counted as 1, so a block could go to a machine at 0.8 | A speed is the median of three samples or more. Once any machine is notably slow, the planner hears them all |

| Other option | Verdict |
|---|---|
| The slow machine sends its small sum to the one that took its block | Not built. By count it saves owners about 20 MB with nine blocks moved, but adds a hop, and the two must be neighbours in the tree |
| The slowest get no towers, and only own | Not built. A machine with no towers cannot be timed, so it would be tried again every 20 s at the cost of several slow steps. It keeps a block for as long as fewer towers make it quicker, which borrowed cores allow down to one |
| A moving average of speeds | Not built. It gives a first recast for a speed that is half way, and then needs a second |
| Towers at a lower priority than the agent and the tunnel | **A wrong guess.** With `renice`, 25.7 steps a minute against 28.9, in a run that also changed its plan twice |

A block now moves only if that saves 3% of a whole step, so the main job's light towers stay where they are. The heirs of a lost machine's towers own no weights either.

**On one box,** five compute machines of one core each ran an eighth of the model on links of 300 Mbit/s, and one was stopped for 60% of the time. In one run, on a very busy box, steps went from 0.85 s to 1.2,
to 1.0 from the tenth on, and to 0.8 some six steps after it recovered. No epoch ended.

### On 60 calmer machines

The questions were what shares and grants gain, and where the time goes now. These are single runs of 25 to 70 s, one after another, with three steps in flight and no saves.

| | Steps a minute, start included | In the second half | Median s between commits | First step, s |
|---|--:|--:|--:|--:|
| Speeds not measured | 24.8 | 26.9 | 2.19 | 7.0 |
| The same with no grants | 23.3 | 27.2 | 2.42 | 6.7 |
| By default | **27.9** | 28.9 | 2.01 | **5.4** |

**No tower moved in these, and the third run kept its first plan, so its gain is the hosts' drift.** The slowest machines were at 0.5 to 0.7 of full speed, and recasts promised 1 to 6%.
In a fourth run two recasts that only changed owners were taken, for 6 and 11%, and three steps then took 2.7 to 2.9 s. **So a change of plan costs most of a step,** and one for steps of 2 s must now promise 12%.

| ms after the last machine made its tables' gradients, in two traced steps | |
|---|---|
| Holders have their first table's gradients; all | 110 to 270; up to 520 |
| The last table is pooled | 640 |
| The machine that is served first has all its sums; the last | 840; 1,280 |
| Owners have made their last update | 1,040 to 1,240 |
| The median machine has made its tables' gradients; the slowest | 1,520; **1,860 to 1,910** |

Each holder's link carries 100 to 115 MB each way, so they are level. Towers take 0.3 s as far as those gradients, and 0.6 on the slowest machines. **Those were served late,** since the plan knew no speeds, and a new plan would cost more than it gains.
So each offer now says how long its sender's tasks have lately taken over a step, and a holder serves the longest first (`worker::efforts`). By this table that should save up to 0.3 s.
A holder could have timed its peers itself, but it cannot see when the other holders served them, so two holders' orders would never agree.

On one box a slow machine went from last to first in every traced step. The steps took 2.2 s with that and 2.0 without, in one run each at a load of 300, which says nothing. **Its gain on real machines is still to be timed, and so is that of shares.**

### The processor

One compute machine at full size, on four cores, without TLS:

| | Share of its processor time |
|---|--:|
| Products: 197 GFLOP in about 1.25 core-seconds, or 158 GFLOP/s a core | 68% |
| The agent, of which packing and unpacking are 2.2 points | 14% |
| Clearing new pages, in a run's first ten steps | 8% |

A bare loop made 79 GFLOP/s a core with all cores busy, so **the towers' arithmetic has nothing to give.** TLS was not profiled.

### What stands in the way of 35

Both loops are now near their links' limits. A compute machine's link needs 1.03 s for its 128 MB each way, and 0.2 to 0.4 s of its towers come after the last weights. So this design's floor is about 1.5 s on equal machines, and only fewer bytes lower it.

- **Weights could travel as differences** from the step before. We estimate 13 to 18 bits each in place of 28, or 0.2 s. Registers could hold the old values at both ends. The gain depends on how small the updates are.
- **With two copies the busiest holder's link carries 505 MB,** by the planner's count, which is 4 s. A standby is sent a gradient for every distinct row. It could sum the bags' gradients itself, for about half, if all of a machine's standbys lay on one other.

### Faults, and other models

On one box, with two copies, three masters and an eighth of the model, a compute machine, the leader and a parameter machine were killed in one run of 95 steps. **No step was lost, and the run equals its serial replay.**

| A step took 0.95 s | Longest gap, s |
|---|--:|
| A compute machine is lost; it comes back | 5.0; 2.8 |
| The leader is lost | 2.6 |
| A parameter machine is lost; new copies take over, 25 s later | 4.0; 4.6 |

Each loss repeats the steps in flight, and the next has no predecessor. At that cost a loss each minute leaves about 90% of the rate here. **It was not run on real machines.** The link between two holders was taken for slow, being full of their copies' writes, and a plan went round it. That is not mended.

Single runs on nine capped machines, or seven for the last two, of a busy box:

| | A step, s | Its bytes need | |
|---|--:|--:|---|
| `tables`, with 70 tables and 384 examples, at 300 Mbit/s | 0.47 | About 0.48 | Links set the pace |
| `sequence` | 0.32 | 0.11 | Its towers do, with 21 on five cores |
| `long_sequence` | 4.7 | 1.1 | The same |
| TorchRec's `DLRM_DCN`, with 192 examples, at 1 Gbit/s | 1.07 | 0.90 | Loading and the first step took 22 s |
| `dlrm` at that size | 1.06 | 0.92 | |

None showed a fault of the planner's. One declaration did: a table whose four shards lie on two machines, and which has no parts, cannot be pooled beside them. Its steps took 10 s, against 2 with the shards on one.

On six cores of a busy box, `dlrm` made 1.73, 1.34 and 1.31 times PyTorch's rate, in turns of 6 s. The figure to keep is 1.4 on 32 quiet cores, which was not timed again.

## The wide layer

A sharded layer that replicas use went whole to each of them: 3 GB a step for a softmax of 256 MiB.

| Option | Verdict |
|---|---|
| The planner sends activations to shards by itself | Not built. To keep the bits, each shard would make a gradient for each replica and sum them along the tree, and all that follows the product would have to be divided too |
| An operation for the product alone | Not built. The logits would go back to the replicas, and their gradients return |
| **`sw.unreplicate(f)`** joins the replicas' examples, runs `f` once, and splits its results | Chosen. It needs no new operation. `explain()` and the refusal for memory name it |

With it, cliff 7 sends 70 MB, and takes 1.15, 1.12 and 1.07 times as long as the layer written outside replicas, where it had taken 6.4. That was on a busy box. The 70 MB are about one copy of the logits, and we did not find why they cross.

## The first step

Three runs on the same machines, one after another, took 29.6, 23.9 and 16.9 s from an empty workspace to the first result.

| Seconds | First run | Second | Third |
|---|--:|--:|--:|
| Building the graph and compiling it | 12.0 | 10.2 | 7.0 |
| The first step's wait for shards | 8.0 | 5.3 | 1.8 |
| The step itself, where later ones took 4.5 | 9.6 | 8.3 | 7.9 |

**The target of 8 s is missed, and nothing was changed for it.** No one part of ours dominates.

- **Filling 97 GiB of tables is the host's time, and not ours.** It begins once the step is planned. On a virtual machine of the same kind, one core took 6 s to make 2 GB of rows that were new to its host: 91% in the kernel's clearing of pages, and 0.4 s in our code.
  A parameter machine has 2.4 GB a core. On memory that had been used before, the same took 1 s, which fits each run being quicker than the last. We had guessed the random numbers.
- **Planning takes 2.5 core-seconds** at full size, with no function over 6%, and building the graph 0.3. The masters had two cores, on hosts that stole much of their time. We did not find where the rest of the first row went.
- **The step itself** has no ids routed ahead, reads its windows, and takes every weight from the shards.

So 8 s needs a first step that does not wait for rows that it will not touch: a shard that makes unwritten rows when they are read, keeps written ones aside, and fills itself in the background. Rows are scattered, so making a page at its first use would not do.
Touching an agent's memory while it is idle would only move the time, and take memory that no job has asked for.

**Since then** shards [no longer fill rows](rows-on-disk.md) that nothing has written, and this step has one draft where it had three. On very busy hosts, building and compiling took 2.4 and 2.7 s, and the first result came after 10.0 and 10.7. The step itself was 7.6 s of that.

On calmer hosts the first result came after 5.4, 6.7, 7.0 and 8.4 s, of which the step was 3.7 to 5.4. **No code was changed for that:** it is the hosts, and perhaps the two fewer steps in flight. On one box, 27% of a compute machine's processor time in its first seconds went to clearing
new pages. Each tower writes its own 63 MB of gradients. Making them where they are summed, as one box does, would save 500 MB of such pages on each machine.
