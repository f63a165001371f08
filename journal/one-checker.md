# One checker

**The problem.** [The judge](one-judge.md) had one runner, but each of its ten workloads had a checker. "Applied once" was written eight times, and no two asked quite the same.
`chains` did not compare numbers with real time, `bulk` did not look for an acknowledged save in the history, and only two workloads asked that a save have the steps before it.

| Option | For | Against |
|---|---|---|
| One rule for errors, the same for all | The shortest | It must allow whatever any workload allows, so it is weaker |
| One form for every workload's steps | One set of rules | `turnover`, `clerks` and `delayed` read no numbered history, and backups take `turnover`'s numbers back. Their clients would have to change, and so the tests' workloads |
| **One checker. A workload gives tables and a replay, and its steps as a *course* or a *diary*** | No client, schedule, seed or record changes, so old records can be judged by both | Three rules stand twice, once for each form. It is about 350 lines longer |

`checks/checker.py` applies the rules. A workload's `meaning.py` is its `Model`: which calls are bounded, which outcomes each may have and for what cause, what a serial run gives, and its own rules.
A course is a tree of commits, with the attempts that were sent. A diary is what a lone writer sent, was told and saw.

## Where each rule went

The old names are those of `20dac9c3`. "Checker", "course" and "diary" are the files in `tools/judge/checks`, and "own" is the workload's `meaning.py`. `bounded` is the checker's for all ten, over the same calls as before (`waits`).

| Workload | Old rule | Now |
|---|---|---|
| `accounts` | `errors`; `causes` for an error; `serial` for a fetch | Checker, by the same names |
| | `once` for a key twice; for a key that nobody sent, and `not applied` | Course `once`; `not_applied`. `StepsLost` still excuses only the commit that it names (`rules_out`) |
| | `saved` for an undone save; `losses` for reports that differ | Course, by the same names |
| | The rest of `losses`; `numbers`; `order` of a client's keys; `atomic` for a bad step | Own, in `timeline.py` and `evidence.py` |
| | `atomic`, `serial`, `order` and `saved` for a call's moment; `causes` for a loss; `progress` | Own, in `rules.py` |
| `tickets` | `errors`, `causes`, `serial`, `atomic` | Checker. A step with a torn log is now `serial` |
| | `once` for a key twice, `not applied`, `numbers`, `saved`; `losses` for two stories | Course, by the same names |
| | `once` for `ResultExpired` with another's number; with none, and `losses` for a step that is gone | Course `numbers`; `no_silent_loss` |
| | `history`, `session order`, `real time`, `told`, `access`, `progress`, the rest of `losses` | Own. They need the states that reads saw, or the bursts |
| `mixed` | `errors`, `causes`, `serial` for a step | Checker |
| | `serial` for the last state, `saved` for an export's bits, `warm` | Checker `atomic` |
| | `once` for a key twice; though refused; with another's number | Course `once`; `not_applied`; `numbers` (own for a write, which has no key) |
| | `order`; `saved` for a lost save or a restore; `losses` for a step that is gone | Course `order`; `saved`; `no_silent_loss` |
| | `access`, `progress`, `lossless`, the rest of `losses`; `once` for writes and bad steps; `saved` for a store that is away or unreadable | Own |
| `lossless` | `errors`; `blameless`; `serial` | Checker `errors`; `errors` or `causes`; `serial`, and `atomic` for a read |
| | `once`: history has more than was answered; less; two steps with one number | Course `not_applied`; `no_silent_loss`; `numbers` or `order` |
| | `order` | Course, with each client's steps and saves as a sequence |
| | `no_step_lost`, `each_example_once`, `quota`, `resharding`, `drains`, `carries_on`, `complete`; `saved` for the keeper's increments | Own |
| `bulk` | `errors_have_causes`; `losses_have_causes`; `serial`, `atomic` | Checker `errors` or `causes`; `causes`; the same, but `atomic` for the last state |
| | `once`, `not_applied`, `no_silent_loss`; `order` | Course, by the same names; `order` or `numbers`. `StepsLost` still excuses no commit |
| | `saved` for an export, `fresh`, `loops_outlast_faults`, `loops_are_serial`, `complete` | Own |
| `chains` | `errors_have_causes`; `losses_have_causes`; `serial` | Checker `errors` or `causes`; `causes`; `serial`, and `atomic` for the survey |
| | `once`, `order`, `saved`, `not_applied`, `no_silent_loss` | Course. Only a ticket's last attempt still counts. That no save is of step 0 is own |
| `turnover` | `errors`, `causes`, `atomic` | Checker |
| | `not_applied`, `saved`; `told` | Diary, by the same names; `no_silent_loss` |
| | `once`, `order`, `dropped`, `carries_on` | Own |
| `clerks` | `errors`, `causes`; `serial` | Checker, by the same names; `atomic` |
| | `steps_stand` | Diary `saved` and `no_silent_loss` |
| | `restores_stand`, `quotas_stand`, `idle_runs_are_told`, `variables_stand`, `drops_stand`, `guests_stay_out`, `complete` | Own |
| `delayed` | `errors_have_causes`; `delayed_steps`; `delayed_weights` | Checker `errors` or `causes`; `serial`; `atomic` |
| | `saved`, `no_silent_loss`, `forks`; `once` | Diary, by the same names; `not_applied` |
| | `pending_gradients`, `each_batch_once`, `loops_outlast_faults`, `complete` | Own |
| `nights` | `errors`; `losses_have_causes`; `whole_states` | Checker `errors` or `causes`; `causes`; `atomic` |
| | All the others, on names, forks, deltas, evaluations, loops and growth | Own |

The site's rules and the scenarios' findings have not changed.

## What is stricter

All six workloads with a course now have all its rules. So every commit needs an attempt, one attempt in doubt accounts for one commit, numbers agree with real time, and a save has every standing step that was confirmed before it.
A step that got `ResultExpired` must be reported if it is lost. In `accounts`, only `OutcomeUnknown` or no answer now leaves a step in doubt. A clerk's history may have no step that was refused.

## Old against new

**Doctored records.** Both versions judged 1,606 copies of real records, each with one random change: an outcome, a field, a time, a missing call, or half the faults. Each workload had 50 to 400.

| Verdict | Copies |
|---|---|
| Only the old found a violation | 0 |
| Both did | 606 |
| Only the new did. 85 are of `chains` | 101 |
| Neither did. Many changes are harmless, but these were not read | 890 |
| The old one crashed on a malformed record; only the new did, on a number swapped with its key | 8; 1 |

Every doctored record of `tests/judges` is still caught, under the names above, and `test_course.py` adds twelve. Nobody else has yet read the change.

**True records.** The stricter rules flagged nothing in the tests' runs, or in ten more of a minute or two: `accounts` under storms, the store's faults and volleys; `mixed` under damage and volleys; `turnover`;
`clerks,tickets`; `tickets,mixed,chains`; `delayed,bulk` under storms; and `second_cluster`. Of the other scenarios, only `status_tells` was run. Three things showed that are older than this change:

- `mixed` crashed unless it was a run's first workload, or `--copies` was given. That is mended.
- **`delayed,bulk` under storms broke `loops_outlast_faults`, by both versions.** The masters' log was lost just before a `fit` of `bulk`, which raised `StepsLost` at once.
  [The promises](../docs/promises.md) say that it will, for a loss that is not exact and came before the loop. So the rule asks more than they do. It was left as it is, and the run was not repeated.
- `bulk` does not start on `tickets`' cluster of four machines, where a move of one of two copies is refused.
