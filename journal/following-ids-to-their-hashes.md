# Following ids to their hashes

A table's record must have all that decides which row an id gets. Test passes kept finding ways that it missed: floats, masks, offsets and `one_hot`.

| Option | Outcome |
|---|---|
| Hold a table to every hash that its ids depend on, with no positions | It would remove `columns.rs`, about 150 lines. But a model that takes all its ids as one matrix is ordinary, as in DLRM. Each of its tables would be held to every count, so none could be repeated in a warm start. Not built |
| Run the ids' part of the graph on fixed values, and record the rows | It sees any arithmetic. But it needs made-up feeds that pass the program's checks, and it cannot tell an added feature from a changed one. Not built |
| Follow positions where they are known, and take every column where they are not | Chosen. Integers already went so. Floats had stopped where positions were lost, which was the unsafe side |

Reshapes keep positions as far as the last axes of both shapes hold the same elements, so few programs meet the conservative case.

**Offsets** are summed on the way back from the rows, for each column of a constant vector. They are not in `NAME/hashed`, because a record is never rewritten and `dd8ab6c7`'s have none. A feature can be added with no refusal. A hash that fills the table has none, since any offset would take it out of range. The first idea was to record only offsets other than 0, but then a first offset could not be told from an upgrade.

**The columns of a fed matrix** have no names.

| A column is known by | Outcome |
|---|---|
| Its matrix's name | Refused a matrix that gained or lost a field, and two scorers whose inputs had one name |
| Nothing | Columns could trade rows |
| Its place | Refuses the removal of any field but the last, though no row changes |
| Its place if the width is the same, and otherwise its order | Chosen. Only a reordering or a replacement needs the user's word, and that has the same graph as a mistake |

A list of any length does not fit the records of 16 rows. So a table has one more variable for each set of offsets that it is trained with, in place of one for each feature.
A warm start finds them in its checkpoint's list, and asks a file for each in turn. We considered naming each by its digest, which needs no read, but a file cannot be asked for an unknown name.

**Older records** have no hash that comes through floats, a mask or `one_hot`. If the table has a direct hash that gives its rows, those go in `NAME/hashed/earlier`, so the upgrade refuses nothing. At first they all had fixed counts there. A trial of 18 forms of ids, trained under `dd8ab6c7`, showed that three could then no longer grow. So one that fills the table is recorded as doing so.
