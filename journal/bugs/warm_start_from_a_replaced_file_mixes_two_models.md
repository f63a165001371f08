# A warm start from a file that is replaced mixes two models

**Found by** the test pass on untried promises, at `f863f90e`. `dd8ab6c7` has it too.

**How it showed.** The file was replaced between two compiles. The table was then of the old one and the top layer of the new, with no error.

**Cause.** A file's version was compared only between state and its variable.

**Fix.** A compile that makes a variable from another version than the graph's other variables of that path is refused. The old version is gone, so it cannot be pinned as a checkpoint is. The new variables are dropped, or a rerun would accept them. A client that is killed between making and dropping them leaves them.

To compare at every compile would need no drop, but would refuse workspaces that have long had such variables on purpose.

**Cost.** A model that gains a weight from a file that has been rewritten must remove `init` from its older weights, or use another path.

**Test.** `test_a_model_does_not_start_from_two_versions_of_a_file`, in `tests/cluster/test_table_kinds.py`.
