# `fit` takes earlier steps for its own if their keys begin with its name

**How it showed.** In [the fourth check](../promise-check-4.md), a program ran a loop named `train/warm-up` with no final save, and then one named `train`. A shard was lost during the second. It replayed its own batches
and returned, with no error and no warning, though the warm-up had been undone too. Only the report's `losses` showed that. A plain step under the key `RUN/train/first-weights` is lost in the same way.
With the name `warm-up`, the second loop saves the first before it begins, and nothing is lost.

**Cause.** A loop's keys are `RUN/NAME/INDEX`. `Start`, in `_fit/start.py`, takes every key that begins with `RUN/NAME/` for the loop's own. So such a step is not among those that it saves first, and its loss is not fatal.
`Loop._note` leaves it out of the warning for the same reason. Only `index_in` looks at the rest of the key.

**Fix.** One test, `is_own`, replaces each `startswith`. It knows the keys that a loop makes, as 0.2 made them too: an index, its `/skipped` mark, and its datasets' `restart-` and `begin-` steps.
An index must be written as the loop writes it, so `RUN/NAME/007` is no batch.

**Test.** `test_it_keeps_earlier_steps_whose_keys_begin_with_its_name`, in `tests/client/test_fit_names.py`.

**Cost.** None.
