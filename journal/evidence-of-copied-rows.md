# Evidence of copied rows

**Problem.** [The first samples](bugs/rows_repacked_elsewhere_are_trained_again.md) erred both ways. Two kinds of daily table were refused every night, and one sorted file passed for 8 seeds of 8.

No rule can be exact. If a file has few distinct rows, a merge of it and an unrelated day can have the same bytes. So the default remains the plain rule that refuses new files while a known one is gone.
Evidence is for a copy beside its original, and for a merge in spite of `files_expire`.

| Option | Why not |
|---|---|
| Only plain rules, by footers and counts | A sorted copy beside its original looks like any new file, and copied rows are promised to be refused |
| A sum of the hashes of all rows | It shows only a copy with no other rows, and the client would read everything |
| Compare with the original on a suspicion | With `files_expire` it is gone |
| A hash of every row | Eight bytes a row, for good |
| **32 rare whole rows, and a sum over two columns** | Chosen |

Unrelated rows hold a given row exactly once, or any other given number of times, with a probability of at most 1/e, whatever its frequency. So 29 of 32 are proof at the old limit of 1 in 10^8, with no estimate.
Good and Turing's estimate only lowers that for a copy that lacks some rows. It is not used if a witness's id is there with other values: a copy changes no row, and a table of the same users each day has no twins though its ids all return.
If ids have one row each, one changed row rules a copy out. The pooling of samples and the budget for columns are gone.

**What failed.** The generated histories merged a file with its own copy, so that each witness was there twice and none once. Any one count now serves.

We had also deleted the evidence from order, since runs of eight rows caused false refusals. A test pass then trained twice on a plain concatenation of files with no rare row, which `dd8ab6c7` had refused.
So a run is back, but of up to 4,096 whole rows, and only if its start is no stretch of equal ones.

**What stays.** [Days that differ in none of the sampled rows are refused](bugs/days_that_hardly_differ_are_refused_as_copies.md). A file with no rare row that is sorted among new rows passes, beside its original or with `files_expire`.

**Cost.** The client reads two columns and the first 4,096 rows of every new file, where it read one column, and only if a file had gone. Of a file of 40 columns that was 10% with 50 row groups, and 45% with five, where it had been under 10%.
An entry grows from 22 words to 42. The old samples cannot be compared with the new, so files that are still there are sampled again, and those that had gone are known only by their footers.
