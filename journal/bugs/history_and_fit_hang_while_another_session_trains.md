# `history` and `fit` hang while another session trains

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** Beside a program that committed 60 steps a second, neither call returned or raised in 45 s over a round trip of 0.2 s. Both ended when that program stopped. Beside two loops at full speed, 10 ms was enough.

**Cause.** `RemoteSession.history` in `python/stepwise/_session/remote.py` returns only once a page has no step beyond the last one that it has. So it needs two requests in a row with no commit of anybody's between them, and otherwise chases the head for ever. Each request is answered promptly, so no stall is ever counted and no deadline ends it.

**Fix.** It returns after the first page that joins on and is not full. A page's size, which has never changed, is now part of the protocol.

**Test.** `test_a_call_ends_though_another_session_commits_between_any_two_requests` in `tests/cluster/test_neighbours.py`.

**Cost.** None. It makes one request fewer.
