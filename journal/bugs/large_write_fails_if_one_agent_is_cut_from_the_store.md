# A large write fails if one agent is cut from the store

**Still open.** (other) With two or four machines, a `session.write` of a few megabytes can raise `Unavailable` at every try if one agent cannot reach the store, though the others can. Mend that machine's link, or stop it.

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** The S3 server never answered one agent of four. Each of three writes of 4 MB went to that agent, and failed after 24 s. With three machines the next try goes to another.

**Likely cause.** `Uploads::grant` in `crates/coordinator/src/plans/first_values/uploads.rs` turns the agents by `requests * 4 % machines`, which is always 0 for two or four machines. The client gives a single piece to its first route, and does not try its other routes with it.

**Test.** `test_a_large_write_goes_by_another_agent_if_the_first_cannot_reach_the_store` in `tests/open_bugs/test_open_partly_silent_stores.py`.
