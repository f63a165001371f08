# Changed offsets of a fed matrix pass

**Still open.** (wrong answer) If features share a table by offsets, a change of those is not refused for the columns of a fed matrix, or for the one input of a step that only scores. The ids then get other rows. Feed each feature as an input of its own, and keep its offset.

**Found** while [changed offsets](changed_offsets_pass_in_their_commonest_forms.md) were fixed. It is what remains of that bug.

**Cause.** A feature's offset is recorded under its name, and such a column has none. To know it by its place would refuse a program that reorders its columns and offsets together, [as a first fix did](offsets_of_one_input_are_refused_though_no_row_changes.md).

**Test.** `tests/open_bugs/test_open_offsets.py`.
