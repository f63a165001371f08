# A save hung on a store that took no writes

**How it showed.** An S3 server answered reads and no writes. `save()` neither returned nor raised for two minutes.

**Cause.** `Bucket::watched` kept a request alive for as long as the server answered a HEAD of another name. The leader took a request that had not
failed for one that was alive.

**Fix.** The probe is gone. A request fails after 15 s without progress of its own: for a write, the socket taking more of its body than any earlier
try got rid of, and otherwise its answer. The S3 client does not show a body's progress, so writes of over 64 KiB go through an HTTP client of our
own, with the same settings (`checkpoint::progress`).

**Test.** `a_write_or_a_listing_goes_on_for_just_as_long_as_its_own_bytes_move`, in `crates/checkpoint/tests/store.rs`.

**Cost.** A server that takes a whole part and then needs over 15 s to answer now counts as silent. So does a link on which one write's last buffers,
about half a megabyte, take that long. Large writes no longer shuffle the server's addresses.
