# A boolean partition gets another key from another writer

**Found** at `dd8ab6c7`, by the test pass on leads.

**How it showed.** `mobile=true` and `mobile=True` gave two keys.

**Cause.** A folder's value has no type, and is text unless it spells an integer.

**Fix.** An id's spelling is one of its meanings, so two are refused, within a dataset and from night to night. Giving both one key would have moved trained rows in silence.

**Test.** `test_folders_that_spell_an_id_in_two_ways_are_refused`, in `tests/cluster/test_data_values.py`.

**Cost.** Such folders must be renamed.
