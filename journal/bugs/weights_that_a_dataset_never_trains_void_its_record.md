# Weights that a dataset never trains void its record of files

**How it showed.** With `only_new`, a warm start is refused with "no whole record" if its source also took another weight from a checkpoint, even one that was never trained or has been dropped. Declare such a weight with `trainable=False`, or call `data.resume(session, already_read=[...])` on each night.

**Found** by the test pass on the clients. It showed with a pretrained table that each night takes from another workspace and only looks up, and with last night's weights loaded under another name for a comparison. `dd8ab6c7` ran both, and read just the new files.

**Cause.** `_Arrival.note` gives every dataset a partial origin whenever a trainable variable comes from a checkpoint, whether or not a step of that dataset trains it. The next warm start finds that origin pending in its source, and calls the record unknown.

**Fix.** A session remembers which weights its steps train on each dataset. Any other that comes from the model's own checkpoint, or from one with no record of that dataset, changes nothing. [Two cases stay](weight_of_a_scoring_program_spoils_the_record_of_files.md).

**Test.** `test_a_weight_that_is_never_trained_leaves_the_record_whole` in `tests/cluster/test_data_untrained_weights.py`.
