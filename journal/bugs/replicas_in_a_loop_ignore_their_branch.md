# Replicas in a loop ran although their branch was not taken

**How it showed.** A replicated lookup, in a `sw.cond` inside a `sw.scan`, failed the step on padding, and its rows decayed, although the condition
was false.

**Cause.** Crossings between replicas are made once, before the loop, and were guarded for no condition in a loop.

**Fix.** They are guarded as anywhere else, unless the condition depends on the loop's carry or rows.

**Test.** `test_replicas_in_a_loop_run_only_if_a_condition_from_outside_it_holds`, in `tests/client/test_untaken_branches.py`.
