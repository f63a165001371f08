# What removing the classes of bugs cost

The store's lives, the reconciler, the policy for slow machines and the tagged log all touch the main job. It was timed at full size on a box of 32 cores that ran nothing else, with the two commits in turn.
The host was busy in the first turn of every sitting. Figures are steps a minute, with a save every 10 s.

| Run | Commit | First | Second | Third |
|---|---|--:|--:|--:|
| `larkspur`, 20 s | `1ba85748` | 2,315 | 3,076 | 2,879 |
| | `53d74f57` | 2,592 | 3,029 | 3,010 |
| `--input parquet`, 20 s, in an earlier sitting | `1ba85748` | 2,541 | 3,127 | 3,288 |
| | `97f5bd38` | 2,985 | 3,162 | 3,299 |
| `--input parquet --faults --copies 2 --verify`, 40 s, in a third | `1ba85748` | 1,535 | 2,354 | cut off at our limit of 300 s |
| | `10c6d9df` | 1,352 | 1,901 | 2,300 |

No cost shows in the calm runs, and no gain. The bad night was slower in both complete pairs, but the host kept our cores waiting longer in both of those runs, so that is unsettled.
Every bad night that ended lost no step and equalled its replay, and none paused for over 0.8 s. The replay takes about six times as long as the run.

## The new variations, at `53d74f57`

These ran in the same turns as the first two rows.

| Run | First | Second | Third | Against its target |
|---|--:|--:|--:|---|
| `--keyed 2`, 15 s | 1,173 | 1,768 | 1,742 | 45%, 58% and 58% of the plain rate, where 85% is wanted. A tenth of the size had [promised more](tables-by-key.md) |
| `--copies 2`, 25 s | 1,781 | 2,641 | 2,546 | 69%, 87% and 85% of the plain rate |
| `--churn`, 110 s | 1,715 | 2,579 | 2,525 | 96%, 98% and 99% of the row above, where 90% is wanted |
| Its longest pause, s | 0.52 | 0.51 | 1.04 | One run missed the limit of a second |

No run of `--churn` lost a step. These three were not replayed, and the calm runs are the shorter, so their start weighs more and flatters the ratio a little.

## Seeds

25,000 fresh seeds of `backups` and 25,000 of `stores`, each from 910000000, had no violation at `5bf3e74b`. An earlier 50,000 had two failures, after which
[two of the simulator's faults were narrowed](tests-that-changed-for-0.3.md).
