# One exchange: a tree of parts

## The problem

Pairs, backups, spare owners, shares by speed and overlap all change who does which share of an exchange. At `3369f216` each would have had to be built several times. Rows had a recursive builder with relays, owners
had a butterfly network, sums with no owners had a tree of their own, and tasks that route, tasks that sum and tasks that make gradients had three more. There were three rules for which machine hosts what, and two ways to cut a tensor into stripes.

## Measuring first

`scripts/plan-figures` plans the benchmarks' own steps, as a client sends them, for clusters that need not exist: 22 cases, and six placers for most. It prints transfers, frames, bytes, the busiest machine's share of both, instructions,
planning time and the forecast. We ran it before each change below and after.

**It corrected the question at once.** The "6,900 frames" of the main job on all its tasks are 6,946 transfers, of which 3,202 ride with others. The frames were 3,744, against about 3,000 for the best prototypes.

## The design

A *stripe* is one holder's shards, one owner's rows, or a range of a dense tensor's rows. A *part* is where one aligned subtree of replicas meets for a run of stripes. Leaves have a few replicas and every stripe, and ends have every replica and
one stripe. A `Shape` is a list of levels and the ends, and `lower/exchange/mod.rs` has the table of forms. There is one function that grows a tree, one that appoints hosts, and one walk each way.

| Choice | The other option | Why |
|---|---|---|
| Stripes are counted, and a dense tensor is cut as by `array_split` at every level | Bounds in rows, for each variable | A run of such parts is itself divided in that way. So any two trees cut the same rows, and neither needs to know how many there are |
| A small variable walks a copy of the tree with only its stripes (`Tree::within`) | Walks that skip empty parts | The old code tested for emptiness in every walk. The way to one owner that the loss takes, and a sum that is too small to stripe, are now the same call |
| Deputies are a tree whose one leaf is the site | Code of their own | Dealing stripes out and gathering sums back are then the two walks |
| A task's share of a stitch is decided when the stitch is made | A pass over the finished net | The exchange knows who wants each lane. Rows that only an agent reads may now go by a task, which no benchmark does |
| One rule for hosts: a fixed position, unless a steadier member is to spare | The steadiest, as owners had it | [Links must stay put](relays-that-stay-put.md). Machines within twice the steadiest count as equal, or noise would move them |

The relays' rule that a machine belongs to the group of its longest run went with hardly a change in the figures, since loads are now counted over a whole level.

## What the rewrite changed by itself

On one host every chosen plan has the same frames, messages and forecast. These are the largest changes elsewhere:

| Plan | Before | After | Why |
|---|---|---|---|
| `dlrm` at 1 Gbit/s, direct: busiest link, forecast, frames | 240 MB, 2.48 s, 7,693 | 169 MB, 2.11 s, 9,097 | The stripes' relays are spread over their group. In a short group they had piled up |
| Nested on 200 machines, and on 640: frames | 9,670 and 38,613 | 7,778 and 30,878 | Groups of 8 and not 16; two levels and not three. The forecast for 640 is 5% worse |
| `heavy` on 250, direct: busiest link | 6.2 MB | 5.4 MB | As for `dlrm` |
| Delay of 2 on 60, flat: forecast | 13.9 ms | 15.4 ms | The same frames and bytes, with other owners. No search takes this plan |

The causes in the last column are read from the code, and were not isolated. **A wrong guess** was that one formula could size the groups of relays and of nested owners. It gave 50 machines groups of 4, and 9% more frames than groups of 8.
Owners' machines are at both ends, so their levels should divide alike, and they have their own radix.

Steps a minute on one quiet box of 32 cores, in turns, in runs of 8 s with no saves. "After" has the search below too.

| | `larkspur` | `heavy` | `gangs` | `solo` | `dlrm` |
|---|---|---|---|---|---|
| Before | 3,135, 4,325, 4,335 | 1,732, 1,718, 1,718 | 12,559, 11,531, 11,918 | 8,464, 7,634, 7,957 | 104, 101, 107 |
| After | 4,563, 4,464, 4,433 | 1,779, 1,764, 1,757 | 11,830, 12,558, 12,404 | 8,261, 8,144, 8,485 | 104, 112, 108 |

**The planner got hardly any smaller.** Without their tests, ten files of about 1,880 lines became ten of about 1,770. Most of what was there is not network: it is the rules that say
when tasks should help, the sizes that are expected, and the instructions of each part. Those were each written once already, and each has a benchmark behind it.

## Searching the settings

Forecasts in ms for the main job on 50 + 10 calm machines, with the frames of each, before rows were read 8 steps ahead:

| Owners | 8 | 12 | 16 | 20 | 28, as before | 50 |
|---|---|---|---|---|---|---|
| Flat | 27.7 (1,784) | 24.3 (2,176) | 22.4 (2,568) | **21.0 (2,960)** | 20.4 (3,744) | 20.7 (5,900) |
| Flat, with relays to the holders | | | 24.3 (2,342) | | 23.3 (3,586) | |
| Nested | | | 18.6 (1,676) | | | 16.5 (2,252) |

The optimum is flat, so the forecast alone would never leave the old formula. The search now also charges for each frame, and goes by factors of √2 for up to two steps each way (`Choices::thinning`). The main job then has 20 owners, and `heavy` 25 where it had 50. On real machines, 14 owners among 25 took 25.5 ms
and 22 took 25.6. So **fewer owners cost nothing there, and have shown no gain either.**

| Tried, and not kept | Why |
|---|---|
| The time, times the frames to the power 0.2 | It halved the owners of `dlrm`, for 8% more time. Frames do not matter in a step of 1.4 s |
| The fewest frames among forecasts within a tenth of the best | It gave `heavy` 35 owners, which may be better: with 25 its forecast is 35.9 ms against 29.5, and its busiest link has 4.6 MB against 3.1. But forecasts are too noisy for it, as below |
| That, and no forecast under the chain's time | The main job went back to 28 owners, and `heavy` to 25. Both are in the history just before "Keep the charge for frames" |
| Relays as one more setting to search | `--keyed 2` took them, for a tenth less by the forecast. But its rows are on the chain, and [relays on the chain](what-real-machines-wait-for.md) were forecast at 52 ms and took 74 |
| One charge for each hop, in place of the margins between forms | No charge fits the three sittings that we have. Nested was forecast a fifth quicker than flat and was a quarter slower, while direct, with more hops than either, took what is forecast for it |

**The search found a fault in the forecast.** One plan with owners of rows was forecast at 16.9 ms a step with a chain of 21.9, and its neighbour at 25.1 with a chain of 22.9. We infer that the few simulated commits had come in a burst. **That is not mended.**
The charge for frames is large enough to outweigh it, so the number of owners owes more to that charge than to the forecast. `heavy` needs a run on real machines with 25 and 50.

Levels are still chosen by the margins between forms. A later search must promise 12% to replace a plan, which is why the first one looks for the number of owners.

On 200 + 50 machines no table could have owners, since the limit was 48 holders. It is now 128. On the steadier half, nested owners with relays are forecast at 60 ms against the striped exchange's 67, with 7,415 frames against 2,701.
That is the shape of the best prototype there. It is offered only to a later search, and has never run on real machines.

## `dlrm`

Its documented command picked the flat exchange by hand. We expected to find that the forecast was unfair to that. **It was right:** it gave 3.0 s, and 2.9 had been measured. A task's memory holds five steps, and owners of rows need four
just to look ahead. So its small tables, with a few percent of the bytes, left one step running at a time. What was missing was a setting: owners for the weights alone (`Choices::leaves_rows`). Rows now have owners at first only if they are an eighth of what owners would take.

| Forecast, s a step | Direct | Flat, as by hand | Flat, weights alone | Nested, weights alone |
|---|---|---|---|---|
| float32 | **2.11** | 3.01 | 2.28 | 2.17 |
| bfloat16 | 1.50 | 1.99 | **1.42** | 1.47 |

The bold ones are chosen, and **neither has run on real links,** so the documented command still names the flat one. They differ little, because the chain runs through the large tables in every form. In a real trace the weights had come after 1.3 s, and the bags' sums after 1.9.

## What to build on it

- **Two machines for a part:** see [twins](twins.md), which also has the design for backups and spare owners.
- **Shares by speed** need nothing new to be correct, since a machine may have several leaves. But each leaf sends a whole dense gradient. To divide a subtree between two machines, add a level whose groups are such pairs, hosted by the
  quicker. `Level::InsideMachines` is the pattern: it passes over a group that it would not help.
- **Overlap** belongs in a pass of its own between `lower` and `partition::bundle`, since the tree says who talks to whom and nothing of when. Today "when" is spread over `Dispatch`, `Net::large_nodes`, `send_tables_apart` and
  `urgency::pass_on_at_once`. The pass should give each move a deadline, from the time at which its reader needs it, bundle only moves with like deadlines, and cut large ones into slices. A slice of a dense tensor is just a finer stripe with the same end.
  `dlrm`'s flat plan has 52,000 frames because each layer's stripes travel alone, which deadlines would bundle.
