# The endpoint in an address loses to the environment's

**Found by** the test pass on untried promises.

**How it showed.** With `AWS_ENDPOINT_URL_S3` set, a store and an export went to that server, though their addresses had another `?endpoint=`.

**Cause.** The S3 client ranks its setting for S3 alone above the general one, wherever each came from.

**Fix.** An address's `endpoint` sets the one for S3.

**Cost.** A cluster that had both now uses the other server, and refuses it for want of its `identity`. Take the `endpoint` out of its address.

**Test.** `test_the_endpoint_in_an_address_outranks_the_environments`, in `tests/cluster/test_bucket_addresses_and_answers.py`.
