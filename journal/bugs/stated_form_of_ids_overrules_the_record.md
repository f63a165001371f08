# A stated form of ids overruled the record

**Found by** the last test pass on clients, at `f19ea620`.

**How it showed.** A model was trained on `hashed(n)` of integers. The next night had `ids="text"`, and every id got another row, in silence.

**Cause.** Whatever the program stated was believed, since `ids=` is the remedy for files that change their type.

**Fix.** Under the name of the model's own dataset, `ids=` must agree with the record. It still settles which of several other datasets is the model's, so a new name is the way to change it on purpose.

**Test.** `test_ids_cannot_overrule_the_form_that_a_model_was_trained_with`, in `tests/cluster/test_data_around_compiles.py`.

**Cost.** A new refusal.
