# What the rules cost

`stepwise bench larkspur --seconds 20` ran on a box of 32 cores that ran nothing else, with the two commits in turn.

| Figure | Commit | First | Second | Third |
|---|---|--:|--:|--:|
| Steps a minute | `dd8ab6c7` | 3,830 | 4,259 | 4,028 |
| | `c043d812` | 4,148 | 4,228 | 3,845 |
| Steps a minute, on another day | `dd8ab6c7` | 3,574 | 4,116 | 4,218 |
| | `f19ea620` | 4,028 | 4,030 | 4,423 |
| And on a third | `dd8ab6c7` | 3,892 | 4,490 | 4,582 |
| | `0ad1d93a` | 4,436 | 4,449 | 4,632 |
| The master's core-ms a step | `dd8ab6c7` | 6.7 | 6.8 | 7.5 |
| | `c043d812` | 7.6 | 7.3 | 8.6 |

No cost shows in the rate. The first run's first step took 2 s, which flatters the later commit. On the third day the whole run took 0.7% more processor time. At `c043d812` the master did 7% to 15% more work in every pair, though the runs of one commit differ by as much.
We later profiled the masters of `3369f216` on 96 tasks. Of 2,678 samples outside the kernel, 800 were in Stepwise's own functions, and 6 in those that were added between the two commits. Inlined code would not show so, and the pairs were not run again.
These runs had no save, no fault and one copy.

From `dd8ab6c7` to `93fd3a5b`, the source under `crates/*/src` and `python` gained 17,870 lines and lost 4,574. That leaves out files and folders of tests, but not tests inside source files.
