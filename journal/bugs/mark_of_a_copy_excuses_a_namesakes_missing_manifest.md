# The mark of a copy excuses a namesake's missing manifest

**Found by** the test pass on the fixes to the store, at `bff728ca`.

**How it showed.** A job made `w` while a copy of `w` was checking its source. The copy was refused, and left its mark. `store check` then called a backup whole that lacked the manifest of the job's `w`, whose files `put-back` would leave out.

**Cause.** The mark has the last serial number of its term, and excused every folder of that name with no later file.

**Fix.** A second empty file, `SERIAL.CREATION.brings`, names the copy's folder, and only that one is excused. It is swept with the older manifests. To delete the mark at the refusal would not cover a killed command.

**Cost.** One more write for each copy, and one more kind of name in store format 8.

**Test.** `test_a_copy_that_was_overtaken_does_not_excuse_its_namesakes_missing_manifest`, in `tests/cluster/test_copies_and_namesakes.py`.
