# One judge

**The problem.** After [one harness](one-harness.md), nine judges still had five recorders, nine command lines, and their own ways to start a site, to say what a fault had done, to wait for calm and to bound a call.
So each workload met only the faults that it was born with, and a rule that one judge had, such as "no node dies" or "no client hangs", was missing from others. A new feature needed a tenth judge.

| Option | For | Against |
|---|---|---|
| One workload and one model | The least code | The models are the judges' worth: a hash chain, a serial twin, NumPy and sets of marks fail in different ways |
| One list of faults, drawn by one schedule | Short | It changes every test's timing and what its seed means, and a judge that allows no rollback needs its own pace |
| **One record, site, driver and set of shared rules. Models and schedules stay, and meet only through the record** | Any workload runs under any schedule, or beside another. Timing, seeds and limits stay | It is no shorter: the models and the scripted scenarios were most of the code |

A schedule now records *faults*, each with the numbers of copies that may lose steps to it, and inside those *harms*, times when the store was *away*, and *erasures*. No workload's rule needs a fault's name, except for `nothing`, `flip_bits` and `drain_holders`.
A kind of fault declares its needs, and a run leaves out and names those that are not met. Only three sorts need a workload's consent: faults that erase or damage what was saved, a second cluster, and for `lossless` whatever two copies need not survive.

With the harness it had 12,056 lines, and has about 12,000 before the new workload and scenarios. The estimate of a third fewer was wrong. It assumed that the checkers repeated each other, and they share little but the bound and the causes.

## Where each judge went

| It was | It is now `./run judge run ...` | With the schedule |
|---|---|---|
| `./run chaos`. Its `--faults N` is `--least-faults N` | `accounts` | `storms` |
| `independent` | `tickets` | `volleys` |
| `independent.stored` | `clerks,tickets` | `ambushes` |
| `independent.lossless`, `mixed`, `turnover`, `nights`, `bulk` | The same names | `failovers`, `damage`, `backups`, `runbook`, `singles` |
| `independent.scenarios run NAME` | `chains --faults NAME`. The scenario `backups` is `mended_backups` | |
| The four ways to record from outside | `--connect` and `--authority`, so only under TLS | `outside` |

## Where each rule went

The common rules have since moved again, to [one checker](one-checker.md).
"Own" is the workload's `checker.py`, under the same name. `bounded` is now everywhere `Rules.bounded`, and "site" is `checks/site.py`, which judges every run. The tests are in `tests/judges`, and `test_site_rules.py` trips each rule of the site.

| Judge | Old rule | New place | Doctored in |
|---|---|---|---|
| Chaos | `serial`, `atomic`, `once`, `order`, `numbers`, `not applied`, `losses`, `saved`, `errors`, `causes`, `progress` | Own, in `rules.py` and `timeline.py` | `test_accounts` |
| | `survival`; `memory` | Site `nodes_live`; `memory` | |
| Independent | `serial`, `atomic`, `once`, `not applied`, `session order`, `real time`, `numbers`, `history`, `saved`, `told`, `losses`, `errors`, `access`, `progress` | Own | `test_tickets` |
| | `causes`; a panic; a client's crash | `Rules.errors_have_harms` and `losses_have_harms`; site `nodes_live`; `complete` | |
| Lossless | `no_step_lost`, `serial`, `once`, `order`, `each_example_once`, `blameless`, `quota`, `resharding`, `saved`, `carries_on`, `complete` | Own | `test_lossless`, `test_outside` |
| | `bounded` for an error of no known type; for a thread that never ends | Own `errors`; site `complete` | |
| | `memory`; `drains`, and `blameless` for the operator's calls; copies that stay missing for 120 s | Site `memory`; `drains` (own for a run from outside); `work_resumes` | |
| Stored | `errors`, `serial`, `steps_stand`, `restores_stand`, `quotas_stand`, `idle_runs_are_told`, `variables_stand`, `drops_stand`, `guests_stay_out`, `complete`, `causes` | Own | `test_clerks` |
| Mixed | `errors`, `access`, `progress`, `losses`, `once`, `order`, `saved`, `lossless`, `serial`, `warm`, `causes` | Own | `test_mixed` |
| | `memory`; `errors` and `bounded` for a thread or a fault; for a drain | Site `memory`; `complete`; `drains`, `bounded` and `causes` | |
| Turnover | `atomic`, `once`, `not_applied`, `told`, `order`, `saved`, `dropped`, `errors`, `causes`, `carries_on` | Own | `test_turnover` |
| | `no_panic` | Site `nodes_live` | |
| Nights | `names`, `no_other_names`, `names_outlast_backups`, `whole_states`, `forks`, `deltas`, `evaluations`, `evaluations_leave_nothing`, `each_row_once`, `each_batch_once`, `keyed_tables`, `growth`, `refused_growth_changes_nothing`, `warm_starts`, `loops_refuse_changes`, `loops_tell_of_lost_writes`, `ends_of_loops_stay`, `errors`, `losses_have_causes`, and `work_resumes` for a month | Own | `test_nights` |
| | `work_resumes`, `nodes_live`, `copies_leave_compute_tasks`, `procedures_work`, `copy_by_hand_is_left_alone`; `calls_end`, and `errors` for a crash | Site, by the same names; `complete` | |
| Bulk | `serial`, `atomic`, `fresh`, `once`, `order`, `not_applied`, `no_silent_loss`, `saved`, `loops_outlast_faults`, `loops_are_serial`, `errors_have_causes`, `losses_have_causes`, `complete` | Own | `test_bulk_judge` |
| | `work_resumes`; `complete` for a thread | Site `work_resumes` and `nodes_live`; `complete` | |
| Scenarios | `serial`, `once`, `order`, `saved`, `not_applied`, `no_silent_loss`, `errors_have_causes`, `losses_have_causes` | Own, in `chains` | `test_site_rules` |
| | Each `expect`; `memory`, `nodes_live`, `complete` | Site | |

## What differs

Stricter:

- Every run has the site's rules. Five judges had no ceiling on memory, and most did not look for a node that had ended by itself.
- Every call is recorded before it is made. Nights, bulk and the scenarios could not show which call had hung.
- A wait of exactly 30 s is late everywhere, as it was for chaos. An operator's drain needs a harm for its error.
- Mixed's intruder names the workspace's real owner. It named `local`, which is not, so only the wording of the refusal showed whether the list of users had stopped her.

Other changes, which a second reader should weigh:

- Bulk and chains accept `CheckpointError`, and bulk a failed export, during a fault that takes the store away. Bulk and `delayed` accept `PlacementError` for the move of one of two copies while two holders are drained. Their usual schedules have neither fault.
- When lossless meets a passing error while it waits for its copies, it goes on waiting, where it struck again. `copy_by_hand` waits until every client has worked, and not only one keeper.
- Every agent has a read root and a ready file. Bulk's workspaces are `bulk-one` and `bulk-two`, so that it can run beside chains.

## The scripts that measured

The eight `scripts/measure_*` went, since nothing tested them. `stepwise bench` has `larkspur` with `--faults`, `--copies`, `--save-every` and `--record`, and `checkpoints` and `bulk`.
It has nothing for the cost of one save beside the calm around it, a full save beside ordinary ones, a restore through a narrow link, or the timeline of a remedy. The entries that cite the scripts can be repeated at `77ade63e`.

## A second reading

A model that did not write the merge compared it with `77ade63e`: each rule, and each test's limits, seeds, load and schedule. **With these four things mended, it is as strict.**

| What was weaker | Now |
|---|---|
| A watch on memory that crashed recorded no peaks, so `memory` passed. Chaos, lossless and mixed used to report from the main thread | The watch must end without an error, or `complete` fails |
| The hostile users of `accounts` stopped with the faults, and spared its last requests and its audit | They go on to the end again |
| `--survivable --copies 1` gave one copy, and so excused rollbacks | It has two again, whatever is asked |
| `test_clerks` no longer doctored `bounded` | It does |

No workload's usual schedule leaves out a kind where links can be cut and impaired. The lists of `storms`, `volleys`, `damage`, `backups`, `runbook` and `singles` equal the old ones, in order, so a seed draws from the same list.
Seventeen more doctorings of real records of `accounts` and `turnover` each broke the rule that they should. The changes under "What differs" are sound, the one for moves during `drain_holders` too.
Two are not in that list: `accounts` has the seed 1 by default, where it had 0, though every test gives its own; and under `--survivable` a machine's loss that costs a step breaks `losses`, but no longer `causes` as well.

At a load of 110, the forgery `loss_not_told` of `test_tickets` found nobody to doctor, though the record broke no rule. It looked only at lost steps that were sent once, and the only one was the opening client's. It did so before the merge too.
It now picks the same client whenever there is one, and otherwise another that was told. That was tried on the very record that had failed.

Three other changed tests were read too:

- `a28dff23`: the ONNX tests pass `trainable=`. Their expected values and tolerances are the same, and new tests hold the refusal without it.
- `8480f336`: the seeds of backups include all the old ones, and the floors grew with them.
- `01b01c79`: the seeds of reshards include all the old ones, but the floors stayed, so they ask 6% less of each seed. They measure coverage and are no promise. Why the count fell to 2,999 was not traced.
