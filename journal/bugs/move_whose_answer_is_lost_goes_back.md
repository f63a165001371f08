# A move whose answer is lost goes back

**Found by** the test that takes every call through each fault.

**How it showed.** `session.move` with no `to` returned, and the shard was in its old home.

**Cause.** The request was sent again, and the emptiest task was by then the one that it had left.

**Fix.** The call moves it again if it finds it there. The log cannot remember a move as it does a drop, since a move has no place among its session's steps.

**Test.** `test_when_an_answer_is_lost_with_its_connection` in `tests/cluster/test_every_call.py`.

**Cost.** Such a shard is moved three times.
