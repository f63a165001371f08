# Giving old rows' pages back

**Problem.** The main job ended with 11.5 GiB, against 11.2 for release 0.2. Its variables are 7.45 GiB. By `smaps`, each parameter task also had 17 MiB in mimalloc, which is 1.3 GiB in all.

A shard keeps the old values of up to an eighth of its rows, for a quick rollback or for a save. A task reached that in its first 3 s and freed them all, but its resident size had not fallen 30 s later.
Our explanation is that mimalloc looks for pages to give back only while it is in use, and steps allocate from [the dense heap](flat-programs.md).

| Option | Outcome |
|---|---|
| Purge every few seconds | Not built. It would also take the pages of large temporaries that each step uses again |
| Old rows in mappings of their own | Not built. A save frees them a block at a time, so that needs a second allocator |
| Give up a save's spare buffers, of up to 8 MiB a task | Not built. They are kept because each fresh huge page holds up steps |
| **Purge once snapshots of 2 MiB in all have ended, when no step is ready** | Chosen |

These are GiB at the end of runs with one save, in turns on 8 cores of a shared Zen 5.

| `larkspur` | Before | After |
|---|---|---|
| 24 shards and 96 towers, `--hot shard`, 12 s with a save at 8 | 3.43, 3.44, 3.44 | 3.13, 3.12, 3.13 |
| Full size, 20 s with a save at 15 | 11.22, 11.21, 11.20 | 10.99, 10.96, 11.03 |
| Full size, 35 s with a save at 30 | 11.16, 11.19, 11.15 | 11.03, 10.95, 10.98 |
| Full size, 29 s with a save at 15, in one pair | 11.37 | 10.26 |

On 8 cores, only some 140 steps of the full job fit in the last 5 s. We take it that most shards then still had fewer than an eighth of their rows changed, and so still kept them.

**The peak falls far less,** since the rows are needed while they are kept. In the runs of 20 s, the parameter tasks' private memory peaked at 9.1 GiB against 9.3. The price is about 140 more page faults a step in those runs. Neither the
longest pause nor the processor time showed it.

## What did not make steps cheaper

In a profile of the same job, the largest entries are matrix products (11%), row kernels that wait for memory (12%), Linux's wake-ups and switches (8%) and copies (4%). The allocator has 2%, and no function of the executor has more than about 1%.

| Try | With | Without |
|---|---|---|
| Four interleaved free lists for each size of the dense heap, so that four blocks are fetched at once. Core-ms a step, in pairs of 240 tasks on the same cores | 108, 127, 124, 113 | 107, 129, 122, 112 |
| Vector loops for glibc's `rep movsb`, by `GLIBC_TUNABLES`. The agents' copies as a share of one profile | 4.6% | 3.0% |

The first is in the commit "Try four interleaved free lists for each size of the dense heap". The second has not been tried on a Zen 3.

On 32 quiet cores, runs of 35 s with a save at 30 s ended with 11.4, 11.0 and 11.4 GiB, and release 0.2's with 11.3, 11.2 and 11.2. So the target of no more memory is still missed there.
