# A call takes the arbitrary values that `to_empty` leaves in a constant

**Found by** the test pass on the last fixes of the clients.

**Cause.** [Our fix](torch_call_ignores_a_constant_buffer_that_is_assigned.md). It knew `to_empty` only by weights that had been on the meta device.

**Fix.** A changed constant is refused whenever all the parameters have other memory too. One that has gone to the meta device keeps its values, which a first version of this missed.

**Test.** `tests/with_torch/test_later_calls.py`.
