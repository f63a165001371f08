# Decoding a Parquet page takes memory that nothing counts

**How it showed.** A file of a few kilobytes, whose one row is a list of 25 million zeroes, takes a task of 128 MiB past twice that. So did a large
page or a long footer.

**Cause.** The decoder allocates by what the file says, and has no limit of its own.

**Fix.** Footers and pages are read by our own code, and the decoder sees only a checked schema and pages that have been charged for.

- Of a footer, only the places of the columns are kept, and each row group is reserved first (`footer`).
- A page is charged before it is fetched and before it is decompressed, for as long as any string refers to it (`pages`). It is decompressed into
  the size that it states and no further (`codec`).
- Its repetition levels are scanned for the most values that 1,024 rows can hold, across pages, since that many are decoded at once. That is
  reserved along with a dictionary's entries and the strings of delta encodings (`decoded`).

**Test.** `test_a_row_of_very_many_values_is_counted_before_it_is_decoded`, `test_a_crafted_file_takes_no_more_than_it_is_charged` and their
neighbours in `tests/cluster/test_memory_accounts.py`. `test_every_kind_of_page_gives_the_same_values`, in `tests/cluster/test_awkward_files.py`,
shows that sound files are still read.

**Cost.** A list's repetition levels and a string's prefix lengths are read twice. A file is refused if its task has no room for twice the levels and
values of 1,024 of its rows, or for all the strings of two pages that share prefixes.
