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
The evidence from order, the pooling of samples and the budget for columns are gone. Order, and columns left out, caused the false refusals.

**What failed.** The generated histories merged a file with its own copy, so that each witness was there twice and none once. Any one count now serves.

**What stays.** A table in which nine in ten of the rarest rows are the same each day, in every column that is read, is refused: it does hold those rows.

**Cost.** The client reads two columns and the first 4,096 rows of every new file, where it read one column, and only if a file had gone. Of a file of 40 columns that was 10% with 50 row groups, and 45% with five.
An entry grows from 22 words to 40. The old samples cannot be compared with the new, so files that are still there are sampled again, and those that had gone are known only by their footers.
