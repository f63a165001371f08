# A step hung on a silent file on S3

**How it showed.** The server accepted each read of one Parquet file and never answered it. The step waited for two minutes.

**Cause.** Data was read under `Bucket::watched`, which took an answer about another object for life.

**Fix.** Data is read as parts are. The request is hedged, and fails when its answer or its next bytes have not come for 15 s.

**Test.** `test_a_silent_object_is_an_error_though_its_server_answers_all_else`, in `tests/cluster/test_awkward_files.py`.
