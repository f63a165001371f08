# `fit` trains on without a step that its callback handed to another thread or session

**How it showed.** An `on_result` had a thread pool change a variable at batch 4, just after a save. A rollback to that save undid the change, and the loop ended with 10 where an undisturbed run gives 1,010.
So it did when the callback used a second session. It warns that a step which is not its own was undone, but after a lost log nothing lists the step, and only the report's `losses` shows anything.

**Cause.** A loop [knows its callback's steps](fit_trains_on_without_its_callbacks_step.md) by the thread and the session that submit them. Any other step looks like that of a job which shares the workspace,
and which recovers by itself.

**What was tried first.** We built a fix that takes any thread's step for the callback's if it is submitted during the call, and undid it. It mended a callback that waits for its thread, but one whose thread came a moment later still ended with 10.
It also takes in whatever an unrelated thread happens to submit just then, so the loop would repeat, or raise for, steps that their owner runs again too. Nothing tells those two kinds of thread apart,
and a second session may be in another process. To raise for every undone step of others would end loops that share a workspace at each rollback.

**Fix.** Now [a loop replays only its own batches](../fit-owns-its-session.md). The session refuses the step from any thread, and `fit` raises if a rollback undoes another session's.

**Test.** `test_a_callbacks_change_is_refused_and_a_rollback_loses_nothing`, in `tests/client/test_fit_callbacks.py`, and `tests/client/test_fit_beside_others.py`.
