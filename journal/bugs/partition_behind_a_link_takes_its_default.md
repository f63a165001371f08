# A partition behind a link takes its default

**Found by** the second test pass on the clients, as a lead.

**How it showed.** With `latest` linked to `day=5`, an optional column `day` was read as its default, with no error.

**Cause.** Partitions come from the path as it was given.

**Fix.** A column that a file lacks is refused if the real path of its folder has that partition. To follow the link instead would change how the record knows files that it has read, and the real path may not exist on the tasks.

**Test.** `test_a_partition_that_a_link_hides_does_not_take_its_default` in `tests/cluster/test_data_values.py`.
