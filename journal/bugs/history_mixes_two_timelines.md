# `history()` could mix two timelines

**How it showed.** While another program restored and ran the same keys again, a list had both the steps that were undone and those that
replaced them.

**Cause.** Each page was answered from whichever timeline was current.

**Fix.** Each page is asked to begin with the last step of the one before. The steps form a tree, so if that one stands then all before it
do. If it does not, the page before is fetched again. This needs no change to the protocol, and a rollback costs only the pages that it
touches.

**Test.** `test_the_history_is_of_one_timeline_even_if_a_rollback_comes_between_its_pages`, in `tests/client/test_losses.py`.
