# With "append", a padding row is random if the table has a second row of zeroes

**Found by** the last test pass on clients, in [our first fix](appended_table_gets_a_random_padding_row.md).

**Cause.** That took an array's only row of zeroes for its padding, and a pretrained table may have more.

**Fix.** A module's `padding_idx` names the row.

**Test.** `tests/torch_programs/test_padding_keys.py` and `tests/with_torch/test_later_calls.py`.
