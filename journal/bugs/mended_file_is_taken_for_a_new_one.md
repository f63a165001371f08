# A file whose corrupt page had been mended was taken for a new one

**How it showed.** `fit` failed on a corrupt page, and a sound copy was put in the file's place. Release 0.2 then read on. With [the sample and the hash](new_files_that_differ_outside_the_sample_are_begun_in_the_middle.md),
`fit` warned of new files and trained on the earlier rows again, or raised `KeyConflict` if it was resuming the loop.

**Cause.** By its bytes alone, a mended file is a new one with the old footer.

**Fix.** When a step of `fit` fails on a column of a file, the loop replaces the hash in `NAME/order` by that file's mark, and saves unless `save_every` is None. The mark is a hash of the folder, the footers, the file's name, and the data of all the other files.
Files that match it are read on, with a warning that names the file, and the next loop records their whole hash again. If any other file differs too, or the folder does, they are new.

**Test.** In `tests/client/fit_recovery/test_fit_lookalikes.py`, `test_a_loop_that_met_a_corrupt_page_reads_on_once_it_is_mended` and the three after it.

**Cost.** Such a failure takes one more step and a save, and the next loop one more step. A new file with the failed one's place and footer is read on, with that warning. With `compare_data=False`, a mark holds no sample of the other files.

Nothing tells a file from a new one if it is mended before `fit` has failed on it: a second corrupt file, one that only a plain step met, or one whose mark a restore has undone.
Then `fit` warns and begins again, or raises, and a plain step fails. `docs/data.md` says how to keep the position by hand.
With `epochs=None` there was at first no warning, which `test_an_endless_dataset_is_refused_too_if_its_files_seem_new` shows.

**Since.** [A ledger of files](../files-from-night-to-night.md) has replaced the sample, the hashes and the marks.
