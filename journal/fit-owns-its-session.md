# A loop replays only its own batches

## The problem

`sw.fit` acknowledged losses for the whole program, and then guessed how to replay the steps that callbacks, functions of the index and iterators had run. Fix after fix narrowed that, with
243 lines of recorded steps and about 200 of reviews and doubts. Six ways to end with a wrong model were still open, and each attempt at one broke a program that was right. Their pages have those attempts:
[handed on](bugs/fit_misses_a_step_that_its_callback_handed_on.md), [left out on resuming](bugs/fit_resumes_without_its_callbacks_step.md), [repeated on resuming](bugs/fit_resumes_and_repeats_a_batchs_change.md),
[misplaced](bugs/fit_misplaces_a_change_after_a_failure.md), [past the end](bugs/shorter_fit_accepts_the_loss_of_later_batches.md) and [behind an evaluation](bugs/fit_trusts_disks_that_were_put_back_to_an_evaluation.md).

## The rules

1. While a loop runs, its session refuses every other change and loop, from any thread (`_session/running.py`). Its history is then only batches, and replaying those is exact.
2. Other sessions may write its variables. It raises if a rollback undoes such a write (`_fit/others.py`).
3. It raises if a rollback undoes its batches past the end of this call.
4. The first write after a save and evaluations is not confirmed until a manifest follows it. The ledger keeps what is owed (`ledger::evaluations`).
5. An iterator may not use the session at all, since a generator that has met a fault cannot be asked again.

## Options for other sessions' writes

| Option | Why not |
|---|---|
| A lease in the leader, which refuses them | Clients that share variables are the model |
| Keyed callbacks, or a journal of their steps | Neither can replay a closure, or a result that has expired |
| Raise for any undone step of another session | Loops that share a table would end at every rollback, and so would one beside an evaluator |
| The leader lists the variables that undone steps wrote | It is exact for exact losses, but needs a flag on each step and a field in the log, the wire and the store. It says nothing once the log is lost. Not built |
| A Bloom filter of the written variables in made-up keys | With 30 variables in the loop, 64 bits collide with nearly any step. Not built |
| **Go by keys, and count what they do not explain as a change** | Chosen. It raises needlessly for a step with a key of its own, or with over four updates, that left the loop's variables alone |

## When no keys are left

A loss that is not exact may list nothing. The first design counted gaps among the numbers of the loop's steps, and had the sessions of one process tell its loops of their writes. A second look found five ways in which `fit` still returned 10 for 1,010:

| The other session's write | Why it was missed |
|---|---|
| From another process, with no batch after it before the log was lost | No gap |
| From before the program crashed, and the log was lost while it was down | The gaps went with the program |
| Between a rollback and the loop's next batch, and the log was lost later | The numbers may leap there, so that gap was not counted |
| Under a key such as `night/bonus/0` or `2027/1/8`, in any rollback | It had the form of a batch's |
| A finished loop of another process, with no final save | Its keys were a loop's, but nobody would run it again |

It also raised for a monitor that only read. So the leader now knows the loops (`ledger::loops`), and the gaps and the telling are gone.

- A loop says that it is running before it reads the history, and that it has ended before it returns. Only the keys of a loop that has not ended pass for batches.
- Any other write beside such a loop is recorded in the metadata, and so in every manifest. The first after each save is not confirmed until a manifest has it. A loss that is not exact then has `hides_write`.

| Option | Why not |
|---|---|
| Raise for every loss that is not exact | No loop would resume by itself after a stop of the cluster |
| Raise if the saved history shows writers beside the loop | It misses the first write, and raises for ever after one |
| Hold every answer until that manifest, as rule 4 does | A writer would stop the loop while the store is away |
| Refuse users' keys of the form `A/B/7` | It is the form that they would choose |
| **Hold only the writer's answers** | Chosen. A write that was never confirmed may go untold |

The record has no names, so a write to any variable ends a loop if the log is then lost. A loop that is never finished leaves its workspace paying one manifest for the first write after each save.

A callback could also make its change through a second session, which is the obvious way round rule 1, and a crash before that callback left the change out. That is now refused in the loop's thread, for the loop's variables in the loop's workspace,
so a program may still drive two independent jobs. A thread or a process that a callback starts cannot be told from any other client. The loss of its write is raised, but nothing can say that one was never begun.

Rule 4 was first tried in the leader's memory. It held the answer, but the next leader confirmed the write. While the manifest is owed every answer of the workspace waits, since any could tell of the write.

## Warnings and caveats

| It was | Now |
|---|---|
| A warning for each failed save, without end | Still a warning. A failed save is tried again within 30 s, and after `patience` of them `fit` raises `CheckpointError` |
| A warning if there were no batches, as with an iterator that is used twice | `InvalidRequest`, unless a count of 0 was asked for |
| A warning that a rollback undid others' steps | `StepsLost` for a change. The warning is left for evaluations, other loops' batches and writes to other variables |
| A warning that a rollback undid a drop | `StepsLost` |
| `on_result` silently missed a result that had expired | `ResultExpired` |
| A warning that batches were skipped, or that a pass had been made already | Kept. The first is asked for, and the second is what running a program again means |
| A second loop erased the curves of the first | One curve (`_fit/curves.py`) |

For the curves, counting the batches in the history was the first idea. But a new workspace with the same folder would still have erased them. So the folder itself says where its curves end, in a small file, and its events are read only if that is missing.
Two programs still erased each other's points, since each numbered its own from the end that it had first read. Points now get their steps when they are written, under a lock, and go to one file.

## Tests and programs that the rules made invalid

`tests/client/test_fit_callbacks.py` had 43 tests, nearly all of the replay. Each kind is now shown to be refused, with nothing lost:

| The old tests | Their refusal |
|---|---|
| A callback's step, write, upload or drop is replayed, or raises, after a rollback. The order, the memory and the cost of that replay | `test_a_callbacks_change_is_refused_and_a_rollback_loses_nothing`, `test_a_change_after_the_callbacks_save_is_refused_and_a_fault_loses_nothing` |
| A change keeps its place behind a batch that is retried, or whose failure was caught | `test_no_change_passes_a_batch_that_is_retried` |
| A function or an iterator changes variables, and the loop resumes or rolls back | `test_a_loop_that_resumes_has_no_change_to_repeat_with_a_batch` |
| A loop in a callback | `test_a_second_loop_on_the_session_is_refused` |
| A crash before the callback | `test_a_program_that_could_crash_before_its_callbacks_change_is_refused_if_it_does_not`, and the next, which makes the change between two loops |
| An iterator's step meets a fault | `test_an_iterator_may_not_use_the_session_and_a_function_outlives_the_fault` |
| A step handed to another session, or one "beside" the loop, which it used to go on without | `tests/client/test_fit_beside_others.py` |

The program that first showed [a rollback that a callback had acknowledged](bugs/fit_misses_a_rollback_that_its_callback_acknowledged.md) adds to a plain variable in its callback and runs a loop there, so it is now refused.
`test_it_replays_a_rollback_that_its_callback_has_accepted` keeps its case. A program that is tried again with a shorter call must now acknowledge first, which `test_fit_names.py` shows.
The coordinator's two tests that training follows an evaluation without the store now show the opposite.

## A second look at the changed fault tests

| Test | Verdict |
|---|---|
| The coordinator's two reversed tests of evaluations | Stricter. They had allowed a write to be confirmed without the store, which old disks could hide. Four tests now hold it back, one under the next leader, and two show what still needs no store |
| `a_step_that_outlasts_every_lull_between_faults_fails_in_the_end` | Ten attempts are still required, at lulls of 31 s. At 20 s it requires exactly two, which is the promise that was withdrawn |
| `a_long_step_whose_link_keeps_being_reset_ends` | At 13 s it must outlast two resets where it was three, and end by the third where it was the tenth. At 600 s it must outlast nine where it was three. Two periods are new |
| `test_fit_callbacks.py` | Each old kind is refused, and each refusal's test checks the final value after the same fault. The cases of a step that is handed on were weaker than they looked, as above |

`Stalls::repeats_in_vain` needs one step to repeat over 15 s of work, so it cannot fail a step that fits between faults 10 s apart. But the test of that, `a_backlog_of_steps_that_fit_between_faults_outlasts_any_number_of_them`,
failed for steps of 6 s by an older rule. Steps are launched together, so an undone attempt was charged with the work of those that had committed ahead of it. It now counts from that commit.
500 fresh seeds of `relapses` and 900 of all families passed with that.
