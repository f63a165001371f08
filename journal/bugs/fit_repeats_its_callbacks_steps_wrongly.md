# `fit` runs its callback's steps again out of order, or against its wish

**How it showed.** Three loops ended with other values than an undisturbed run, and with no error. In one, `on_result` called `submit` and then `run`, and a rollback followed.
In another, both `on_result` and the iterator made changes, and there were two rollbacks. In the third, `on_result` saved, tried a change and restored, and the loop brought the change back.

**Cause.** The loop [ran undone steps again](fit_raises_for_a_callback_that_sets_the_learning_rate.md) in the order in which their answers had first come.
But `run` can have its answer before an earlier `submit` does, and a callback that is called again comes before the iterator's later steps. The loop also took every undone step to be wanted.

**Fix.** It orders the steps by when they were last submitted. If a call restores or acknowledges a loss, the steps which that call has made so far are not run again, so the loop raises `StepsLost` if they are undone.

**Test.** In `tests/client/test_fit_callbacks.py`, `test_it_runs_steps_again_in_the_order_submitted_though_their_answers_came_in_another` and the two after it.

**Cost.** A callback that takes back its own change ends the loop with `StepsLost`.
