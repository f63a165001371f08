# Files read under 0.2 are trained on again after the upgrade

**Found** at `dd8ab6c7`, by the test pass on operating.

**How it showed.** After one night without `only_new`, a night with it read all the older days again.

**Cause.** The first ledger did not say that anything had been read before it.

**Fix.** It is marked as partial until `resume` is called with `only_new`. A ledger that `dd8ab6c7` has already begun has nothing by which to tell.

**Test.** `test_a_workspace_that_kept_no_record_must_say_what_it_has_read`, in `tests/cluster/test_data_nights.py`.

**Cost.** One call of `resume`.
