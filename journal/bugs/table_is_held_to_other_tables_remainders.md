# A table is held to other tables' remainders

**Still open.** (other) With `ids % sizes` for several fields at once, changing the size of one field's table is refused. Take each field's remainder by itself.

**Found by** the independent test pass on the fixes of tables, at `a906cb40`. `dd8ab6c7` did not have it. No fix has been tried.

**Cause.** `id_sources` gives every element of a vector of moduli to each table, and 9cf7351b records bare remainders.

**Test.** The one marked with this name in `tests/open_bugs/test_open_tables.py`.
