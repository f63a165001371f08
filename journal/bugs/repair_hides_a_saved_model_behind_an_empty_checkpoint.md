# A repair hid a saved model behind an empty checkpoint

**How it showed.** A workspace was saved and its variables were dropped. After the store was put back, `stepwise export` wrote a file with no weights,
and a warm start failed.

**Cause.** The leader saved the present state of every workspace, whether or not its checkpoint lacked anything.

**Fix.** The leader saves unasked only if a variable that exists needs a damaged part. If no step has run since the damaged checkpoint, the repair
keeps its dropped variables, damaged or not. So an export has them, or says that it cannot.
That first left out a dropped variable that a rollback would bring back, and seed 7270000455 of `backups` then lost a save. Such a variable now counts too.

**Test.** In the coordinator's `tests/repairs/rewrites.rs`: `a_checkpoint_that_is_whole_is_not_repaired`,
`a_repair_keeps_the_variables_that_were_dropped_after_the_save` and `no_empty_checkpoint_hides_that_a_dropped_variable_went_with_the_store`.
That seed's case is `a_repair_is_made_if_only_a_variable_that_a_rollback_would_bring_back_lacks_parts`.
