# Hundreds of machines

**The questions for 250 machines.** One box cannot hold 4,000 tasks on links of their own, and with hundreds of hosts some are always stalled.

1. With this round's design, what does a step of eight times the towers wait for, and how far is it from `3369f216` and from the bare frames?
2. Do backups gain there, and with which owners and levels?
3. Once the default has been changed for that: does it meet its targets, with saves and faults, and equal its replay?

## Counting first

`scripts/plan-figures` gave these for 3,200 towers on 200 + 50 machines of 2 cores, at `be6739f7`. "Busiest" is one way, and the forecast is for mildly late hosts.

| Design | Hops on the chain | Frames | At the busiest: frames, MB | Frames at a holder | Compute machines uncovered | Links | Forecast, ms |
|---|--:|--:|---|--:|--:|--:|--:|
| Striped with relays, the default then | 4, through the holders | 5,487 | 40, 1.9 | 40 | 200 | 2,307 | 71 |
| The same with backups | 4 | 5,487 | 40, 1.9 | 40 | 0 | 5,424 | 57 |
| Nested: all relay, 48 own | 4 | 13,288 | 108, 3.4 | 70 | 48 | 8,310 | 43 |
| Flat: the steadiest 50, and 32 owners with no towers | 2 | 11,492 | 132, 3.1 | 132 | 32 | 5,770 | 51 |
| The prototype's `d-zones`, as it measured itself | 3 | about 10,000 | 76, 6.1 | | 80 | | |

The default had the fewest frames, but every step went through all 50 holders, which nothing can cover or leave. Owners of rows were offered only to a later search.

## The first sitting

Single runs of 11 to 17 s with no saves, one after another, on hosts that had 40 to 47% of their time stolen. Figures are the median gap between commits, and two are two runs.

| | ms a step | Forecast | Work repeated |
|---|--:|--:|--:|
| **All tasks:** `3369f216` | about 195 | | |
| Striped | 177 | 107 | |
| Striped with backups | 179 | 82 | 54% |
| **Nested with backups** | **127, 101** | 71 | 89, 79% |
| Nested, with 12 relays among each 32 machines | 119 | | 73% |
| The same, and far rows go by those relays too | 151, 164 | | 80, 65% |
| Flat, with 48 owners that far rows go by | 269 | | 47% |
| The prototype: no backups; `d-zones` | 225; 86 | | 13% |
| **Fewer machines:** striped on 100, the default then | 142 | 98 | 81% |
| Nested on 100, owners apart | 127 | 74 | 100% |
| The same with relays apart too, that far rows go by | 136 | | 71% |
| Flat on 100, with 48 owners apart that far rows go by | 97, 88 | 99 | 28% |
| **Flat on 50, with 32 owners apart** | **85, 68** | 74 | 40, 22% |
| The prototype: `b100`; `b50` | 76; 75 | | |

- **Take the holders off the chain, and then take the fewest hops.** Flat plans took what was forecast. Those with four hops took 1.4 to 2.2 times that, which agrees with the margin of 0.65 that nesting already had to win by.
- **Backups gained nothing while the holders were on the chain,** and in trees they repeated most of the work. A late leaf makes all its relays look late, and every receiver wakes backups by itself. That is [the worker's side](laggards.md).
- In the flat plan, holders were three quarters of the machines named for the slowest steps. **The same 11 of the 50 were named again and again for seven minutes.** Launches came a second early and far rows three steps, but the worst holder was 200 ms behind the others.

**A wrong guess: copying the prototype's `via`.** Its winners send far rows through the same machines as near ones, so that a leaf has one set of peers, and a sibling can stand in for it with no new link. We expected that to win, and
all four such shapes lost to their neighbours. They double the bytes on just the machines that the chain waits for, and with most work repeated those carried 22 MB a step, both ways. They might do better with thriftier backups.
They are in `cd75ac02`. The prototype's third hop, in which every zone repeats the update, was not built.

## What changed

| Change | By itself |
|---|---|
| A vast step whose rows can have owners gets them at once, flat up to 64 machines and nested beyond. Other forms are drafted only if that lacks memory | The sitting's 177 to 101 or 127, and 142 to 68 or 85 |
| Above 64 machines, groups are twice as large and only their steadier half relays | Forecast 4% slower when calm, and the same in the one run that was like it. It halves the posts that need spares: 11,392 links against 13,221 |
| Hosts and spares are siblings: among those that share at least half as many peers with the part as any does | Before there were spares, backups added 32% to a nested plan's links, where they had added 62% |
| A repair keeps backups, spares, relays and owners, which the precedent now lists. A recast counts relays and owners as half as late | Losing 5% while every lateness changes makes 9 to 11% new links on 200, 400 and 800 machines. Until each relay also kept its stripes, a fifth of the owners moved on 800. A striped plan of 400 had made 59% |
| A third of many holders may be given no new shards, where it was an eighth | Not timed. On 22 holders in place of 44 the forecast is 3% slower |
| Above 64 holders, their loans to an owner are merged within groups. Rows can then have owners with 256 holders, where it was 128 | On 1,000 machines the busiest has 188 frames in place of 338 |

## The second sitting

`8104ba09`, with the new defaults, took turns with `3369f216`, on hosts that had 20 to 27% stolen. Runs lasted about 20 s and had no saves. Figures are the mean ms a step from 5 to 20 s, and then over the whole run.

| | `3369f216` | New | The prototype, once in that sitting |
|---|---|---|---|
| All tasks | 125, 135, 129 (144, 165, 139) | **68, 92, 93** (88, 111, 112) | `d-zones` 58 |
| The same with no backups | | 135 (168) | |
| The planner's choice | 61, 93 (75, 105) | **58, 60** (71, 77) | `b100` 44, `b50` 61 |

- **On all tasks that is 1.8, 1.5 and 1.4 times `3369f216`, where the target is 1.7: missed.** The gain is the backups', since the nested tree without them is no quicker than the old striped one. They still repeat 40 to 49% of the work, and the prototype 6%.
- **The planner's choice takes 1.31 and 1.34 times the best bare frames, where the target is 1.3: just missed.** It equals the prototype's own flat design on 50. `b100` has 100 machines and three hops, which we cannot express.
- The first step comes after 4.5 to 7 s, and came after 2.6 to 5.5. The leader takes 0.55 to 0.68 cores, and took 0.34 to 0.54.
- In a run of 43 s with a save, ten compute machines were lost at once. No step was lost, but it ended an epoch and paused for 1.1 s. Steps then took about 140 ms, where they had taken 85. The save was under way on both sides of the loss, and we do not know why they stayed slower.

| ms after the last tower of the step before, in 11 traced steps on all tasks | Half | 90% | Last |
|---|--:|--:|--:|
| The launch has come | -1,335 | -1,330 | -1,203 |
| Far rows are sent | -309 | -256 | -103 |
| Far rows have come | -78 | -49 | 106 |
| Gradients of the step before are sent | -71 | -54 | -14 |
| Owners have updated | -27 | 0 | 14 |
| Their values have come | 28 | 52 | 108 |
| Towers begin | 33 | 43 | 81 |
| Towers end | 49 | 66 | **122** |

**The tail is still half of a step.** Up to the 90%, machines with towers were 7% computing, 9% sending, 0% on disk and 84% waiting, of which 65 points were for transfers between others. One stalled holder was the last to send
its rows in all 11 steps, by 206 ms, so far rows came only about one step early. On all tasks no holder is left out. The limit is about 25 ms: four hops of 0.8, and the busiest machine's 4 MB and 116 frames each way, at 400 MB and 17,000 frames a second, with
sending and receiving at once, and about 3 ms of towers.

## More machines must not cost more

A scan of the forecast over clusters of growing size found two steps up, for the same 3,200 towers.

| Compute machines offered | 25 | 50 | 64 | 100 | 128 | 150 | 200 | 400 | 800 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before, ms | 71 | 56 | **70** | 53 | 51 | **65** | 62 | 57 | 55 |

- From 64, packing left out "at least a third", and so went to 25 machines and never tried 50.
- From 129, the *offer* counted as vast, and every narrower plan was made striped.
- Owners with machines of their own were a quarter of the offer, so on a large cluster that design was never taken.

Now **nothing that a search tries depends on the offer, except that it must fit.** Widths are all the powers of two whose work and stalls are within 1.5 times the best. What is vast goes by the step's size, and owners apart are half as many
as the machines with replicas. They may be forecast 5% slower, where it was 15. `tests/plans/wide.rs` holds the rule for 400 and 3,200 towers on 13 to 1,000 machines. Its worst step up is 7%, where owners first get machines of their own.
That is the forecast. Nobody has timed such a scan.

## Why the forecast is too high on calm hosts

On 60 calm machines it was 25 ms for a plan that took 14, and 41 for one that took 20. In the second, the busiest link alone was forecast at 29 ms. Working back from that, the leader believed in links of about 170 MB/s, where a machine can send 400.

| ms a step | 25 machines, owners apart | 50, with 12 owners | 18 | 25 |
|---|--:|--:|--:|--:|
| Measured: median gap; mean | 14; 17 | 20; 26 | 21; 25 | 22; 28 |
| Forecast on those machines | 26 | 41 | 35 | 35 |
| The same plans at 170 MB/s | 23 | 35 | 29 | 24 |
| At 400 MB/s | 16 | 21 | 20 | 18 |

So the model is sound, and **the echo that measures a link is what errs.** It times one flow of 512 KiB, with both ends' processor time in series, and a machine sends to many at once. **That is not mended.** Taking the ends' time out would give
only about 220 MB/s. A factor would be wrong on a link of 1 Gbit/s, where the echo already reads too high. The measure that it needs is a burst to several peers at once.
On the busy hosts of the first sitting the error happened to make up for a lateness that is too low.

## A thousand machines

Counted for 4,000 towers on 800 + 200 machines, with backups and spares:

| | Machines | Frames | At the busiest: frames, MB | Links; at the busiest | Plan | Core-seconds to plan | Forecast |
|---|--:|--:|---|---|--:|--:|--:|
| All tasks, nested | 1,000 | 69,437 | 211, 6.0 | 45,431; 213 | 47 MB | 7, and 1.1 GB | 61 ms |
| The same without backups | 1,000 | 63,114 | 188, 6.0 | 25,565; 159 | 19 MB | about half | 100 ms |
| The planner's choice, flat on 63 | 257 | 20,738 | 169, 3.9 | 23,332; 256 | 10 MB | about half | 53 ms |

No function has over a tenth of the planning. With five towers each, machines hold ragged subtrees and send over two dense gradients each. Four or eight tasks a machine would halve those bytes.

**One box could not rehearse that.** On six shared cores, 1,000 machines starved until the leader lost its term, before the first step. With `--placer nested --cover backups`, 250 machines lost 5% and then their leader, and no step.
That run took seconds a step and its save timed out, and it was before the worker's fixes for waking too many. With those, 100 machines did the same, repeated 29% of the work, and equal their replay.
So the leader's load at 1,000 is an estimate: a recast's 7 core-seconds every 25 s or so, beside what it took before.

## Memory across two plans

Each plan counted on all of its tasks' memory, so while one handed over to the next they could take twice that. A step now holds a share, which is one over its own plan's steps in flight, and the shares of one compiled step must not exceed one.

## Not done

- A recast writes out all its programs before anyone asks whether it is better, and most are dropped. By the table above, that may be half of its time.
- A backup's host is chosen without regard to zones, and siblings are likely to share one.
- On all tasks, the stalled holders that a free plan would leave out decide how early far rows come.
- Far rows of a nested plan are relayed by every machine, the least steady included.

## The replay

The real run on 250 machines that lost ten of them equals its serial replay: 368 steps, with 0.08% of the large variables' rows compared. Its leader was not killed.
