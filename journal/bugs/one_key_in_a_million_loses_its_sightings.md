# About one key in a million, such as 2861082, is admitted long after `admit_after`, even in an empty table

**Found** at `dd8ab6c7`, by the independent test pass on arithmetic.

**How it showed.** Key 2861082 needed six sightings for `admit_after=2`.

**Cause.** A free counter matched a key whose tag is 0.

**Fix.** Only counters with a count match.

**Test.** `test_a_key_whose_tag_is_zero_keeps_its_sightings` in `tests/cluster/test_table_upkeep.py`.
