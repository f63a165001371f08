# Days in other formats are left out in silence

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** A day that came as `.csv.zip`, `.txt` or `.json` was taken for a note.

**Cause.** A closed list said which endings hold rows.

**Fix.** The closed list is now of notes, and any other file is refused.

**Test.** `test_a_file_that_is_not_known_to_be_a_note_is_refused`, in `tests/cluster/test_data_values.py`.

**Cost.** A note with an unusual name must be renamed, or left out by a pattern.
