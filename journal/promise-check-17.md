# The seventeenth check of the promises

A debug build of `8b7f520b`, on eight cores of a busy box, by someone who had written none of it. It used the list of promises that `dd8ab6c7` had, and made no new one. **Nothing was lost, and no answer was wrong.**

| Record of 170 s | Calls | Faults | Broken promises |
|---|--:|--:|--:|
| One fault at a time, seed 8202 | 37,818 | 35 | 0 |
| Storms, on S3, seed 8201, without resets of connections | 36,267 | 54 | 0 |

Six more runs combined the new features: 16 steps in flight, two copies, `balance=`, a table of 51 MB on disk with tasks of 24 MiB, and two sessions that scored. Five had owners, three used `fit`, and one had `sw.op`.
They took 23,802 steps under 107 kills, freezes and slowdowns, four of them with rollbacks. Every fetch, 3,317 reads and the final weights equalled the serial run. The 5,472 scores of the runs with no rollback each saw every step that had been confirmed before.

**Seen.** After a rollback, `fit` warns that it also undid steps of other sessions, even if those only scored.

**Not tried.** Partial faults of the network, the loss of all masters, relays, Parquet in a bucket, full disks, a function of `sw.op` that fails, and scores across a rollback. Nothing confirmed that far rows were read eight steps ahead in these runs.

## Tests that hold less

A second reader went through every test that had changed since `3369f216`. No fault test has other limits or seeds. These hold less, and should be mended:

- The planner's test of a table with three levels of owners now gets two, so deeper trees are checked only for their shape, and not run.
- In a plan with twins, `sends_match_receives` lets any receive have two sends, and not just a machine's and its twin's.
- Three tests of the coordinator that had a reader wait for a writer now use two writers. A reader can still follow a writer of its own session.
- Stolen time is still sent to masters of `3369f216`, and its test is gone.
- The two tests of how many machines to leave out moved to the planner. They skip the detection of outliers, and one no longer checks which machine leaves.
