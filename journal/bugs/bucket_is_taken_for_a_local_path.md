# A bucket was taken for a local path

**Found by** the test pass on what had not been tried.

**How it showed.** `session.export("s3://...")` raised a bare `FileNotFoundError`. `stepwise convert` said "Missing bucket name", and left a folder named `s3:`.

**Cause.** Both write only local files, and read the address as a relative path.

**Fix.** Both refuse an address, and say why.

**Test.** `test_a_bucket_is_refused_by_name` and `test_an_export_to_a_bucket_is_refused_by_name`.

**Cost.** None.
