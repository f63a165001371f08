# `move` raised a bare `KeyError`

**How it showed.** In [the fourth check](../promise-check-4.md), another session dropped a variable just as its move ended.

**Cause.** `move` asks for the variables again to name the shard's new home, and took it for granted that the shard was among them.

**Fix.** It raises `OutcomeUnknown`, as it does whenever the result of an accepted move cannot be read, and says that the shard has gone.

**Test.** `test_a_move_says_so_if_its_variable_is_dropped_as_it_ends`, in `tests/cluster/test_copies.py`.

**Cost.** None.
