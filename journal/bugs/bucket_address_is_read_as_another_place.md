# A bucket's address is read as another place

**Found by** the test pass on untried promises, at `f863f90e`.

**How it showed.** After an export to `s3://b/run#1`, `s3://b/run#2` loaded its weights. A store of `Path("s3://b") / "x"` confirmed saves into a local folder called `s3:`.
`from_file` took a dataset's `?secret_access_key=` for part of the name, and its error showed that.

**Cause.** A store's address is a URL, which ends at `#`, and all that has no `://` was a folder.

**Fix.** All three are refused. An export refuses a destination with an escape such as `%3A`, which other tools would take as it stands. Stores and loads still decode it: their data lies under the decoded names, and a refusal would stop a cluster in its upgrade. `sw.fit` refuses a bucket as its `logdir`.

The program that showed it still fails, for the empty folder that `sw.local` makes before it is refused.

**Cost.** A store whose address has a `#`, or that lies in a folder called `s3:`, must be named otherwise.

**Tests.** `test_an_address_that_would_mean_another_place_is_refused`, `test_an_export_goes_under_no_escape_that_could_be_meant_as_it_stands` and `test_a_file_of_first_values_takes_no_secret_in_its_address`, in `tests/cluster/test_bucket_addresses_and_answers.py`.
