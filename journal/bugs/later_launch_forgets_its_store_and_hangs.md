# A later launch forgets its store

**How it showed.** Found by the independent test pass on operating. Without `--store` it hung for an hour, or with fewer masters started from nothing.

**Cause.** Only `up` recorded its store, and a launch never looked at the leader's error.

**Fix.** Both use `cli::local::known_store`. A launch refuses a location that does not show the recorded identity, and fails once the leader's store has failed for 15 s.

**Test.** `test_the_folder_remembers_its_store_and_takes_no_other` in `tests/launch/test_later_launches.py`.

**Cost.** The data folder has a new file, `launch.json`, and the status has one more field.
