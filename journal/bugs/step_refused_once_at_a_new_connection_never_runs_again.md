# A step that is refused once at a new connection never runs again

**How it showed.** [The thirteenth check](../promise-check-13.md) found it at `dd8ab6c7`. An operator lowered `operations` below a running step's size, its connection broke, and the limit was lifted. The step still failed in 3 runs of 3, and no error named the limit.

**Cause.** The client's `Calls::send` marks a step as compiled on the link when it sends `Recompile`, and ignores the answer. `Plans::register` can refuse.

**Fix.** The client gives the refusal to the step, and compiles it again with the next.

**Test.** `tests/open_bugs/test_open_copies_and_resends.py`.

**Cost.** None.
