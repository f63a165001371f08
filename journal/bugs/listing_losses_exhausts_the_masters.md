# One call of `losses()` took the masters' memory

**How it showed.** A user restored two checkpoints in turn 60 times, across 30,000 steps with keys of 1,000 characters. `session.losses()` then took
3.6 GB in the leader, and in each leader that the call was sent to next.

**Cause.** The leader spelled out every key of every loss twice. `record_bytes` counted a lost step as 100 bytes, whatever its key.

**Fix.** The leader sends lost steps packed (`protocol::lost_steps`): each series of keys once, and two bytes a step. It finds the keys to redo a
series at a time. The client's session spells them out. Keys that do not count are charged to `record_bytes` for each loss that lists them, so that
limit bounds the answer.

**Test.** In `crates/coordinator/src/tests/long_turns.rs`, `the_leader_does_not_spell_out_the_keys_of_losses` had an answer of 30 MB before, and
requires under 100 kB. `each_loss_is_charged_for_its_keys_that_do_not_count` failed too. The answer then still stopped the client's other threads for
8 to 18 s, as gigabytes of JSON, which `test_losses_of_the_same_steps_share_their_keys` in `tests/client/test_losses.py` guards against.

**Cost.** A `Loss` has another form in the protocol. The client still needs the memory for the whole list, though Python's lists share each step's
key.
