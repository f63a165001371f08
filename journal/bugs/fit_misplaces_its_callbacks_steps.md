# `fit` put its callback's steps in the wrong place, or had them made twice

**How it showed.** Random loops recorded the order of all their steps, while answers were lost and checkpoints were restored. These ended otherwise than an undisturbed run, with no error:

| The case | Cause | Fix |
|---|---|---|
| `on_result` restores, and the iterator or a later `on_result` makes a change | The loop looked for such a loss only as it submitted a step, so it first called the program on the restored state | It looks before each call too |
| A restore goes back, and another goes forward again | The later checkpoint held a callback's step that the first loss had undone, and the loop called for it again | It remembers such keys, and raises `StepsLost` if one comes back |
| A loop runs inside `on_result`, and a fault meets the outer loop's batches in flight | The inner loop dealt with the fault, and its steps overtook those batches | It first waits for them, and raises their error to the outer loop |
| The program has seen a failure | The loop let its batches in flight run down, so that the next callbacks' steps came early | It waits for all of them, and then retries or goes on |
| A step is run again, its answer is lost, and two more rollbacks follow | It [kept the turn](fit_repeats_its_callbacks_steps_wrongly.md) of one that is due, which is last | It gets a turn once the history shows it |

**Cause.** As in the table.

**Fix.** As in the table. The random loops then ended as they do undisturbed, or raised.

**Test.** In `tests/client/test_fit_callbacks.py`, from `test_a_step_whose_second_answer_was_lost_keeps_its_place` to `test_its_callback_keeps_its_place_after_the_program_has_seen_a_failure`.

**Cost.** A restore that goes forward can end a loop whose callback makes changes. If an iterator of batches runs a loop of its own, a fault of the batches in flight ends the outer loop, as it does when an iterator's plain step meets one.
