# A refused launch deletes the logs of a running cluster

**Found by** the second test pass on the operator's tools.

**How it showed.** A launch in the folder of a running `stepwise up --masters 3` failed, after it had deleted two masters' folders.

**Cause.** The two commands took different locks.

**Fix.** A launch takes both, before it changes anything. `stepwise up` also refuses the folder of a stopped launch, where it waited 180 s for a leader and left a record that misled `stepwise export`.

**Test.** `test_a_launch_leaves_the_folder_of_a_running_local_cluster_alone` in `tests/launch/test_later_launches.py`.

**Cost.** None.
