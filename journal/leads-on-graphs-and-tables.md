# Leads on graphs and tables that needed no fix

The others from [the list](untried-leads.md) have their files in `bugs/`.

| Lead | What we found |
|---|---|
| `einsum` does not stretch a varying length of 1 | It does not, on a summed axis. The step fails and names both shapes. To stretch would hide a mismatch of lengths, so its docstring now states the limit |
| Dropout's streams follow the order in which calls are built | By reading, they do: that is how two calls differ. One program always gets the same masks, and each order is as random. The docstring says so |
| Two growths of one table at once drop each other's stand-ins | In six races the table grew once, with its values and no stand-in left. Three times one call raised the documented `CheckpointError` |
| `load_weights` overwrites a buffer that a server has set | It puts in what training used, which is its purpose |
| A module that adds a squeezed column to a regrouped sum is refused on one row | The first program was not kept. Twelve like it, with three masks and four columns, all give PyTorch's result on one row. `test_a_regrouped_sum_and_a_squeezed_column_take_one_row` keeps one |
