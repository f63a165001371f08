# A compile overtakes its session's save

**Found by** the fourteenth check of the promises, as a lead.

**How it showed.** A checkpoint of `start_save(keep=...)` had a variable that its session compiled afterwards.

**Cause.** The save waited for its session's earlier steps, and the compile waited for nothing.

**Fix.** A compile that would make a variable waits until its session's earlier saves have their places. So does a step that would make a dropped variable again.

**Test.** The coordinator's `a_save_has_no_variable_that_its_session_makes_afterwards` and `nor_one_that_a_later_step_makes_again`.

**Cost.** Such a compile or step waits for the steps that are ahead of that save, though not for the store.
