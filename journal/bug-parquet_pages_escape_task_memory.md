# Decoding a Parquet page takes memory that nothing counts

**How it showed.** A file of a few kilobytes, whose one row is a list of 25 million zeroes, takes a task of 128 MiB past twice that. So did a large
page or a long footer.

**Cause.** The decoder allocates by what the file says, and has no limit of its own.

**Still open.** A footer now reserves 8 times its length while it is decoded, and then what it really takes. A page reserves the sizes that its header
states. That leaves what the decoder makes of a page: a row's levels and values, a dictionary's entries, and the lengths of delta encodings. A crafted footer can
take a few times what it reserves. A header can also lie, since gzip and framed LZ4 are decompressed to their end, and a repeated field overrides the first. No hook in the decoder comes before those
allocations, so a fix needs a reader of pages and levels of our own, or a process for decoding.

**Test.** `test_a_row_of_very_many_values_is_counted_before_it_is_decoded`, in `tests/cluster/test_memory_accounts.py`, is expected to fail.
`test_a_page_is_counted_before_it_is_decompressed` and `test_a_footer_is_counted_before_it_is_read` show what is mended.

**Cost.** A file is refused if its task has no room for 8 times its footer.
