# Finished timed loop trains again and then cannot have its name

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** A finished `fit(seconds=, keep=)` trained for as long again, and then raised.

**Cause.** Nothing told the loop that it had ended in that checkpoint.

**Fix.** A loop that has its name has no time left, and any other batch is refused before it is submitted. A timed loop with no name still has its time anew at each call, since that is how one is continued. The first fix took any later checkpoint of that name for the loop's end, and so returned from an unfinished loop. It now asks the leader whether the loop has ended.

**Test.** `tests/client/test_fit_ends.py`.

**Cost.** None.
