# The promises, checked from outside: the tenth check

Someone who wrote none of the product read what changed from `6ff826d9` to `a054268b`, added rows 172 to 181 to those of [the ninth check](promise-check-9.md), and tried to break them on `a054268b`.
Every node was a process of its own. Several runs at a time shared 6 cores of a busy box. "Held" speaks only for the cases that were recorded.

No run lost a save or gave a wrong value. **This was not the final code.**

## What broke

| Row | What happened | Now |
|--:|---|---|
| 175 | The slower copies of four parts landed after their workspace had been dropped, and nothing deleted them | [Since fixed](bugs/late_part_outlives_its_dropped_workspace.md) |
| 178 | GELU never borrows a core. It is given 1 MiB at a time, which it counts as 12 Mi multiply-adds, and since `a054268b` borrowing needs 64 Mi. Its test lends with a lower threshold. In 40 steps, helpers had no processor time for a GELU of 8 million elements, and 0.3 to 0.6 s for products, attention and bags | The guide no longer says that it does |

## What ran

| Check | Result |
|---|---|
| Accounts, tickets, lossless, mixed with links, turnover, nights, clerks with tickets, and `delayed` with bulk, with seed 101 and their usual faults for at least 120 s. Nights on S3 and `delayed` under storms, with seed 102 | Held. The longest wait was 25.1 s |
| `loops`, `linked_forks`, `whole_tables`, `joining_machines` and `stolen_time` | Held |
| `slow_saves`, which is new. Six clients send steps and saves in bursts. A request to the store takes 0.4 s on average, and 6% take 2.5 to 9 s more. Holders and leaders are killed and frozen | Held in five runs. Over 1,450 saves were acknowledged, and each one's checkpoint was read back from the store. Every run repeated parts, and shared checkpoints and checks |
| `struck_forks`, which is new: a checkpoint with layers, a table by key and pending gradients, forked through eight kills and freezes | Held. A calm fork read 10.68 MB, of which it had to check 10.65. A flipped bit was refused, and left the workspace empty |
| `borrowed_cores`, which is new, with three seeds, one of them held to AVX2 | Held. In 15 models under 60 faults, 694 steps equalled their serial runs, and 229 cancelled ones left no trace |
| `slow_holder`, which is new: four models, two of them delayed, placed while a parameter machine is marked as slow | Held, through the loss of a machine and the leader |
| Six queues of eight saves on a slow store, two in each being named | Each named one held exactly its step. The others held up to four more |
| Ten times, all of a workspace's parts were deleted while three saves were queued, and two more were then asked for | Those 20 were whole in the store. In eight rounds the earlier three raised `SaveUnfinished` |
| `stepwise bench` with `--verify`, on 3 to 15 tasks: `dlrm`, `sequence`, `irregular`, and `dlrm --faults` | Each equalled its replay. The last lost none of 144 steps |
| The 160 reproductions of earlier bugs | 152 pass, 3 show and 5 miss their case. They are the same eight as in the ninth check |

**Small saves have little time to spare on such a store.** With no other fault, their median in the first two runs was 14 s, and the slowest of 159 took 24.97 s, where the client gives up at 25.
Beside a kill or a freeze, about one in fourteen ended unconfirmed, within the bound. So the run's rule of no errors without a fault may well fail on some seed.

**The first three runs of `slow_saves` missed a case.** No kill cost a step, and the third, which required one to, failed for that alone: its kills came when all was saved. Kills now follow a commit, and the same seed was run again.

## What it does not show

- The main job's bad night, the simulator and the recorder of rows 1 to 86 were not run. Nor was `--hostile`.
- Parts were written again only to a bucket. For a folder the code was read: each copy has a draft of its own, and no two orders share a name.
- No fork failed for a fault, and none was short of memory for its preload. Nothing shows that a borrowed core is given back in time, or that outranked work borrows none.
- Rows 180 and 181 were judged by their bits, and not by where the planner put anything or how fast that was. Row 171 still has only its author's test.

## The new rows

| # | Promise | Judged by |
|--:|---|---|
| 172 | A small save does not wait for a part that straggles, and the slower copy harms no checkpoint | `slow_saves`, `test_straggling_parts` |
| 173 | Saves that have waited 2 s may share a checkpoint. It has all of each session's earlier steps, and is exactly `checkpoint.step`. A named save holds no later step | `slow_saves`; probes |
| 174 | A save that goes by another's check is confirmed only if the store had all its parts after it was asked for | Probes |
| 175 | A copy that lands after its part was deleted is swept, and a dropped workspace leaves no checkpoint's rows | A probe, for a drop: **broken** |
| 176 | A fork reads about as many bytes as a restore | `struck_forks` |
| 177 | Shards that are made while a fork's parts are checked have the source's bits, and come from no damaged part | `struck_forks`, `linked_forks` |
| 178 | Large products, attention, GELU and sums of rows borrow idle cores | A probe: **untrue of GELU** |
| 179 | Borrowing changes no bit, though the step is cancelled or its task is frozen or killed | `borrowed_cores` |
| 180 | The split loop of `sw.fit` keeps rows 62 to 64, 163 and 164 | `loops`, nights, `delayed`. Read beside the old file, it differs in no behaviour |
| 181 | Placing weights with their state, overlapping delayed steps and using a slow machine change no bit, and refuse no step | `slow_holder`, `delayed`, `stolen_time` |

## The tests that changed

Each function of the changed test files, and of the simulator, was compared by name with its successor. 541 tests are the same but for their place and spacing, and every new module is declared.
That covers the splits of the coordinator's stalls and repairs, the client's sessions, the master's link and the loop's recovery. `ef03e29c` touched no test, and the judge's rules did not change.

| Change | As strict? |
|---|---|
| `b48dbb0f` removed the expected failure `nor_for_a_part_of_the_save_ahead_of_it` | **No.** Its successor in the worker has no save behind the late one, and calls `repeat_late_writes` itself, as the simulator does. So no test needed a real task to call that. The old test is back with its bound of 10 s, and passes when the part lands after 2 s. `test_straggling_parts` has the same case on real processes |
| The same, `one_checkpoint_serves_all_the_saves_that_have_waited_long` | Yes. It is still a second to either side of the threshold, with the same steps and counts of writes. The promise itself is weaker, since a save may hold a later step after 2 s and not 10. The guide and the changelog say so |
| The same, the tests of `hedging` and the simulator's task | Yes. Ids have another type. The simulated task repeats writes as the real one does, and two more probes must be reached. `523ba548` adds a third |
| `37f63c2e`, the simulator's errors | Stricter. An unconfirmed save on a slow store is no longer excused, and no kind of violation is passed over |
| The simulator's `scenario` | Yes. Apart from imports and visibility, it has the same lines |
| The fixture `crowded_cluster` | Yes: the same tasks and machines, on the same one core |
| The PyTorch cases | Stricter. They were only added to |
| The coordinator's `layers.rs` | Stricter. Its lowest layer became six |
| `test_bad_input` and `test_bad_steps` | Stricter. They hold the message to its parts |
| The harness's `drop_large_packets` | Yes. Its new default class exists only within `full_link` |
| The ledger's golden names, the transport's `gaps`, `remedies.rs`, `world`, `test_slurm` and `conftest.py` | Yes. Paths, visibility, a constructor and the order of files changed, and no assertion or golden file |
