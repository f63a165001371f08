# Files and columns from night to night

**Problem.** A dataset was one hash of all its files. So one late file made every file new, and a finished night was trained again in silence. To tell copies from
look-alikes the client read every byte, and a mended file needed a mark that was found by parsing an error's text. Nothing compared the files' schemas: times changed
unit, an id changed its row when it became text, and a Delta table's deleted rows were trained on.

## What a workspace remembers

A ledger has four words for each file that was begun: hashes of its path, of its footer and partitions, and of its bytes or time, and a status. Only the step that takes the
position to other files writes it. Whether the last files are finished follows from the position, so that commits with the weights and a training step does no more work.

| Option | Why not |
|---|---|
| The last batch's step writes the finished files, as first proposed | Every step would carry the update and its condition, and an unfinished pass would still need a record |
| One variable of fixed size | 200 files a day fill 65,536 rows in a year, and to forget a file is to train on it again. Pages of 8 KB are added as needed |
| Make `only_new` the default | The graph is built before there is a session, so every batch's length and `data.steps` would be unknown. The default raises instead, and names both ways on |
| Choose the files when the graph is built | That needs a session, and a restore would leave the graph wrong |

So with `only_new` the operation takes a third input, a bit for each file. There are two sets of bits, for the unfinished pass and for the new files, so that one `fit` does both.
Two are enough: a second pass that has not begun can take more files, and once it has begun the first is finished.

`restart` is refused with `only_new`. A program that is run again puts each loop's position back from a key, which does not say which files were chosen.

## Copies and look-alikes

Equal footers almost always mean a copy, but labels that flip in an uncompressed file leave the footer as it was. Hashing in the tasks would decide it, but needs the old
files' hashes before anyone knows that they are wanted, and so a second reading of every file. A sample tells some new files, but takes a page that was mended inside it for new data.
We refuse: a large file with a known footer and another time or ETag stops `fit` until the program calls `resume` or `restart`. The cost falls on copies that do not keep times, which used to be read on.
The sample, the digests and the marks of damage are gone. So the look-alike and mended-file tests now show the refusal, and then the same outcome as before.

## Ids as text

Hashing `"42"` as `42` needs no state, but would scramble every model that was trained on numeric strings. So `hashed` is unchanged, mixed files are refused, and `ids=` says which form to
use. `key` is new and has no such models, so it takes the integer. The ledger holds each column's kind for the next night.

## Tables with a log

Reading them through `deltalake` or `pyiceberg` gives a list of files, but deletion vectors, delete files and renamed columns still make those files wrong. All are refused by name.

## Fingerprints

An operation's bytes are in its keys' fingerprints. `Reading` and `Sequence` replace two `Option<u64>` fields and begin with the same two variants, so an unchanged dataset's step is the same work.
A workspace of the last release has no ledger, so on its first night a late file cannot be told from a new set.
A loop that `1ba85748` had left at batch 7 of 20 was resumed by this code, and each row came once.

## Warm starts and durations

A job that begins each night in a new workspace has a new ledger. So the first page of the source's ledger is copied with the model, and `fit` compares the columns' kinds with it.
Its test found that stating `ids=` for unchanged files was not recorded. A duration's unit is only in the Arrow schema, of which the client at first read three kinds of table by hand, since it need not have pyarrow.

## CSV

pyarrow's own inference drops leading zeroes, takes `NA` for a null and goes by the first block. So it reads everything as text, and a first pass sorts each column's distinct values into forms.
It also drops stray quotes, so a file with any quote is first checked by Python's strict `csv`. Of 71 variants of one sample, 33 gave the same rows, and the rest were mostly refused with their cause or kept as text.
Four were then mended: a line of spaces, a space after each delimiter, full-width digits, and a spreadsheet's error among numbers.

## Cost

Instructions under `Window::load`, by callgrind, for 320,000 rows of 25 values with Zipf ids. The batches' bytes are the same in all.

| Build | Millions |
|---|---|
| `1ba85748` | 1,948 |
| With the new kinds of column | 2,008 |
| The same with a plain tag for `Reading`, a wrong guess that was taken out | 2,016 |
| With the hash inlined, so that an integer's length is known | 1,942 |

Wall times on a busy box are rough. Making a dataset of 3.2 million rows in 8 files fell from 0.15 to 0.19 s to under 0.05 s. With `only_new`, 1,000 and 10,000 small files took 0.3 and 2 to 2.7 s to make,
and 0.1 and 1.4 to 2.2 s to fit. Converting a million rows of CSV (29 MB) took about 4 s of CPU, and a tenth of that file 3 s, most of it in starting.

## A second look

pyarrow, pandas, fastparquet, Polars and DuckDB wrote 17 kinds of column, and all but fastparquet wrote five kinds of partition. None was misread. These were wrong, each in silence:

| Case | Now |
|---|---|
| An empty file had a place in the shuffle, but not in the ledger, so a pass that `only_new` took up again repeated some rows and missed others | It is recorded with its pass, or left out of it |
| `only_new` in a new workspace read every old file again after `sw.init.warm` | The source's ledger and position are copied with the model (`data/predecessors.py`) |
| A compacted folder was trained on again | An entry also has its folder and its rows, so six words. New files that replace gone ones are refused |
| A batch of another run that came between reading the position and writing it was taken twice | The step that writes a plan checks the position |
| A late file retrained the first night after the upgrade | `fit` raises until the program says what was read |
| An Iceberg table with `write.data.path` was read with its deleted rows | Its files' names give it away, as Hudi's and Paimon's do |

To refuse every folder that loses one file and gains another would stop a plain rolling window each night. To look for any run of known files with the new file's rows would, by estimate, match by chance about once in a
hundred among 10,000 files. So the rule goes by folder and by the sum of the rows. Without `only_new` the warning for an unfinished pass stays, since the program has named other files, and a night may be cut short on purpose.

The paragraph on fingerprints no longer holds: `sw.evaluate` later put an `identity` before the read, so a loop that `1ba85748` left at batch 7 of 20 raises `KeyConflict`. Under a new name it read the other 13.
Durations' units now come from `polars-arrow-format`, which is only the generated readers. `arrow-ipc` would have brought five crates of Arrow. Of 400 damaged schemas none did harm.

Programs under `only_new`, often two at once, were killed at random over 24 nights with late and empty files and restarted machines. Each row came once. Of 129 variants of a TSV and a CSV, `convert` misread none.

**Changed tests.** The look-alike and mended-file tests now show a refusal that leaves the position alone, and then their old outcome. The S3 test compares every variable with a serial run on the same bucket, and leaves out
only the hashes of paths and times beside local files. The bench's `final_hash` leaves out the same, but its comparison with the serial replay leaves out nothing. The flood's forged dataset is the same. All are as strict.

## Converting on several threads

Of all that `stepwise bench nightly` times, conversion was furthest from its limit. A million rows of seven columns, 70 MB, took about 3 s beyond the start, where pyarrow alone takes 0.8 s with its start.
Each value is read twice and matched against patterns. Columns now go to a pool of threads, and the next batch is parsed meanwhile. The files are the same, byte for byte.
These are seconds, in turn, on 3 cores of a busy box. About 1.2 s of each is the start.

| | Before | After |
|---|---|---|
| Without quotes | 3.47, 2.92, 4.64 | 2.80, 2.39, 2.79 |
| With them, which Python's `csv` checks on one thread | 4.01, 4.67, 6.02 | 2.72, 4.35, 4.64 |
