# Rows that are repacked into another folder, or with new rows, are trained on again

**How it showed.** With `only_new`, two files that had been read were merged into another folder, or with a third that was new. Their rows were read twice, and nothing raised.

**Cause.** The ledger knows files, not rows. `refuse_rewritten` compares only the counts of rows that have left and entered one folder.

**Options.** By counts, both cases look like a folder whose old files expire as new ones come, which is ordinary, so refusing whenever a file goes would stop such a job every night.
The footers' ranges cost nothing, but prove nothing either: without a column of times, 24 new files cover an old one's ranges in three columns 78% of the time, and a column of row numbers always does.
A hash of every row would have the client read everything.

**Fix.** The ledger (format 2; format 1 still opens, and gains samples of the files that are still there) keeps a hash of each file's first eight rows, over one column that tells rows apart and the
smallest others, such as the label. When a known file is missing, or a new one begins with a sampled row, the new files are searched, by that one column first. A sample counts as found only if chance would
explain it less than once in 10^8 times: in order, by the rows' own frequencies; in any order, by Good and Turing's estimate from the new rows. So data with few distinct rows is never refused.
`fit` then raises, since it cannot read part of a file. [The guide](../../docs/data.md#the-next-night) lists what a sample cannot show.

**Tests.** `test_nor_one_into_another_folder_or_with_new_rows` and the three after it, in `tests/cluster/test_data_nights.py`.

**The first sample was too common.** It was a file's first eight rows. A review compacted two files of Zipf-distributed users and items, sorted by user, and they were trained on again: out of order,
only a row that occurs once is evidence, and nearly all eight must be. A rare row there also matches by chance about one time in seven, so even eight of eight is no proof.

| Tried, on three such files of 30,000 rows merged with a fourth | Noticed |
|---|---|
| The first eight rows | 0 of 4 |
| The rarest eight adjacent rows among the first 4,096 | 0 of 4 |
| The same, and samples that match nearly whole count together | 14 of 24 |
| **The first eight and the eight rarest, as two samples, likewise together** | 24 of 24 |

A file's entry grows from 14 words to 22. One such file that was sorted alone, with new rows, could still pass, so [these samples were replaced](../evidence-of-copied-rows.md).
