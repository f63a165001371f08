# Adagrad wrote NaN past the guard

**How it showed.** After a warm start left totals of 0, a gradient of 0 wrote NaN into the table, and `sw.fit` saved it. So did an `epsilon` that is 0
in float32.

**Cause.** The change was 0 / sqrt(0), and only the total was checked. Adam checked only its second moment, and AdamW's decay was not checked.

**Fix.** Where `epsilon` is 0 in the variable's type, the root is held at that of the least positive number, which changes only zeroes. Every
optimizer now also checks the change itself, so a state that is negative or NaN fails the step.

**Test.** `tests/graph/test_optimizer_state.py` takes a step from states of zero, and from states and settings that give NaN.

**Cost.** Adagrad has two more elementwise operations on the rows that a step touches, Adam one, and AdamW two.
Their steps are therefore other work than release 0.2's, so a loop of one that 0.2 began [cannot be resumed under the same keys](upgrade_notes_omit_that_most_loops_cannot_resume.md).
