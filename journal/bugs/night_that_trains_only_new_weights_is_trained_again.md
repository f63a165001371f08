# A night that trained only new weights was trained on again

**Found by** the test pass on the last fixes to clients. `f19ea620` had it, and `dd8ab6c7` did not.

**How it showed.** Tuesday trained only a `new=` tower, and then scored with Monday's weights too. Wednesday started from Tuesday, and trained the tower on Tuesday's file again.

**Cause.** Monday's weights came after the dataset had moved, and passed for the whole model. So Wednesday took Monday's record, though the tower had another.

**Fix.** A source whose dataset has moved hands on a record that it has not followed only if that equals its own. Otherwise `fit` asks which files were read, which is right: the two halves have had different ones.

**Test.** `test_a_night_that_trains_only_a_new_weight_does_not_hand_on_its_sources_record`, in `tests/cluster/test_data_untrained_weights.py`.

**Cost.** A warm start is also refused from a used workspace whose whole model was replaced and then not trained.
