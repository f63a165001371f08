# A module with a large vocabulary took minutes to load

**How it showed.** A module that held a dict of 100,000 short lists took 7.6 s of processor time to load, where 0.2 took 1.0 s, and 1.9 s for each call with
`training=`. With as many small objects, it took 16.8 s and 5.3 s.

**Cause.** To see what a forward pass changes, each list, dict and object got its own name, copy and comparison, several times in each trace.

**Fix.** The plain data inside a container of over 256 entries is copied and compared all together. Its parts are looked at singly only if one has changed, so
state among them is still found and put back. Those modules now take 1.3 s and 0.1 s, and 1.5 s and 0.3 s. Most of what is left is the exporter's own.

**Test.** `test_the_entries_of_a_long_container_are_not_visited_one_by_one`, and the cases "among many" of `test_state_that_changes_a_result_is_refused`, in
`tests/with_torch/test_plain_state.py`.
