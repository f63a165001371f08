# `sw.fit` blames the wrong rollback

**Found by** the thirteenth check of the promises, as a lead.

**How it showed.** After two quick rollbacks, `fit` said that the first had undone steps from before the loop. It had undone only the loop's own, and the error lacked the second.

**Cause.** The history was read after the second, and judged against the first. With both in hand, the message named the last, however shallow.

**Fix.** Before it raises, the loop asks for later losses and takes them in. The message names the rollback that went furthest back.

**Test.** `test_a_loop_blames_the_rollback_that_undid_the_steps_before_it` in `tests/client/test_programs_run_again.py`.

**Cost.** One more request before such an error.
