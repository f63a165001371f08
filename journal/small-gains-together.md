# Small gains together

**Problem.** The main job took 317 core-ms a step on a Zen 3, against a target of 170. On 8 cores of a Zen 5 we compared it with the special-purpose prototype, once each:

| Core-ms | Compute agents | Towers | Parameter agents | Shards | Of all that, Linux |
|---|---|---|---|---|---|
| Engine | 73 | 44 | 42 | 21 | 49 |
| Prototype | 52 | 22 | 33 | 16 | 33 |

So the prototype itself would probably need about 200 on a Zen 3. We found no pass worth over 2%, and took small gains.

**Method.** *Blocks* are clusters with shards of 5 MB that take turns on 32 quiet cores of a Zen 3: medians and ranges of four to six. *Pairs* are clusters of 240 tasks at once on
8 busy cores of a Zen 5, where the one started first is up to 2% slower.

| Change | Core-ms with it | Without | Outcome |
|---|---|---|---|
| 32 compute machines each on one core, set from outside | 274 (268 to 277) | 293 (279 to 307) | Kept. A step took 12.0 ms against 12.4 |
| The same for all 60 machines of `null` | 25.9 (25.4 to 26.3) | 43.9 (43.1 to 44.7) | Kept. 2.2 ms against 3.0 |
| Prefetches into the first-level cache | 291 (283 to 306) | 297 and 300 (292 to 305) | Kept: 3 to 5% in each of five pairs. Not timed on Intel |
| Thin link-time optimization | 290 (283 to 309) | The same | Kept, though the ranges overlap. A build on 8 cores took 5.7 minutes against 4.6 |
| Vector loops for glibc's `rep movsb` | 287 (281 to 298) | 291 | Dropped: it needs a variable set before the process starts |
| Fat link-time optimization, one codegen unit | 3.5% less, in pairs | | Dropped: 11 minutes to build |
| Direct calls (`-Crelro-level=partial`); hot functions side by side | About 1% less each, in pairs | | Dropped |
| Rows stitched straight into their concatenation | 0.5% less, in pairs | | Removed. See "Stitch looked-up rows straight into their concatenation" |
| Waking two thirds through a fan-in; fetching the dense factors first; launches that wake no task | 290 to 297 | 289 and 291 | Dropped, and not landed |
| Prefetching a task's whole heap | No less, in one profile | | Dropped. Cold data was our wrong guess for a tower's overhead |
| Marking several steps' changed rows in one pass | Not timed alone | About 3 in a profile | Kept |

## One core for a machine

Pinning [had been removed](pruning.md), since the launcher did it blindly. Now each agent measures its machine, and keeps it to a core only while one large plan runs on a crowded host and the
machine needs no more than its share. It serves only a box that poses as many machines. New threads inherit the core, so each process frees those twice a second.

## Restore points that cannot last

A shard filled its restore point for some seconds, and then dropped it. It now projects that growth, and gives up at an eighth of the way. In one run of 6 s each, shards took 42 core-ms against 50, and with two copies 69 against 105.

**A wrong first version** projected for every restore point. A fault test showed that a burst of 20 steps then made a surviving shard read its checkpoint again. So a checkpoint's is timed only if the one before did not last.
That test still failed in three runs of six, since a shard that no step had written counted as fresh even after a full save. Any later checkpoint now ends that.

## Together

In runs of 12 s with a save, in turns, the job made 4,423, 4,356 and 4,434 steps a minute in 301, 307 and 305 core-ms. The executable of `20dac9c3` made 4,281, 4,182 and 4,220 in 326, 334 and 331.
That includes the day's other changes. Only 25 to 30 machines had a core, since some of those whose turn it was held shards (our guess).

`gangs` gained nothing. One trace showed a chain of seven hops, of which one is between compute machines for the dense gradients. Owners for those might shorten it.
