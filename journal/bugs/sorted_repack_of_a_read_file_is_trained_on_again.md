# A sorted repack of a read file is trained on again

**Found** at `dd8ab6c7`, by the test pass on known bugs and review.

**How it showed.** One file that was sorted into another, or beside itself, passed for all eight seeds.

**Cause.** Eight rows were too few for proof, and nothing was searched while every known file was there.

**Fix.** See [the new evidence](../evidence-of-copied-rows.md).

**Test.** `test_one_file_is_recognized_once_it_is_sorted`, in `tests/cluster/test_data_records.py`.

**Cost.** The client reads two columns of every new file.
