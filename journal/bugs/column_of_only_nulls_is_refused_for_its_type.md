# A column of only nulls is refused for its type

**Found** at `dd8ab6c7`, as a lead of the test passes.

**How it showed.** A day in which a column of text had only nulls was written with integers there, and the dataset was refused for having two meanings.

**Cause.** Only Parquet's own type for nulls counted as having no meaning.

**Fix.** So does any column whose statistics say that it has only nulls.

**Test.** `test_a_column_of_only_nulls_may_have_any_type`, in `tests/cluster/test_data_values.py`.

**Cost.** None.
