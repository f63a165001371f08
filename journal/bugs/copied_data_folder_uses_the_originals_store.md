# A copy of a data folder used the original's store

**How it showed.** A local cluster was started once with `--store DATA/store`. A copy of its data folder then wrote its checkpoints there,
and not in its own store.

**Cause.** [The record](up_forgets_its_store_and_tls.md) kept the absolute path of any store that was named, even the folder's own.

**Fix.** The folder's own store is not recorded, by whatever path it is named.

**Test.** `test_a_copy_of_a_data_folder_has_its_own_store_even_if_that_was_named`, in `tests/client/test_files.py`.
