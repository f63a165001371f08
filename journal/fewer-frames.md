# Fewer frames, and which exchange to take

## The problem

[With owners](owners.md), the main job on 60 machines made 74% of what a bare replay of its frames made, and two thirds of what code written by hand made.
The planner chose the flat form, with 10,453 transfers a step, and forecast 22 ms where 40 to 52 were measured. The hand-written code sends 1,000
frames a step, straight to the ten parameter machines and back, and used a third of the processor time.

## Counting first

We counted TCP segments with data, with 60 machines posing on one box in a network namespace of their own. A count includes launches, reports, the
counter, the loss, probes, and the second half of a frame that was too large for one segment.

| Segments a step | The design needs | Before | After |
|---|---|---|---|
| Direct | 1,812 | 2,197 | |
| Flat | 5,900 with 50 owners | 7,965 | 5,103, with fewer owners |
| Nested | 2,252 | 5,367 | 3,419 |

**In the nested form, ids hardly ever rode with other frames.** An agent held any transfer of a step that was six or more ahead, whatever its link. The
batch counter goes down a tree whose links carry nothing else, so it waited until its step was no longer ahead, and then none of the five hops of ids
and marks that follow from it could ride.

Now the planner says which transfers can wait, and until when (`partition/piggyback.rs`). A transfer waits only on a link that has some other frame in
every step. Its least lead comes from what needs it, with one step for each hop that is still to come: ids for a preview leave 6 steps ahead, marks 5,
and an owner's ids for the shards 2. Our first repair (`0c85d88`) let transfers wait only for frames on the chain. That lost the marks their ride, since
rows that are read early are not on it.

## Eight designs, on 30 machines

One client compiled them all, and they took turns in blocks of 32 steps for 42 s, on 25 compute and 5 parameter machines of 4 cores. So each parameter
machine moved as many bytes as at full size, in half as many frames. The standard error of each time is 6%. The yardsticks ran once each, just after.

| Design | ms a step | Forecast, with 150 µs a frame |
|---|---|---|
| **Flat, with 25 owners** | **13.6** | 18.3 |
| **Nested** | **14.4** | 16.8 |
| Flat, with 10 owners | 14.7 | 20.7 |
| Owners for dense variables alone: 14 of them, and 7 | 17.4, 17.9 | 20.0, 20.5 |
| Direct | 18.6 | 29.7 |
| The hand-written code's shape: dense owners on the parameter machines | 22.2 | 25.5 |
| All owners on the parameter machines | 27.7 | 27.1 |
| The hand-written code | 24.0 | |
| Bare frames: flat, nested, and the hand-written code's | 12.2, 13.2, 18.7 | |

**The wrong guess** was that the hand-written code is quick because it has few frames. Its time is that of 2.6 MB in and 2.6 MB out at each parameter
machine. It took 26 ms on 5 machines, 24 on 30 and 21 on 60, and the engine takes as long in its shape. We had expected owners for dense variables alone
to win, with a third of the flat form's frames and no marks, and built them in full (`0c85d88`, removed in `07a48e3`).

What we kept:

- **Each frame costs a link 80 µs** at both ends, between hosts. That is about half of what was used above, which made every forecast too slow. It is a
  constant, because probes cannot show it, and it is too high for machines with real network cards. With it alone, 50 compute machines got the nested form.
- **A flat exchange has as many owners as balance** the bytes at each owner against the frames at each machine, and at least eight. Ten owners
  in place of 25 were no slower beyond the error, and sent 40% fewer packets.

In the same way, with two or three blocks each: `heavy` took 24 to 25.5 ms with owners, 31.5 with dense ones alone and 37 direct. A fed batch took 14.3 to
16 ms with owners and 22.7 direct, which is as quick as a generated one. So feeds still go through one machine.

## On 60 machines

The build was `ce69455`, and its planner chose the nested form. The hosts took 12 to 18% of the time that our machines wanted, against a third in the
earlier sitting, so `eaaa410` was nearly twice as quick as it had been then. Only the ratios can be compared.

| Steps a minute, in turns | | Its mean over `eaaa410`'s |
|---|---|---|
| Nested, 35 s with a checkpoint | 2,450, 2,623, 2,149 | 1.34; the flat form had 1.55 in the earlier sitting |
| `eaaa410`, 20 s with none | 1,927, 1,511, 1,942 | |
| Bare frames, nested | 2,924, 2,332, 2,549 | 1.45; the flat ones had 2.11 |
| The hand-written code | 2,429, 2,625, 3,240 | 1.54; it had 2.32 |

The engine now makes 93% of its own frames where it made 74%, and 87% of the hand-written code where it made 67%. A step takes 1.2 to 1.4 s of processor
time over the cluster, tunnels included, and 4,000 to 4,500 packets. **So what is left is the frames themselves:** even bare, they are not 1.6 times `eaaa410`.
In the one step that we traced, 17 of the chain's 22 ms were four hops between machines.

**We had guessed wrongly again, that nested would win at this size.** At the end of the sitting the forms took turns in blocks of 40 steps, three blocks
each: 24.0 ms flat, 30.1 nested and 33.0 direct, each ± 5%. The first forecast has nested a fifth quicker than flat, since it charges every hop the usual
delay and not the slowest of its frames. So nested must now promise 35% over flat, and flat is offered for up to 64 machines. That margin is fitted to two
sizes. We had no machines left to repeat the long runs with it.

The first 16 steps still wait 0.4 to 0.9 s for the shards to be initialized. They are just over 1% of a run of 35 s, so they set its p99.

## Pruning

Each switch was drawn afresh every 0.7 s by the wall clock, in the run above and in three runs of 22 s on a quiet box that posed as 60 machines.

| Change in a step's time | 30 machines | One box | Outcome |
|---|---|---|---|
| No sending from several threads | -2.8 ± 3.1% | +4.4, +1.1, +0.4%, each ± 1.2 | Removed |
| Tasks not under `SCHED_BATCH` | -4.7 ± 3.2% | -0.8, -0.6, -0.7% | Removed |
| Bursts of a quarter of the window, and never a half | | +2.2, -1.0, +0.4% | Halves removed |
| No hold to keep a standby's task off the cores | [Not timed again](pruning.md) | | Removed |
| No riding, before the marks' was repaired | +3.2 ± 3.3% | | See below |
| A least TCP timeout of 32 ms in place of 8 | +1.0 ± 3.1% | | Not changed |
| BBR in place of CUBIC, by turns of 2.8 s | +1.3 ± 3.4% | | Not changed |
| The agent never sleeps | +7.7 ± 3.3% | | Not landed |

`b12079c` removes the four. Riding stays. Once it was repaired, a step of the nested form on the box took 17.8 ± 4.0%, 7.4 ± 1.8% and 7.2 ± 1.3% longer without
it, and it removes over a third of that form's segments. We have not shown its gain on real machines.

## One box

One box that poses as 60 machines has been slower than `eaaa410` since [our own TLS records and allocator went](pruning.md). We tried ordinary libraries
in their place, in three rounds of 8 s on a quiet machine. The first round met a busy host.

| | Steps a minute | Memory, GiB |
|---|---|---|
| `eaaa410` | 2,186, 3,482, 3,730 | 9.8 |
| mimalloc, as released | 2,491, 2,884, 3,040 | 11.2 |
| mimalloc on huge pages | 2,240, 3,076, 3,069 | 14.3 |
| jemalloc, and jemalloc on huge pages | 2,643, 3,026, 2,887; and 2,884, 3,020, 3,129 | 11.1; 11.3 |
| The system's allocator | 2,988, 2,996, 3,227 | 10.7 |

None closes the gap. The system's allocator was ahead in every round, but by less than the rounds differ, and the long runs that watch for growing
memory were made with mimalloc, so we changed nothing. Dense owners on the parameter machines gained 10%, 0% and 6% there, and lose between real
machines. rustls's unbuffered interface still copies every record out of its input, so we did not try it, and its AES already uses the vector instructions.

After the pruning, three pairs of 20 s with a checkpoint gave 1,859, 2,950 and 2,938 against `eaaa410`'s 2,211, 3,106 and 3,644. The target is still missed.

## Not tried

- **Ids of 32 bits.** They would save 6% of a parameter machine's bytes and 2% of a compute machine's, which is less than we can measure.
- **Far rows through the groups, with owners aligned to directories.** A parameter machine would have about 25 frames a step in place of 100. But a
  table whose ids are sorted by frequency would put all its near rows on a few owners.
