# An S3 server that answered only probes held calls for minutes

**How it showed.** While S3 stalled on objects' contents and still answered a HEAD, a step and a save each waited 120 s for their error.

**Cause.** That of [the save that hung](save_hangs_on_a_store_that_takes_no_writes.md): an answer about another object counted as life.

**Fix.** The same. Only a request's own bytes count.

**Test.** `a_write_or_a_listing_goes_on_for_just_as_long_as_its_own_bytes_move`, in `crates/checkpoint/tests/store.rs`, and
`test_a_silent_object_is_an_error_though_its_server_answers_all_else`, in `tests/cluster/test_awkward_files.py`.
