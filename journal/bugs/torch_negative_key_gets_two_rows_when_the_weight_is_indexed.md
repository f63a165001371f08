# In a module that indexes a table by key, as `self.items.weight[ids]`, each negative key is trained as another key

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** `weight[ids]` trained each negative key as another.

**Cause.** The rule added the table's length first.

**Fix.** Rules no longer see such a table as a variable. Only `rows_of` looks it up, with the ids as they are.

**Test.** `test_indexing_a_table_by_key_takes_keys_as_they_are` in `tests/torch_programs/test_programs.py`.

**Cost.** `weight[ids, columns]` and `weight[mask]` are refused for a table by key.
