# Partition ids that became floats get other keys

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** `shop=10.0` got a hash for its key, and `shop=10` got 10.

**Cause.** A folder's value is text unless it spells an integer, and a key may be a number in one file and text in another.

**Fix.** Two spellings of an id are refused, within a dataset and from night to night. Reading `10.0` as 10 would have moved the trained rows of `version=1.0` in silence, and tasks of two releases would have read different keys.

**Test.** `test_folders_that_spell_an_id_in_two_ways_are_refused`, in `tests/cluster/test_data_values.py`.

**Cost.** Such folders must be renamed.
