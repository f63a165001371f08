# A finished loop saves first values in place of its lost final save

**Still open.** (wrong answer) If a loop's final save is lost, as when a backup that lacks its workspace is put back, and you drop its variables and run it again, `sw.fit` may count it as done and save their first values, with only a warning that a later checkpoint stands in. Run it under a new name, or drop the workspace.

**Found by** the test pass on the fixes to the store, at `0885519f`.

**Cause.** A drop leaves the steps standing, and `FinalSave` takes any later state for the loop's.

**Tried, and undone.** We had the drop roll the workspace back to step 0, if every checkpoint was damaged and no shard had anything that a step wrote. That [lost saved rows](drop_of_a_damaged_variable_takes_the_others_too.md) whose parts were only away, which is worse. Nor could it cover a workspace with a live shard.
`FinalSave` could refuse when a variable that the loop writes replaces a saved one. That was not built: the sign goes with the next save, and an unfinished loop would need it too.

**Test.** `test_a_finished_loop_does_not_end_in_a_variable_that_was_made_afresh`, in `tests/open_bugs/test_open_backups_and_copies.py`.
