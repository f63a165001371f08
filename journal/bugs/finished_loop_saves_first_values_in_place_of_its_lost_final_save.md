# A finished loop saved first values in place of what it had trained

**Found by** the test pass on the fixes to the store, at `0885519f`, with a final save that was lost. No fault is needed: drop a variable of a finished loop, run the program again, and `sw.fit` reported its batches as done.

**Cause.** A drop leaves the steps standing, and the loop went by its keys alone.

**Tried, and undone.** We had the drop roll the workspace back to step 0, if every checkpoint was damaged and no shard had anything that a step wrote. That [lost saved rows](drop_of_a_damaged_variable_takes_the_others_too.md) whose parts were only away, which is worse.

**Fix.** The loop [holds the workspace's record of drops against its last batch](../what-a-rerun-must-not-pass-over.md#a-drop), and refuses.

**Test.** `tests/client/test_fit_after_drops.py`.
