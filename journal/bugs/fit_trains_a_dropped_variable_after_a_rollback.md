# `fit` trained a dropped variable after a rollback

**How it showed.** A user dropped a saved variable, declared it afresh and called `sw.fit`. A task died before the first checkpoint, and `fit`
replayed its batches on the old weights without a word.

**Cause.** The rollback undid the drop, although that came before every step that it undid, and a loss said nothing of drops.

**Fix.** Such a drop now [stands](dropped_variables_return_and_crowd_out_a_saved_model.md). One that is undone, because an undone step came before
it, is named in `Loss.undone_drops`. `fit` then raises `StepsLost` if its graph has that variable, and warns otherwise.

**Test.** `test_fit_goes_on_with_the_variable_that_replaced_a_dropped_one` and `test_fit_stops_if_a_rollback_has_undone_the_drop`, in
`tests/cluster/test_drops.py`. The first gave 5,041 in place of 140.

**Cost.** A loss has one more field, in messages and in manifests.
