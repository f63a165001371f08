# The promises, checked from outside: the eleventh check

Someone who wrote none of the product read what changed from `a054268b` to `33bb0fa5`, added rows 182 to 190 to those of [the tenth check](promise-check-10.md), and tried to break them on `33bb0fa5`.
Every node was a process of its own. The runs shared 32 cores with each other and with other work, at load averages of 70 to 170. "Held" speaks only for the cases that were recorded.

**No run lost a save, gave a wrong value or hung, and no promise was newly broken.** `stepwise bench` prints its `longest_pauses` as `np.float64(…)`, which is only ugly.

## What ran

| Check | Result |
|---|---|
| Accounts, tickets, lossless, mixed with links, turnover, nights, clerks with tickets, and `delayed` with bulk, with seed 111 and their usual faults for at least 120 s. Nights on S3 and `delayed` under storms, with seed 112 | Held. The longest wait was 25.1 s |
| `loops`, `linked_forks`, `whole_tables`, `stolen_time`, `slow_saves`, `struck_forks`, `slow_holder`, and `borrowed_cores` with and without a limit of AVX2 | Held |
| `handovers`, which is new. Four writers change a value that depends on their order, and they and three readers read it. Leaders are killed, frozen, and sent SIGTERM with none, one or both followers killed or frozen | Held with seeds 111 to 113: 27,128 steps and 18,116 reads, through 72 faults. In two of the runs a preloaded library added 5 to 45 ms to each sync, so that the leader ran well ahead of its log |
| `waves`, which is new. Each node has a host name of its own, without which no waves form. Five tables, whole, sharded and in parts, train in float32 and bfloat16 with eight steps in flight | Held with seeds 111 to 113: 656 steps equalled their serial runs, through 24 kills and freezes. Traces of the last two show a message for each of 11 replicas. With one name for all hosts, the scenario says that it missed its case |
| `dlrm --parts --examples 224 --placer flat --verify`, on six such hosts | Its 24 steps equalled their replay |
| That, and `tables --tables 24 --examples 512`, on those hosts, in bfloat16 with two copies. A compute machine, a parameter machine and the leader were killed | Their 130 and 1,834 steps equalled their replays, and none was lost |
| `dlrm --verify` on one host, with and without `--faults`. `larkspur --hot shard --faults --verify` on 36 tasks | Each equalled its replay and lost no step. The last had 4,328 steps, and its leader balanced the hot table |
| The same hot job with `--rolling --upgrade-to` | Its 3,561 steps equalled their replay, and none was lost |
| The main job at full size: `larkspur --input parquet --faults --copies 2 --verify` | All 2,666 steps and every row equalled their replay, and no step was lost. The longest pause was 1.4 s. The box was too busy for its rate to mean anything |
| Fetches of up to 40 MB, of seven types and odd sizes: one tensor twice, its slice, its reshaping, a feed and a variable. Each was checked and then overwritten | All 1,008 were right, aligned and writable, and 522 of them had not been copied. No write showed in another array or a later read, and those that were kept outlived their session. A repeated key raised `ResultExpired`, as it should above 64 KiB |
| A table of 77 MB, with steps that write over an eighth of it between saves, and with restores and kills of its tasks | Through 64 losses, each of 128 reads equalled the history. Another session's 464 whole reads each showed whole steps |
| The 160 reproductions of earlier bugs | 152 pass, 3 show and 5 miss their case. They are the same eight as in [the ninth check](promise-check-9.md) |

**A leader's 0.25 s is its wait, and its exit takes a little more.** The 54 that were sent SIGTERM had ended after 0.03 to 0.30 s, as polled every 5 ms. Those that found no successor mostly took 0.26 s.

## What it does not show

- Neither the simulator, the recorder of rows 1 to 86 nor `--hostile` was run.
- `handovers` was not tried on a build that answers reads too early, and it has no rollbacks. The order of a read and a loss rests on the other workloads, and on the code:
  a rollback voids or restarts each read under way, a restarted one takes a new position, and answers leave in their order, behind those of the steps that they show.
- The benchmarks were not traced. Their sums are large enough for waves, but only `waves` saw any. All of these ran with `placer="flat"`, with no cut link and never as many as eight waves.
- Rows 187 to 190 were judged by their bits, and not by memory, time or layout. An upgrade was only to a copy of the same executable.

## The new rows

| # | Promise | Judged by |
|--:|---|---|
| 182 | A small read shows no step that a change of leader undoes, though it does not wait for later records | `handovers` |
| 183 | It has its session's earlier steps, and all that any client had been shown before it began | `handovers` |
| 184 | Between hosts, large sums of bags travel in waves. That changes no bit and hangs no step, even after a repair | `waves`, `dlrm`, `tables` |
| 185 | A leader passes the lead on at SIGTERM, loses no step, and ends whether or not another takes it | `handovers`, `--rolling` |
| 186 | A large fetch or read is writable, and shares its memory with nothing | A probe |
| 187 | Giving the pages of old rows back harms no save, read or rollback | A probe; the judge |
| 188 | Cutting a hot shard after one trace, and summing on its tasks, lose no step and change no bit | `--hot shard` |
| 189 | A local node can come back as another executable while training goes on, and a drained one keeps the cluster's layout | `--rolling --upgrade-to` |
| 190 | Copies that are streamed in smaller pieces have their source's bits | Lossless, turnover, `waves` |

## The tests that changed

| Change | As strict? |
|---|---|
| `852e7eaa`, `test_bulk` | Stricter. It also needs a figure for a fork |
| `a17f6fa0` removed `gelu_keeps_its_bits_whether_or_not_it_works_in_place` | Yes. It compared one core with several, and GELU has no code for several now. `each_element_of_a_long_gelu_has_the_bits_that_it_has_alone_whichever_input_is_overwritten` covers work in place, for each form and instruction set |

Since the tenth check, the other test files were only added to.
