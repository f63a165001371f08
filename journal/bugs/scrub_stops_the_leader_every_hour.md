# The background scrub stopped the leader every hour

**How it showed.** With no fault, the scrub of a table of Larkspur's size stopped the leader for 18 to 77 s, about once an hour. Other users' steps
failed, or the leader was deposed.

**Cause.** Saves replace every part within 128 saves, so a slow pass comes to a tail of dead parts. It skipped them all in one turn, and for each one
composed every kept checkpoint and scanned every part of the first value.

**Fix.** The first dead part has the pass compare its whole list with the set of needed parts, once. The parts of a first value are in order, and are
now searched.

**Test.** In `crates/coordinator/src/tests/long_turns.rs`, `a_scrub_drops_all_the_parts_that_saves_have_replaced_at_once` counted 13 million for 3,200
parts before.
