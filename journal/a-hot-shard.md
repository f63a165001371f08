# A hot shard

**Problem.** With 90% of `larkspur`'s ids in one shard it ran at 58% of its normal rate, against a target of 70%. The hot
machine sent 14 MB a step against 1.7, and one task gathered and updated some 57,000 rows. With the links as the limit it
was 30%.

## Three designs

**Relays.** Each of ten machines owns a slice of the hot ids, so duplicates from all the towers vanish there, and the hot
machine sends each row once. Nothing moves, and only the plan changes. But most of the hot rows are distinct, so that
only halves the bytes, and one task still does all the work. It was built as a trial (`7d050a9`).

**Dealing rows to shards in blocks.** No range of ids could then be hot. It was not built. It does nothing for ids that
do fall in one shard, and a shard would no longer be a range, on which parts, reads and exports all rest.

**Cutting the shard, and moving the offcuts.** This is the present design. It was expected to be the largest by far, and
turned out to need one new record in the log:

- Each epoch tells a task the *rows* of its shards, and not only their numbers. A version names one value of the whole
  variable, so a task may make those shards from any rows that it holds at that version. There is no order to cut that
  could be lost or repeated, and a large shard is cut without a copy.
- The offcuts are then ordinary shards, and [move as any does](streaming-a-shard.md). Each has one source, which is
  what kept [resharding](resharding-and-export.md) from using streams.
- Parts were already named by their rows. Now a shard finds its chain of increments by its rows too, so those that were
  not cut go on with theirs.
- Traces carry a sample of the ids that each shard was asked for. The cuts go at its quantiles, so a narrow hot range
  takes one round, and its cold surroundings do not move.

## Figures

Steps in 5 s once nothing more was changing, at full size on 32 idle cores, with no checkpoints. Each figure is the
mean of the last 10 s of a run of 15 s, and the variants took turns.

| Variant | Runs | Of normal | Busiest sender, MB a step |
|---|---|---|---|
| No hot shard | 287, 258, 295 | | 1.7 |
| Hot, and nothing done | 164, 142, 171 | 57% | 14.0 |
| Relays | 169, 158, 180 | 60% | 8.8 |
| **56 offcuts** | 276, 267, 292 | 99% | 3.0 to 3.4 |
| A third as many | 258, 276, 305 | 100% | 2.9 to 3.9 |

The bytes are averages over the whole run, with its hot start and the move. The longest pause was 0.33 s. The two sizes
of offcut cannot be told apart here. We kept the finer, since it divides more evenly among ten machines' links.

The same with the links as the limit: 200 towers and 35 machines on six cores, each machine in a network namespace and
held to 300 Mbit/s each way.

| Variant | Steps in 5 s, at the end of 50 s | Of normal |
|---|---|---|
| No hot shard | 44, 45, 43 | |
| Hot, and nothing done | 13 (one run) | 30% |
| Relays | 18 (one run) | 42% |
| Offcuts | 41, 43, 48 | about 100% |

There it took 20 to 25 s to see the heat, which is 49 to 64 steps, and 15 s to move 100 MB over the link that was the
trouble. The longest pause was 1.75 s.

## What went wrong

- **One step hid another's heat.** `stepwise chaos --hot` ran for 150 s with no cut. Its clients also run steps that are
  not hot, and each review of one of those cleared the suspicion. Sightings are now kept for each step, and the same
  run balanced four times.
- **Half a trace.** On links of 150 Mbit/s, the traced steps took longer than a trace's 10 s of patience, and the shard
  was cut in 5 where 32 were due. We took it that the half-run steps had understated the load. A review now waits for a
  minute. That speed was not tried again.
- **Standbys.** An offcut that moves leaves its standby behind, so with two copies one task would go on repeating every
  hot write. A later review sends each to where the rest of its new home's writes go.

`stepwise simulate --hot` adds a hot spot, which in most seeds wanders, to the other kinds. The first 30,000 seeds had
21,959 cuts among 159,263 faults, and no violation. Joins are far rarer there than cuts.

## The first seconds, and the plan afterwards

**Problem.** Runs of 12 s, start included, kept only 71 to 77% of the plain rate, against a target of 85%. The leader's log and `--explain` showed two causes.

- **The cut came at step 63.** A trace's steps are launched behind the 16 in flight, so each of the two traces took about 32. The second is there to rule out an odd batch, but one trace has three steps.
  Now one is enough if a task has ten times the others' load, and its bytes in each step are over half of those in any other.
- **The agents made the shards' sums again.** The planner charged each *shard* for borrowing the frames, and most tasks now had two. So it judged that [tasks should not sum](one-frame-each-way.md). But a task borrows them once.

These are runs of 400 steps at full size, with no saves, in turns on 8 cores of a shared Zen 5 with `STEPWISE_ISA=avx2`. That is half as many steps as 12 s has on 32 cores.

| | Before | After | No hot shard |
|---|---|---|---|
| Steps a minute | 1,269, 1,425, 1,363 | 1,404, 1,564, 1,484 | 1,592, 1,803, 1,632 |
| Of the plain run beside it | 80, 79, 84% | 88, 87, 91% | |
| The step of the cut, which only the first change moves | 63, 64, 63 | 31, 31, 31 | |
| Parameter agents' core-ms a step, which both move | 59, 58, 60 | 56, 51, 53 | 47, 43, 46 |

The two changes' rates were not timed apart. On 120 tasks for 12 s, the runs differed by more than any gain: 5,833, 6,342 and 6,547 before, 6,339, 6,589 and 6,048 after, and 6,528, 7,067 and 6,267 with no hot shard.

**What is left.** The offcuts are copied while the new plan is made. If the plan is ready first, 16 more steps run on the hot task, and the move takes 1.2 s where it would take 0.1. That happened in one run of
three. Holding steps back would mend it here, but would be a long pause for a large shard or a slow link, so we did not.

**Both changes were removed,** since they did not gain on 32 quiet cores of a Zen 3. They are `8177ce9e` and `bdf9e093`. These runs took 20 s with a save, in turns, and the later build has other changes too.

| | `a054268b` | `33bb0fa5`, with them |
|---|---|---|
| Steps a minute | 3,282, 3,768, 3,579 | 3,550, 3,147, 3,278 |
| Steps in the first 5 s | 62, 170, 101 | 82, 61, 93 |
| In the last 5 s | 374, 369, 375 | 374, 322, 335 |
| Core-ms a step | 324, 318, 315 | 327, 344, 346 |

Without them the job reaches the plain rate once the shard is cut, so the first seconds are the whole miss. The figure in the docs is from `33bb0fa5`. In runs of 12 s, `a054268b` had made 2,977, 3,399 and 3,391.

## A cut at the third step

**Problem.** The leader's log showed where the first seconds went: 63 steps at the hot pace before the cut, a plan, 16 more while the offcuts moved, and two more plans. The earlier try had removed only 32 of those steps.

- **A step's first three launches are traced for heat,** on the holders alone, if its session keeps that many in flight. They are no review, since they are too cold to time. The rule of `8177ce9e` judges that one trace.
  It now also wants the steps' rows to overlap, or a program that fills a table in order would have its first shard cut.
- **Steps wait up to 0.6 s for the offcuts to move.** That took 0.3 s on four cores, and one plan then does for both changes. The limit answers the objection above: a slow move goes on beside steps as before.

These are runs of 12 s with a save, in turns on 32 quiet cores of an AMD EPYC. The two changes were not timed apart, and these runs were not replayed.

| | `13ecc99e` | With both |
|---|---|---|
| Plain, steps a minute | 3,002 (its shards took 2.3 s to load), 3,615, 3,584 | 3,849, 3,793, 3,769 |
| Hot | 2,566, 2,854, 2,859 | 3,524, 3,581, 3,558 |
| Of the plain median | 80% | 94% |
| Hot steps in the first 5 s | 100, 108, 107 | 258, 258, 260 |
| Plans installed | 4 | 2 |
| Longest pause, s | 0.21, 0.19, 0.28 | 0.52, 0.48, 0.44 |

We know of no reason for the plain runs to differ. One pair at the default 65 s made 3,656 against 3,987, which is 92%.
