# The drop of a damaged variable took the others too

**Found by** the test pass on the last fixes to the store. `0885519f` caused it, and no release had it.

**How it showed.** The parts of two variables were away for a while, and one was dropped. The other went to its first value, and stayed there when its part came back.

**Cause.** A drop gave the workspace up if nothing else in it could be loaded, without knowing that it never could be.

**Fix.** That commit is undone, with its test. So [the bug that it half fixed](finished_loop_saves_first_values_in_place_of_its_lost_final_save.md) was wholly open again.

**Test.** `test_the_drop_of_a_damaged_variable_spares_one_whose_part_is_only_away`, in `tests/cluster/test_drops_beside_damage.py`.
