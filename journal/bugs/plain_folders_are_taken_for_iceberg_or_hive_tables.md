# Plain folders are taken for Iceberg or Hive tables

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** `metadata/item_metadata.json` and `base_20270103/` shut out plain files.

**Cause.** The patterns were wider than those formats' names.

**Fix.** They are narrower, and `plain_files=True` overrules a guess from a name.

**Test.** `test_everyday_names_are_not_taken_for_tables`, in `tests/cluster/test_data_values.py`.

**Cost.** A Hive table with ten million writes or more is no longer known by its folders.
