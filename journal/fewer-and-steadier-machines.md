# Even relays, and fewer and steadier machines

**Problem.** Ten times the main job on 300 machines spent 78 of a step's 92 ms in transit. [Real machines](the-new-path-on-real-machines.md) showed that the cause is
stalls of their hosts, which are uneven and last for minutes.

Each design was first run in a model that plays the planner's own jobs on hosts of 2 cores that freeze at random. Its figures are one or two seeds of 60 steps, which differ by up
to a fifth. With hosts that all stall 3.5% of the time, it gives the old plan the 74 ms that had been measured.

## The shape of the exchange

| 50 + 250 machines | Hops | Transfers | MB at the busiest, one way | ms a step |
|---|---|---|---|---|
| As it was: 7 of each 16 machines relay, and dense weights have trees | 8 | 10,039 | 3.7 | 74 |
| All 8 of each 8 relay | 8 | 11,773 | 2.5 | 70 |
| **And dense stripes share those frames** | 4 | 10,367 | 2.5 | 64 |
| The same in groups of 4 | 4 | 12,036 | 2.7 | 61 |

Groups of 4 would double the frames at the holders, which are the busiest once steps overlap. With no relays a holder has 1,100 transfers a step.

**We had expected hops to matter most, and they hardly do.** With twice the stalls, every shape took 97 to 115 ms. Among 300 machines one is always in a long stall, whatever it has to do.

| Not kept | Why |
|---|---|
| A live twin for each of 125 compute machines, the first answer taken | 60 ms against 71 with relays, and 66 against 60 without. The same machines make 64 with no twins |
| Only the steadier half of each group relays | 77 and 82 ms against 80 and 85, and a fifth more bytes at the busiest |
| Groups of 16 when steps overlap | A holder has 7% less work, but a short last group has 40% more bytes |
| A short last group shares the relays of the one before | The forecast moved by 1%, either way |
| 32 steps in flight | No gain with a delay of 2, in the model or on real machines |
| Frames on the chain go first | No gain |

## Fewer and steadier machines

Agents report the share of the time that their cores wanted and the host stole. It fades with use and not with time, so a machine that has been left idle keeps its name.
The first reading covers the time since the boot, and was good enough: on real machines a second search promised 1% more, and changed nothing.

With uneven stalls in the model, in ms a step:

| | No delay | A delay of 2 | Real machines, one run each |
|---|---|---|---|
| All 50 + 250 | 80, 83 | 34, 43 | 143; 82 |
| The steadiest 125 compute machines | 50, 55 | 28, 30 | 86; 43 |
| And the worst 6 holders have no shards | 44, 50 | 28, 28 | |
| With the steadiest 63 | 56, 59 | | |
| 50 + 125 with nested owners of rows, and relays | 33, 34 | | |
| All 160 + 800 | | 35, 32 | |
| The planner's 88 + 250 of those | 24, 25 | 12, 13 | |

**So the model has the order right, and real steps took half as long again or more.** Owners of rows take the holders off the chain, but need five times the transfers, and packets are dear on
these machines. So the first plan is striped, and the nested one is offered only to a later search, whose plan is on trial.

The forecast adds `4 ms / cores × (Σ odds + odds²) ^ 0.6`, where the odds are a machine's stolen time over its running time. The power is from the model, and matches the two real
widths. The constant is a compromise between the runs on 2 and on 4 cores, and is under what the first showed: a quarter more, with holders counting for less, made the planner take 63 machines. A machine's
work now counts its link, at the 80 µs a frame and 2 ms a MB that the tunnels took, and is divided by the share that its host grants.

**Leaving holders out is a rule, and no forecast decides it.** Of the worst third in one sample, about two thirds were still there 100 s later, so its gain fades. Moving shards as stalls move would keep it, but a move
in training cost more than the stalls did.

## `heavy`

The direct exchange had seemed cheaper than the striped one. In turns on 8 cores, it took 667, 673 and 697 core-ms a step against 732, 688 and 679, which is a tie. Stripes double each
parameter agent's time, from 8.5 to 16 ms, so with cores to spare they may lose. We did not time that.
