# A publication kept undone weights, or took servers back

After a restore, a loop with nothing to train on shipped nothing, so servers kept the bad weights. And a rerun with other options shipped a finished loop's old save.

**Cause.** An older checkpoint was dropped if the last shipment still had its name, and shipped if not. Neither says whether that shipment has been undone.

**Fix.** An older checkpoint is dropped just when the last shipment's step still stands in the history. A loop that waits for files offers one save first.

**Test.** In `tests/client/test_fit_publishing.py`.
