# A whole night of churn

**Problem.** At full size, `--churn` had run for only 108 of its 300 s, and had not been replayed.

**The rate,** at `20dac9c3`, in turns with calm runs of 240 s, on 32 cores that ran nothing else. No run lost a step.

| Pair | Calm | Churn | Longest pause, s | Core-seconds for which the host kept the two runs waiting |
|---|---|---|---|---|
| 1 | 1,321 | 1,987 | 2.42 | 3,483 and 2,512 |
| 2 | 3,457 | 3,391 | 0.54 | 6 and 4 |
| 3 | 3,590 | 3,384 | 0.51 | 23 and 3 |

The first pair measures the host. In the others, the eight longest pauses all follow the loss of a parameter machine or the leader.

**The replay.** A run on a Zen 5 made 24,356 steps in 300 s, and lost none. It equals the serial run in every fetch, every dense variable and one row in 16.
The replay took 33 minutes beside other work, and about three core-hours. That run shared its box and disk, and its longest pauses were 1.003 and 0.997 s.
The first came 3 s after a fifth of the compute machines were killed. In the second, a commit waited for the masters' disks.
