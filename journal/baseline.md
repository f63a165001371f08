# The baseline

Later versions are measured against commit `fa854329efd1` (tag `baseline`): the first in which the main job ran from
start to finish, with three masters, checkpoints and TLS, and with nothing yet tuned.

| Where | Job | Steps a minute | First step | Memory | Verified |
|---|---|---|---|---|---|
| One box of 32 cores | 480 tasks, 35 s, one checkpoint | 2,726, 2,332, 2,893 | 0.6 to 2.3 s | 8.8 GiB | yes, over 150 steps |
| 6 machines of 4 cores, with 3 more for masters and 2 for S3 | 8 + 40 tasks, 35 s, one checkpoint | 2,596 (p50 356 ms, p99 659 ms) | 0.8 s | | yes |

On the same 6 machines the hand-wired relay made 1,738 steps a minute, and its fused variant 2,375 (one run each).

On 32 quiet cores of a Zen 3, in turns of 35 s with one checkpoint:

| Commit | Steps a minute |
|---|---|
| The baseline | 2,933, 2,794, 2,990 |
| `1ba85748`, release 0.2 | 2,853, 2,999, 3,299 |
| `a054268b` | 4,342, 4,395, 4,500 |

The host took more of the cores' time during 0.2's first two runs than during the others.
In a later sitting 0.2 made 3,127, 3,003 and 2,945, again with more time taken from two runs, in turn with [the current figures](../docs/performance.md#on-one-box).
