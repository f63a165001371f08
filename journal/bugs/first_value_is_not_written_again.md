# A first value that went with the store was not written again

**How it showed.** A variable was made from an array, and the store was put back before any save. After a task's restart, the variable and every save
gave `CheckpointError`.

**Cause.** A repair was owed only by a workspace that had a checkpoint.

**Fix.** An inspection also looks for the first values of the variables that the checkpoint lacks. If one is missing, the repair saves those rows from
the shards. A value that neither the store nor any shard has is still lost, and the variable must be dropped and made again.
It no longer holds up the repair of the other variables. The scrub reads those first values too.

**Test.** In the coordinator's `tests/repairs/rewrites.rs`: `a_first_value_that_went_with_the_store_is_saved_from_the_shards` and
`a_first_value_that_is_lost_for_good_holds_up_no_repair_of_the_other_variables`.
