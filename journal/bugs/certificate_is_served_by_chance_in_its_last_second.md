# A certificate was served by chance in its last second

**Found by** CI, where `test_a_master_refuses_an_expired_certificate_once_its_clock_is_right` failed once.

**How it showed.** One master had hung up on a user whose certificate had just expired, and another then served that user.

**Cause.** There were two rules. X.509 counts the second in which a certificate ends as valid, so the handshake passed. The connection's timer, and `credentials --list`, count it as over. So for that second a request raced a timer of no length. It nearly always won on an idle machine.

**Fix.** The handshake refuses a certificate from the moment that it has no time left. The test that failed is unchanged. `test_agents_keep_their_shards_while_the_certificate_has_expired` slept through that second, and no longer does.

**Test.** `test_a_certificate_is_refused_from_the_moment_that_it_is_listed_as_expired`, in `tests/cluster/test_sick_masters.py`.

**Cost.** None.
