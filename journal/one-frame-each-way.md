# One frame each way

## The problem

On one host the main job sent 1,650 transfers between machines in a step, nearly each with a frame of its own, and woke each tower and shard twice.
A throwaway of the same job needs 1,000 frames and one wake-up, and a small frame costs four fifths of a large one. Dense weights went down a tree
and their gradients up another, three levels each, on the chain. Agents copied every row once more on their one thread.

## How it was measured

All times are rough. They are from 8 cores of a shared box, on which compilers also ran at a low priority, with shards of 5 MB and no saves.
Single runs of one variant differed by 10%, which hid every lever. So we kept one cluster up for each variant, and had them take turns in blocks of 48
steps or more. The figures are core-milliseconds a step in agents and tasks, one for each block. They are from before the workers' new executor and channels.

| Variant | 60 machines | 15 machines | Kept |
|---|---|---|---|
| As it was | 315, 313, 309, 308 | 59, 63, 60, 61 | |
| Ids and the counter ride between machines | | 62, 61, 60, 61 | Yes |
| And also from an agent to its tasks | 293, 289, 280, 300 | 64, 62, 58, 57 | Yes |
| And a striped exchange | 290, 304, 295, 307 | 60, 56, 55, 61 | Yes |
| And towers stitch their own rows | | 57, 59, 58, 63 | Yes |
| And shards make their own sums | 295, 311, 293, 300 | 56, 58, 58, 63 | Yes |

## What each does

- **Riders in every exchange.** Only plans with owners had them. They save 7% at full size, and nothing that we can show on 15 machines.
  A step's lead is now the length of the chain of running steps that it must follow, whatever their plans, so that clients who take turns get riders too. That was not timed alone.
- **A striped exchange** gives the dense variables owners on the machines that hold the tables. The loss goes to one of those, and the counter
  straight to each machine. The plan has 1,018 frames that cannot wait, and a steady step made 1,153 calls of `sendto`, with launches, reports and probes.
  It has two hops between machines on the chain, where the trees had six.
- **Tasks stitch and sum** from the tensors that arrived (`lower/delegate.rs`). At full size that moved 8 ms off the compute agents and 8 off the parameter
  agents, and put 14 on the tasks. It is for the agents' one thread, and saves no processor time.
- **An owner adds its terms in groups of eight,** as they come. The sums over replicas fell from 9.2 to 3.9 ms a step, in one trace each.

**The wrong guess** was that stripes would save processor time, since they save 100 large frames. At first they cost 3% more. An owner added 50 cold tensors
at once, a few columns of each at a time, which is more streams than the prefetcher follows. The groups mended that sum, but with the new workers the two
forms still tie. **So stripes have shown no gain.** They should shorten the chain when there are cores to spare, which eight busy cores cannot show. They also
give each parameter agent a quarter more work. `WORTH_STRIPES` decides, and should be lowered if a quiet host prefers the direct form.

| With the new workers | 60 machines | 15 machines |
|---|---|---|
| Direct | 211, 220, 206, 204 | 44, 43, 42, 45, 42, 41 |
| Striped | 223, 219, 213, 210 | 43, 40, 42, 41, 42, 42 |

[On real links](fewer-frames.md) this shape lost to the direct one though its forecast was better. So it is not offered where the links are slower than the
agents. Nor is it where the replicas are on no more machines than the tables, as in `gangs`.

## Owners of rows

In a trace of the flat form, an owner's instructions took about 1.4 ms a step and another compute agent's 1.0, of which half is routing that runs ahead. The
rest is frames. With 28 owners the design needs about 3,800, and the nested form 2,250. No one function had much over 4% of the profile. So what is left
there can only be had with fewer owners, which trades frames against bytes on real links, and which we could not time.

## The variations

These are single runs of 10 s at `1a2cba5f`, with all the workers' changes, on a box whose load was about 170. They only say where to look.

| `larkspur` | Plain, twice | Feed | Parquet | Two copies | Hot key | Hot shard, 15 s | Flat |
|---|---|---|---|---|---|---|---|
| Steps a minute | 1,574, 1,635 | 1,420 | 1,213 | 1,217 | 1,479 | 1,451 | 969 |
| Core-milliseconds | 191, 189 | 193 | 219 | 236 | 163 | 191 | 327 |

| Steps a minute, one pair of 5 s | `heavy` | `gangs` | `null` | `irregular` | `solo`, 4 + 8 tasks |
|---|---|---|---|---|---|
| `9e9e7134` | 390 | 3,628 | 2,444 | 2,434 | 2,616 |
| `1a2cba5f` | 478 | 5,813 | 4,587 | 3,169 | 4,714 |

## Costs

A review of the flat form fitted 11.8 µs for a message, 11.7 µs for a frame and 2.07 GB/s for a socket. The defaults were 20, 15 and 1.5, and are now 10, 15 and 2. A cheaper frame would change the trees between real machines, where we have not measured it.

## Not done

- **Word of a staged step does not wait for a frame.** It would need a timer, since the next step may never send one. Machines that write are put at the top of the launch tree instead, so it can share a write.
- **Fed batches do not ride.** They would have to enter at a parameter machine, and add a megabyte to the busiest thread on the chain.
- **Shards gathering into the outgoing frames.** That is 4,000 more tensors a step, to save a copy of 0.12 ms in each parameter agent.
- **`irregular`** spends 45 of its 57 ms of instructions in products. It can gain much only if single products are divided among tasks.
