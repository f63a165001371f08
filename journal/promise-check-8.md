# The promises, checked from outside: the eighth check

Someone who wrote none of the engine repeated [the seventh check](promise-check-7.md) after the declared delay had been added, and added rows 148 to 162.
Every node was a process of its own, on 20 cores of a box whose load was often over 150. "Held" speaks only for the cases that were recorded.
The same person had just rebuilt [the judge](one-judge.md).

## The new rows

A name in the third column is a rule of the workload `delayed`, or else a scenario. The reference of `delayed` is 50 lines of NumPy, written from `docs/delay.md` and the docstrings without reading the delay's code.
Its gradients depend on the weights that each step saw, so one that is applied a step early or late changes every later bit.

| # | Promise | Judged by |
|--:|---|---|
| 148 | With `delay=K, after=N`, the first N steps apply their own gradients, the next K apply none, and each later one applies that of K steps before, at the rate of its own step. No placer or fault changes a bit | `delayed_steps`, `delayed_weights` |
| 149 | `sw.fit` ends with nothing pending, and goes on through rollbacks as if nothing had happened | `loops_outlast_faults`, `each_batch_once`, `delayed_weights` |
| 150 | Pending gradients go with a save, a restore, a fork, a move and a new copy. A read has the weights without them | `saved`, `forks`, `delayed_weights` |
| 151 | `apply_pending` applies each once, and says how many steps that took | `pending_gradients` |
| 152 | A gradient that is not finite fails its own step alone, and never waits | `errors_have_causes`, `once` |
| 153 | Under `only_new`, new files are refused while a known one is gone, unless `files_expire=True`. With that, each row is trained on once | `expiring_files` |
| 154 | A fork that links its source's parts keeps its values through faults, after the source has released that checkpoint or been dropped | `forks`, `delayed_steps`; nights; `linked_forks` |
| 155 | 16-bit transfers round where the documents say, with the same bits on any cluster. So do bags in parts | `delayed_steps` for the weights; `narrow_transfers`, against `sw.serial()` |
| 156 | Arithmetic on a whole table that fills over half of each task runs, and is exact and atomic | `whole_tables`; mixed with `--shape bulky` |
| 157 | Moving replicas to fewer, steadier machines loses no step and changes no bit | `stolen_time` |
| 158 | However an agent or a task is woken, one that is killed or frozen at any moment changes no result and leaves no call waiting | Bulk and `delayed` under `singles` |
| 159 | Moves, new copies and reads keep rows 132 and 133 on their new paths | Bulk; lossless |
| 160 | `sw.fit` raises if a rollback undoes the batches of a loop that has raised | `loops` |
| 161 | A save that is named, or that ends a `fit`, looks for all its parts, however many they are | `many_parts` |
| 162 | A move raises `Unavailable`, and not `PlacementError`, while the machines that have room are down | `errors_have_causes`, also in bulk |

Rows 140 to 147 now have scenarios: 140 `reads_beside_a_lost_shard`, 141 `guarded_transfers`, 142 and half of 143 `many_parts`, 145 `weights_only`, 146 `expiring_files`, and 147 `loops`.

## A second reading of earlier changes

| Change | As strict as what it replaced? |
|---|---|
| `eda15a36`, the seventh checker's own fix of row 130 | Yes, and sound. It adds a test and changes none. The leader tells only the asker, and says the same of another's parcel as of none, so nothing leaks. The client ignores the answer for a parcel that is not under way, and otherwise treats it as it does the depot's. It can lose an answer that was gone anyway, and cannot invent one |
| The judge of bulk data | It replaced nothing, and its replay is sound. It recorded a call only when that ended, so a hang showed only as `complete`; that is mended. It still accepts any passing error, even `ResultExpired`, during any fault, does not bound a move, and would not notice a read of a state that a rollback had already undone |
| `exit_at_once` in the scenarios and nights | Yes. It is the same two lines, moved, and the status is still the verdict |
| Guests and intruders name the owner, in `test_corners.py`, `clients.py` and `stored/clerks.py`; `passed_the_list` in `checker.py` | Yes. Without the name they would be refused whatever the list of users said, so the change keeps the rule from passing for the wrong reason |
| Mixed's intruder names `local` | Only by luck. The owner there is `default`, so she would always be refused, and a broken list would have shown only by the words of the refusal. She now names the real owner |
| `loops.py` runs the twin on another thread | Yes. On the loop's own thread it would now be refused at once, the refusal would be swallowed, and no twin would ever run |
| Mixed, turnover and `stores.py` use `store put-back`, where they swapped two folders | For today's promise, yes. But it is an easier fault: a backup now gets a new life, so no late write can land in it, and the leader need not notice by itself. The promise was narrowed with it. A copy by hand is still tried by `copy_by_hand` and in two of four turns of `mended_backups`, where it must be refused, but never together with a lost log or a second cluster |
| `stores.py` no longer skips `.whole` files | Yes. There are none now, and it damages every manifest |
