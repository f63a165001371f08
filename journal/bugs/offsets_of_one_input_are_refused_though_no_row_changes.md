# The record of offsets refuses programs in which no row changes

**Found by** the test pass on the last fixes of the clients, at `9d5a3fc6`.

**How it showed.** A fed matrix could not lose or gain a field, and two scoring graphs could not both call their input `ids`. `dd8ab6c7` runs them.

**Cause.** Our new record took an input's name for a feature.

**Fix.** The one input of a step that only scores makes no record. At first a name with several offsets had none either, [which hid real changes](changed_offsets_of_a_fed_matrix_pass.md).

**Test.** `test_a_name_that_tells_no_feature_is_held_to_no_offset`, in `tests/cluster/test_chained_hashes.py`.
