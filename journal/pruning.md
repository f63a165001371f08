# Removing optimizations that could not show their worth

*Four of the optimizations that are kept below [were removed later](fewer-frames.md#pruning).*

**Problem.** Much of the earlier speed work was timed on one box posing as 60 machines, which no user runs. The rule now is
that an optimization stays only if it gains more than its runs differ, on real machines or on one box used as one machine.
Our own TLS record layer and our own allocator must be audited for ever, so each had to be worth 10% on real machines.

**Method.** Each was put behind a switch. The real machines were 6 of 4 cores (5 compute, 1 parameter), since no more could be had
then, and they ran the direct exchange. Where a switch could change in a running cluster, it was drawn afresh each half second by the
wall clock, and the rates were fitted by least squares. That gave standard errors of 1.5% from one run of 70 s, where separate runs
differ by 20%. Other switches were timed alternately. Rates are steps a minute, without the first step.

| Optimization | With it | Without it | Decision |
|---|---|---|---|
| Our TLS records and our allocator together, on real machines | 3,701, 3,519, 3,062 | 3,663, 3,354, 2,721 | Both removed: 6% between them |
| `give_way`, on links of 500 Mbit/s | 980, 977, 953 | 980, 976, 935 | Removed |
| Core pinning | | | Removed. It was only ever on when one box posed as more machines than it has cores |
| `layby`, both holds, with two copies | | -8.1 ± 3.3% | Kept |
| Its hold for cores alone | | -3.6 ± 3.2% | Kept with the other for now; not shown to gain |
| Half-window bursts against quarters, on one box as one machine | 16,824, 11,935, 14,878 | 15,962, 18,265, 12,818 | Kept for now, though no gain was shown: these runs varied too much to tell |
| `shared_cores`, on one box posing as 60 | 4,025, 3,979 | 3,928, 4,101 | Kept, see below |
| Sending from several threads, on real machines | | -0.7 ± 1.5% | Kept: six machines have too few peers to test it |
| Tasks under `SCHED_BATCH`, on real machines | | +0.4 ± 1.5% | Kept: it also stops a task from preempting its agent on a crowded box |

- We did not check that the forecast chose to give way in those runs. It had shown no gain on 10 real machines
  [when it was built](main-job-on-real-links.md) either, and the job that it was built for now uses [owners](owners.md).
- `shared_cores` gains the direct exchange nothing. But it is now how the planner knows that machines have no links between
  them, and so that owners would only add work.

## The price

One box posing as 60 machines is slower. These are two quiet rounds of 6 s each. A third, on a busy host, varied threefold.

| | Steps a minute |
|---|---|
| With everything | 4,025, 3,979 |
| Without the allocator | 3,556, 3,737 |
| With rustls's records | 3,552, 3,728 |
| Without pinning | 3,682, 3,905 |
| Without all three, and without `shared_cores` | 3,351, 3,460 |

That is 15% of a rehearsal, for about 1,000 lines, most of the workers' `unsafe` code and all of our own cryptographic framing.
Commit `8cab959` has them all. Timed alternately afterwards, the release made 3,217, 3,211 and 3,245 there, against 3,368, 3,871 and 3,883
for `eaaa410`. We did not time the allocator and the TLS records under owners, or on 60 machines, where agents do more of the work.
