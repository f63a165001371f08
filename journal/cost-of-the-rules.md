# What the rules cost

`stepwise bench larkspur --seconds 20` ran on a box of 32 cores that ran nothing else, with the two commits in turn.

| Figure | Commit | First | Second | Third |
|---|---|--:|--:|--:|
| Steps a minute | `dd8ab6c7` | 3,830 | 4,259 | 4,028 |
| | `c043d812` | 4,148 | 4,228 | 3,845 |
| The master's core-ms a step | `dd8ab6c7` | 6.7 | 6.8 | 7.5 |
| | `c043d812` | 7.6 | 7.3 | 8.6 |

No cost shows in the rate. The first run's first step took 2 s, which flatters the later commit. The master did 7% to 15% more work in every pair, and the cause was not sought.
These runs had no save, no fault and one copy.
