# A lookup by no ids with a long axis failed on a cluster

**How it showed.** Ids of shape (2**32, 0) gave an empty result in `sw.serial()`, and "0 ids are too many for one step" on a cluster.

**Cause.** A route's map kept each length in 32 bits, and refused longer ones.

**Fix.** It keeps each length in two words. Only the number of ids is limited.

**Test.** `test_a_lookup_by_no_ids_may_have_a_very_long_axis` in `tests/client/test_odd_values.py`.
