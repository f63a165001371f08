# A loop starts from an outline of the history

**Problem.** `sw.fit` listed every key that its workspace had ever had, twice at its start and twice at each rollback: 57 s and 1.8 GiB after 4.5 million steps. It also spelled out every loss, to learn one number.

| Option | Why not |
|---|---|
| Only the run's own keys | A loop also needs the last step before it, the last change by another session, and whether each lost key stands again |
| A request for each of those questions | The leader would have to know the forms of the package's keys, which we had just taken out of the ledger. And the answers would be of different moments |
| Keep the list in the client, and add to it | A new process still pays in full, and that is the nightly case |
| **Each series of keys once, with its first and last step** | Chosen. Every master has the series of each stretch already, for the index of keys |

All the keys of a series are of one kind, so nearly every question about a first or a last step is answered from the series' ends, by the code that went through the list. Three are not, since other sessions' steps lie between a series' own.
Those ask for the outline up to a step, or after one. The history is a tree, so such an answer cannot change, and neither can a later page. The leader's work is one look at each series of each stretch of 4,096 steps.

**Measured** with `cargo run -p stepwise-ledger --example age`, which writes a past of 100 nights into a store, with a scorer's steps among each loop's. Three masters, ten quiet cores, the store in memory. The new build had assertions and little optimization.

| After 50 million steps | `3369f216` | Now |
|---|--:|--:|
| From the call of `fit` to its first result, in six loops | About 10 minutes, by extrapolation | 0.04 to 0.09 s |
| The pause at a rollback | The same | 0.09 to 0.13 s |
| The client's whole peak | About 20 GB | 72 to 75 MiB |
| From killing the leader to a step and a save, three times | 0.38 to 0.44 s | 0.34 to 0.40 s |
| The same after killing all the masters | 6.1 s | 13.5 s |
| The same with their log lost | 3.5 s | 6.3 and 7.2 s |

Those steps read a dataset, and take 2 bytes each. Fed ones take 18, since each is other work. With 50 million of those, in one run of `3369f216`, a new leader took 0.56 to 0.66 s, a lost log 20.7 s and 5.5 GiB, and a restart of all the masters 37.8 s, which outlasts a call.

So a new leader needed no change. Of two things that shorten the other cases, the first is now built.

- `Packed::lines` went into the log as a CBOR array with an item for each byte. A master took 9 to 15 s to load 900 MB of them, which fits that, though we took no profile. It is now one string of bytes, once the log is at version 13, which serde learns through a thread-local. With 50 million fed steps a restart of all the masters went from 41.8 s to 15.3, and a lost log from 22.4 s to 7.9, in one run each.
- The store's files of history take 50 bytes a step. A bucket that gives under 100 MB/s would pass the bound at this size.

**What failed.** The first version gave a key that does not count as a series of one. With 150,000 random keys a loop then took 3.5 s and 185 MiB to start, where the last release took 1.2 s and 62. They now come as they did: 1.7 s and 64 MiB, in the slower build.

**What stays.** Such keys still cost a loop in proportion, as they cost the masters. The leader could leave out old ones, but only if it knew which forms a loop can do without, and a mistake there accepts a loss in silence.
A rollback still spells out its own lost keys, and `session.restore` those of all losses.
