# Evaluating on fixed weights

**Problem.** An evaluation by hand moved its dataset's position, had to restart it, and mixed the weights of many steps if training went on.

| Question | Options | Choice |
|---|---|---|
| Where metrics are counted | Additive counts in variables, in bins; or the fetches, on the client | The client. Bins cannot equal scikit-learn's AUC, and counts by user would need a table by key. Counts are also writes, which saves, rollbacks and `fit` must then explain. The price is the leader's bandwidth, and 89 bytes an example at the peak of an AUC |
| The dataset's position | Restart and move it; or feed it | Feed it. The step then writes nothing, so a retry, a crash and a second evaluator need no rule. For that, the wait for the position's update moved from each replica's read to one `identity` |
| Holding the weights still | Always fork; never fork, and raise; or fork only if needed | Only if needed, since a fork doubles the model's memory. Steps have one order, so consecutive numbers prove that nothing came between. Any gap forks, even another evaluation's, which costs time and never an answer |

**Times,** from Parquet on 1 + 4 tasks, single runs on a machine with three times as much work as cores, so only rough. The AUCs equalled scikit-learn's to ten digits.

| Examples | Calibration | AUC | Mean AUC by user | scikit-learn's AUC alone, from memory |
|---|---|---|---|---|
| 1 million | 0.4 s | 0.4 s | 0.4 s | 0.3 s |
| 10 million | 3.3 s | 5.1 s | 7.2 s | 3.4 s |

**A second look** found these, each of which now has a test.

- Consecutive numbers do not prove that nothing came between, since a rollback takes none. A restore from the same session mixed two sets of weights. The losses are now counted before and after.
- A fault under a fork raised `StepsLost` for a workspace that was then dropped. Nothing writes a fork, so the loss is acknowledged. The compile, the save, the fork and the drop are retried too.
- A fork that had no room was left behind, empty.
- Another session's read cost a fork, or refused an iterator. The keys in a gap are now looked at.

With a PyTorch module that has BatchNorm and dropout, on 4 replicas and over two nights' files, the AUC and the log loss equalled scikit-learn's to nine digits, in place and in a fork.
`StreamingAUC` was within 0.001 for logits around -30 to 14 whose spread was 0.01 or more. At a spread of 0.001 it was out by up to 0.017, and at 0.0001 by up to 0.26, so the guide gives that limit.
