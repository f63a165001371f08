# A bucket's address with a wildcard reads other files

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** `day=1?` read day 1, and `clicks[1].parquet` read `clicks1.parquet` too.

**Cause.** Any `?` began a query, and a name counted as existing only if listing it gave something.

**Fix.** A query begins only before a setting's name. An object is asked for before its name is taken for a pattern. An empty `.parquet` object is an error, as in a folder.

**Test.** `test_a_bucket_gives_the_files_that_a_folder_does`, in `tests/cluster/test_data_columns.py`.

**Cost.** One more request for each pattern.
