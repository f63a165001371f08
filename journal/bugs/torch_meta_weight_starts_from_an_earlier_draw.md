# A weight on the meta device starts from an earlier draw

**How it showed.** A large `Embedding` whose `reset_parameters` called the base class's, and then `trunc_normal_(std=0.02)`, started with a deviation of 1, and nothing said so. The same went for
`orthogonal_`, `sparse_`, an assignment to `.data`, and a new `Parameter`, the last at any size. A fill of any part of a table that had a `padding_idx` was taken to zero its padding row.

**Cause.** The first values are those of the last write that `reset_parameters` is seen to make. Some initializers skip a meta tensor, and an assignment is no operation.

**Fix.** Asking whether the tensor is on the meta device counts as an unknown write, and so does assigning to it. A weight that ends with one is refused by name. A partial write must be of
zeroes, and to exactly the padding row.

At first that also refused `weight.data = init.normal_(weight.data)`, which assigns nothing new, and a negative `padding_idx`. It also let a refused table that 0.2 had made, once given `init=`, bring back
its [random padding row](torch_old_padding_row_is_read_or_exported.md) in silence. That row is now looked for by what 0.2 took the initializer to be, unless `init=` names that very distribution or constant, in Python's types or NumPy's.

**Test.** `test_a_large_table_is_refused_if_its_shards_cannot_draw_what_its_initialization_ends_with`, and the next three, in `tests/with_torch/test_modules.py`.
`test_such_a_row_is_also_found_in_a_table_that_now_needs_init`, and the next two, in `tests/with_torch/test_old_padding_rows.py`.

**Cost.** Such a module needs `init=`, even to resume a workspace that has its weights. A table that was given that very distribution looks like one of 0.2's
if it is resumed with another, and is then refused until its padding row is zeroed.
