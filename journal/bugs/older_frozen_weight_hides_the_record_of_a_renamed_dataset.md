# A weight from an older night hid the model's record

**Found by** the test pass on the last fixes to clients, with random histories of three nights. One form came from [the fix for untrained weights](weights_that_a_dataset_never_trains_void_its_record.md), and the rest were older.

**How it showed.** A warm start took one weight from an older night. If the dataset had a new name, all the old files were trained on again. If it had not, that weight missed the nights between, or the night was refused, by the order of its compiles.

**Cause.** A compile with two sources took the first one's weights to be gone, since they were not made yet. So the second replaced its origin and dropped its record. And a whole model's record was not compared with those of the other trained weights.

**Fix.** The weights that a compile is about to make count as held, and the records are compared.

One case was left in those histories: a lone weight that came by `from_checkpoint` into a new model, whose dataset had another name, was trained on its source's files again. Under the same name that was refused, and now it is under any. No row was then trained on twice in 600 histories.

**Test.** `test_a_weight_from_an_older_night_never_hides_the_models_record` and the next, in `tests/cluster/test_data_untrained_weights.py`.
