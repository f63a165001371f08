# A call ignores a constant buffer that is set through `.data`

**Found by** the test pass on the last fixes of the clients.

**Cause.** [Our fix](torch_call_ignores_a_constant_buffer_that_is_assigned.md). It knew a constant by its tensor's identity.

**Fix.** Each call takes a checksum of such buffers' values.

**Test.** `tests/with_torch/test_later_calls.py`.
