# Has `irregular` become slower?

**Problem.** One pair of runs had `irregular` at 0.9 times `1ba85748`, against a target of 1.5. **We did not find a cause, and changed nothing.**

**Method.** Runs of 2.5 to 8 s on 8 cores of a Zen 4 whose other cores were busy. Runs of one build differed by a fifth, and sometimes by more.

| Steps a minute, in turns | `1ba85748` | Now | Ratio |
|---|---|---|---|
| `layered`, the default | 2,908, 2,077, 2,487, 2,411 | 2,592, 2,515, 2,222, 2,622 | 0.89, 1.21, 0.89, 1.09 |
| Its seeds 2, 3 and 4 | 2,454, 2,242, 2,516 | 2,147, 2,136, 2,460 | 0.88, 0.95, 0.98 |
| `layered`, placed by hand | 1,906, 2,366, 1,561 | 2,206, 2,285, 2,289 | 1.16, 0.97, 1.47 |
| `branching` | 3,617 | 3,259 | 0.90 |
| `encoder-decoder` | 787 | 983 | 1.25 |
| `random` | 5,099 | 5,894 | 1.16 |

With one placement for both, the workers do not seem slower than they were. If a loss is real, look next at the plan, and on more cores than its 8 to 11 tasks.

## Packing was our wrong guess

Packed products are 48% of the job's samples. With 64 rows, each weight is used little, and packing reads it cold with no arithmetic to hide that. So we left each kind of product unpacked, if its batch was at most 128.
Four clusters ran at once on the same cores, placed by hand, twice.

| Tasks' core-ms a step | AVX2 | AVX-512 |
|---|---|---|
| All packed, as it is | 150, 142 | 133, 123 |
| `x·W` not packed | 151, 146 | 131, 119 |
| Nor `dy·Wᵀ` | 154, 150 | 130, 118 |
| Nor `xᵀ·dy` | 162, 153 | 141, 124 |

That gains at most 3% with AVX-512, and loses with AVX2. It was three lines in `is_worth_packing`, and was not committed. Products and transposes are 54% of all samples in both releases.

## `heavy`

Three runs of 6 s, start included, made 460, 493 and 458 steps a minute, against 441, 464 and 423 at `1ba85748`. A step took 654 to 676 core-ms, of which agents took three fifths.

## A second look, at the plan

On 32 cores of a Zen 3 the job made 3,248 steps a minute against 4,118. **We did not find that cause either.** We had 10 cores of a Zen 5, whose other cores were busy, and kept both builds to AVX2.
`1ba85748` ignores `STEPWISE_ISA`, so it needs a patch for that: without one it seemed 1.3 to 1.7 times as fast.

| ms a step, seeds 1 to 3, in turns | `1ba85748` | Now |
|---|---|---|
| 14 columns, as the benchmark has | 18.3, 19.0, 21.6 | 20.0, 23.8, 24.6 |
| The same, by hand | 18.6, 19.3, 21.5 | 18.2, 23.2, 24.0 |
| Seed 2 by hand, twice more | 25.8, 24.5 | 25.7, 24.5 |
| 5 columns, so that cores are to spare | 12.9, 12.1, 15.6 | 14.0, 10.9, 15.8 |
| The same, by hand | 15.2, 13.7, 15.9 | 12.5, 12.7, 15.9 |

Where there is a loss, the hand placement mostly has it too. In the third row our tasks took 15% less processor time, and the cores were idle for 30% of the time against 21%.

We then gave each variant a cluster of its own, and ran those in turns of 0.3 s. This is the mean of 8 seeds with 7 columns, planned for 16 cores, and with no task confined to a core as it sleeps.
Like variants differed by 2%.

| Variant | ms a step |
|---|---|
| As it is | 15.1 |
| By hand | 15.3 |
| A message costs 20 µs, as at `1ba85748` | 14.9 |
| Transfers weigh 0.3 on the path, and not 0.08 | 15.4 |
| Transfers and processes weigh nothing | 16.0 |
| Operations are estimated at half their time | 17.5 |
| Three times the search | 15.3 |
| No cohorts | 15.1 |

So the constants that changed are not the cause here, and the search has no more to give. **The bound is the chain of 20 products,** each on one core. By the estimates it is 9 to 12 ms of a forecast of 16 to 19 for 32 cores.
Only a product that runs on several cores can shorten that much.

**Splitting products failed.** The gradient of a concatenation is one product and two slices, and the chain needs only one of those. Two products give the same bits, spare the slices' copies, and let the urgent one go first.
That took 15.2 ms against 14.4 with 7 columns, and 23.8 against 23.0 with 14. We suppose that the other half then delays the next layer as much. It is in the commit "Try making each slice of a product a product of its own".

**Waking on a core of one's own costs 8 to 10% here** (27.7 ms against 25.6, and 16.8 against 15.3, by hand). Machines that share a host all put their first task on its first core. That happens only if the host has at most twice
as many cores as a machine has tasks, so not on 32, and `1ba85748` does the same. It was not changed.

## Other jobs, and the time to plan

One pair each, of 2.5 s on those 10 cores. The first two had 24 parameter and 128 compute tasks.

| ms a step | `1ba85748` | Now | What bounds it |
|---|---|---|---|
| `null` | 4.4 | 2.5 | Wake-ups along the chain. Tasks take 4.5 of its 14.5 core-ms, and agents, masters and the client the rest |
| `gangs` | 3.9 | 4.0 | Each gang's step waits for the update of the one before, so under half of the cores work |
| `solo`, with as many tasks as each release chooses | 16.3 | 8.9 | The cores: 71 core-ms |

Neither `--placer direct` nor `striped` was quicker for the first two. In one pair of `stepwise bench planning`, the four families took 0.86 to 1.14 s against 0.75 to 1.05, and 112,000 operations 6.5 s against 8.1.
