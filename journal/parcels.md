# Bulk data around the leader

## The problem

Feeds, fetches and reads all passed through the leader, at 0.1 to 0.2 GB/s, and it spent 2 to 5 core-seconds on each gigabyte. They shared its connections with pings, which was the root of five known issues on thin links.
A read of 256 bytes pinned every table of its workspace. A move had one piece in flight, with an id for each row.

## The design

The leader keeps every decision, and an agent keeps the bytes: see *Bulk data* in `ARCHITECTURE.md`. These options were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where feeds wait | At the plan's root, which had them anyway | In the store, as uploads do: training would stop while that is away. At each tower's machine: the client would have to know the plan |
| When a step is launched | Once its parcel is full | At once, with the feeds as one more transfer. That saves two round trips, but a paused client would hold up every step that conflicts with its own |
| Who names a parcel | The agent, at random | The leader, whose seed clients can work out from their snapshots' ids |
| How long one lasts | As long as both connections to the leader | Leases, which would let fetches outlast an election. They need timers, and a revoked user could collect until the lease ended |
| When a step with large fetches commits | Once they are collected, or after a second | At once: killing a compute machine would then lose results that it never lost before. Only when collected: a slow client would hold up others |
| A client that cannot reach an agent | The leader forwards the same pieces | Keeping the old path beside the new. Refusing, which breaks any program behind a firewall, since the port is by default a random one |
| Keeping pings quick on a thin link | The client pulls, and keeps only 0.4 s in flight | A second connection alone, which [had been tried](bugs/buffered_answer_puts_off_the_error.md): TCP fills the queue that both share |
| Small reads | One request with no pin. Its chores nearly always reach the shards ahead of any watermark that passes it, and otherwise the client takes a snapshot | A pin on just those shards, which 64 random rows make all of them |

The hash that binds a key to its feeds is in stored histories, so the client computes the very same one (`protocol::work`).

## What was not removed

The unasked pings and the account of arriving steps were meant to go. But the leader's connection still carries graphs with large constants, listings, and up to 512 steps with 64 KiB of feeds each, and without those two such calls
would have their errors late. So three of the five issues remain, for those cases alone.

## What the simulator found

One seed in the first 5,000 of `parcels` (4938): a commit whose answer named a parcel, and which waited in vain for a manifest, was given `Unconfirmed` and not `OutcomeUnknown` with its key.

## Streams and their throttle

A stream now sends consecutive rows without their ids, and keeps 20 ms of its link in flight. Its throttle has no floor to sink to. It goes at full speed, rests when steps have lost a fifth, and measures them again in each rest.
With those alone a move during training still got only 0.13 and 0.14 GB/s (one run at each of two sizes), presumably because the agents' loops encrypted every piece between two transfers of a step. With side links it got 0.19 and 0.40.

## Figures

`stepwise bench bulk --shard-mb 400` on eight cores of a box whose other cores were overloaded, so all are rough. `9e9e7134` and `b15c7978` ran in turn, and the later one also has that day's faster executor and fabric.
The loopback gave 2.1 to 3.5 GB/s without TLS, and the disk 2.1 to 3.8.

| GB/s, three runs each | Before, 1.6 GB | After, 1.6 GB | After, 160 MB |
|---|---|---|---|
| Read | 0.40, 0.49, 0.35 | 1.10, 1.73, 0.39 | 1.14, 1.18, 0.71 |
| Export | 0.39, 0.46, 0.32 | 1.28, 1.24, 0.45 | 0.89, 0.95, 0.66 |
| Feeds of a hundredth of that size | 0.55, 0.32, 0.44 | 1.25, 1.30, 0.83 | 0.88, 0.73, 0.54 |
| Fetches | 0.55, 0.37, 0.43 | 1.72, 1.72, 0.91 | 0.83, 0.71, 0.45 |
| Move | 0.97, 0.30, 0.42 | 0.59, 0.73, 1.36 | 0.56, 0.70, 0.69 |
| Second copy | 0.56, 0.29, 0.62 | 0.37, 0.89, 0.31 | 0.27, 0.17, 0.32 |
| Move during training | 0.08, 0.12, 0.12 | 0.17, 0.25, 0.19 | 0.40, 0.30, 0.37 |
| The share of their rate that steps kept meanwhile | 0.92, 1.17, 1.06 | 0.88, 0.86, 0.78 | 0.66, 0.81, 0.82 |
| Reads of 64 rows a second, by eight threads | 500, 613, 330 | 893, 1,187, 625 | 978, 900, 755 |
| The share that steps kept beside those | 0.79, 0.76, 0.78 | 0.91, 0.87, 0.86 | 0.85, 0.93, 0.96 |

So half of the hardware's limit is reached only in the better runs of large reads and fetches, and in one of a move. A move during training gets 6 to 18% of the loopback, where a quarter was wanted. Small reads miss 2,000 a second for 5%,
though their threads share one interpreter with the trainer's. `larkspur --input feed` made 1,680 steps a minute against 1,461 with generated input, in one run each.

- **Fresh memory decides single runs.** Touching 512 MB took 0.02 s or up to 2.6 s on this virtual machine. Fifteen moves of 512 MB took 0.77 to 2.03 s before (median 1.18) and 0.38 to 1.15 s after (0.49). Of each, 0.14 s is the same for any size.
- **Reading four places at once** took 1 GB from 0.69 to 0.82 s down to 0.47 to 0.53 s, with the chunks thrown away. Doubling the chunks in flight then gave 0.33 to 0.44 s. In row order, neither more chunks nor larger ones had helped much, and those were the first guesses.
- **Next:** the leader still takes a request for each megabyte, and a quorum's confirmation for each small read. A piece is copied two or three times at each end, which is the largest item in a move's profile.
  A new copy's pages are touched by its task's one thread.

## A second pass

| Cause | Change | GB/s before | After |
|---|---|---|---|
| A move waited for the leader's next review, which was most of its fixed 0.15 s | It is reviewed at once. Measured together with the next two | 0.29 for 80 MB | 0.90, 1.05 |
| The new copy's task spent 0.46 s a gigabyte getting pages | Another thread gets them first, as it does for loads | About 0.85 for 800 MB | 1.18 |
| A side link's thread takes 1.4 core-seconds a gigabyte | Four links, for two | | |
| The earliest parcel took the whole window, so one link worked at a time | Beyond 4 MiB in flight, the next parcel goes | 0.72, 0.74 for feeds of 16 MB | 1.81 |
| `session.export` wrote through the page cache on one thread | Direct writes on eight | 1.0 for 160 MB | 0.92 |
| The same | From buffers on huge pages | 0.92 | 1.39 |

These are single medians of three from 8 cores of a box whose load was over 100. Chunks of 2, 4 or 8 MB gained no more than the runs differ. A gigabyte read still costs 3.5 to 4 core-seconds, of which copies are the largest part.

## A third pass

These are from six cores of a Zen 5 that ran nothing else. Its other cores had a load of 20 to 160 and shared the disk, and the same move drifted from 125 to 218 ms within two minutes.
So moves were timed on several clusters that were all up, one move on each in turn. The rest are three alternate runs of `stepwise bench bulk --shard-mb 40`, unless the row says otherwise.

| Change | Before | After | Verdict |
|---|---|---|---|
| A large fetch becomes its NumPy array without a copy (GB/s, fetches of 1.6 MB) | 0.89, 0.89, 0.80 | 1.12, 1.45, 1.40 | Kept |
| A small read waits for the log only as far as its own rows, and not for later steps (reads a second, of 2,000 asked for) | 1,843, 1,848, 1,882 | 1,952, 1,990, 1,968 | Kept |
| A stream's pieces are 512 KiB, for 1 MiB (ms for 400 MB, two medians of nine) | 209, 181 | 194, 159 | Kept. The middle halves of the runs did not overlap. It does nothing at 40 MB |
| Pieces of 256 KiB | 209 | 195 | No better, and slower at 40 MB |
| A window of 24 MiB, for 8 | 209 | 192 | It takes more memory, and one of 16 MiB added nothing to the smaller pieces |
| Four threads get a new copy's pages, for one | 209 | 215 | No gain |
| A buffer of 128 KiB under TLS | 217, 180 | 209, 181 | No gain, nor for feeds. The commit is "Read ahead of TLS while a long message arrives" |
| Small reads begin in rounds, to share wake-ups (reads a second, and the share that steps kept, in one run each) | 2,008 and 71% | 1,727 and 75% | It loses reads. The commit is "Try beginning small reads in rounds" |

**A wrong guess.** rustls reads its socket 4 KiB at a time, which looked like the largest cost. In a move's profile, copies take a third of the busy time, the cipher 8% and the checksum 3%.

**Small reads still cost steps a quarter of their rate on six cores,** with or without the change. The job alone takes four of them. At about 2,000 reads a second, the leader's thread takes 0.2 of a core more, the agents' links to it 0.16, and the readers' client threads 0.24,
before their interpreter is counted. Each read wakes three threads on every parameter machine, and the masters for a confirmation. Five percent of six cores is 150 µs a read, which needs reads that do not pass through the leader. With cores to spare it has not been measured.

**Moves and second copies of 40 MB get only about a third of the loopback.** The first between two machines also pays for handshakes and for the first touches of buffers, and each ends with two epochs.
At 400 MB a move got 61% and 63%, and a second copy 60% and 23%. Touching 400 MB of fresh memory ran at anything from 0.5 to 33 GB/s on this virtual machine, which is the likely cause of the slow runs.
A move of 400 MB during training got 38% and 39%. It ends before its throttle's first rest, and steps had half their rate meanwhile.

## A fourth pass

These are runs of `stepwise bench bulk` on 32 quiet cores, from one build whose settings could be switched, with the old and the new in turn. Most had spells of 1 s. Each figure is a run's median of three.

| Change | Before | After | Verdict |
|---|---|---|---|
| Idle links to depots make way for a busy depot's (GB/s, fetches of 1.6 MB) | 1.12, 1.25, 0.85 | 1.32, 1.37, 1.40 | Kept |
| The same, feeds | 0.99, 1.29, 0.94 | 1.28, 1.34, 1.44 | |
| The same, fetches and feeds of 16 MB, in one run each | 0.99 and 1.69 | 2.64 and 2.91 | |
| Small reads begin together every 3 ms (the share that steps kept) | 0.846, 0.843, 0.869 | 0.889, 0.896, 0.860 | Removed: it gains less than its runs differ, and adds 2 ms to a read. The commit is "Begin small reads in rounds beside quick steps" |
| Every 4, 5, 5 and 6 ms | | 0.877, 0.890, 0.870, 0.874 | No better |
| Four threads get a new copy's pages (GB/s, moves of 80 MB) | 0.96, 1.15, 1.04 | 0.94, 0.94 | No gain with cores to spare either |
| A stream's window goes from 4 to 16 MiB | The same | 0.86, and 0.81 with those threads | Worse |
| A stream rests once steps are 5 ms past their fifth, for 100 to 200 ms (the share that steps kept) | 0.69, 0.81, 0.78 | 0.74, 1.01, 0.87 | Kept, since it is what the guide says |
| What those moves of 80 MB then got (GB/s) | 0.63, 0.13, 0.66 | 0.37, 0.21, 0.10 | The price. A move of 800 MB went from 1.98 to 1.47, with 0.84 and 0.83 kept |

**Why fetches were slow.** Three of the five missed shares were all about 1.2 GB/s, which is one thread's worth of TLS. A session opened no second link to any depot once it had eight, and the reads before had left that many idle.

**A wrong guess.** We put the cost of small reads down to their wake-ups. But rounds of twelve reads cost steps nearly as much as single ones, so it lies in work done for each read.
On three cores, a read took 120 to 190 µs of the leader's thread, 40 to 130 of the agents' loops and 40 to 80 of the tasks'. Which of those the steps wait for is not known.

**Brief moves during training** took a second at least once in most runs, under either throttle. They come back to back, and the throttle charged one move's hand-over to the next move's stream.
It now ignores a pause between epochs. That change has a test, but came after these runs and has not been timed, so it is not shown to be the cause.

**Brief moves and copies** still miss half of the loopback. A move of 1 MB takes 20 to 40 ms, for two records in the log and two roll calls, and half of the loopback leaves 30 to 60 ms in all.
