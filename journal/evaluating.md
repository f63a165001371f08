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
