# A named save that a put-back interrupts spoils every later backup

**Found by** the test pass on the fixes to the store, at `25d0828b`. It came with `248d3811`.

**How it showed.** The store was put back onto itself while a named save's manifest was on its way. The name stayed on a checkpoint with no parts, and `store check` failed until it was released.

**Cause.** `put-back` left out every part that no manifest named, since it could not check them.

**Fix.** Onto itself it keeps those too, unless they are cut short. The leader was already trusting those very files. From any other backup they are still left out.

**Cost.** In a copy by hand that is put back onto itself, such a part of the right length is trusted until a scrub reads it.

**Tests.** `tests/cluster/test_put_backs_beside_saves.py`.
