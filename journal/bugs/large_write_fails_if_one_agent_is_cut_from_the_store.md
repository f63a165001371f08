# A large write fails if one agent is cut from the store

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** The S3 server never answered one agent of four. Each of three writes of 4 MB went to that agent, and failed after 24 s. With three machines the next try goes to another.

**Cause.** The leader turns the agents by four at each request, which changes nothing with two or four machines. The client gave a single piece to its first route every time.

**Fix.** The client passes over an agent that has failed a piece of the upload, until all have. To turn the leader's list by one would not do, since other sessions' requests turn it too.

**Test.** `test_a_large_write_goes_by_another_agent_if_the_first_cannot_reach_the_store` in `tests/cluster/test_partly_silent_stores.py`.

**Cost.** None. Each write that meets that agent still loses 12 s to it.
