# A large write gives up at its first frozen agent

**How it showed.** `test_a_write_goes_on_through_a_fault[frozen agent]` failed in a full run of the tests, and then in 5 of 12 runs side by side. The write raised `Unavailable` after 12 s,
though three other agents would have taken its values. Nothing was applied.

**Cause.** A piece times out after 12 s, and an upload gave up once none had become durable for 12 s. So it tried again only if another piece had ended after the frozen agent's clock began.
That was usual until [the clock began at the last byte taken](large_feed_on_a_thin_link_passes_for_silence.md), which is a little later.

**Fix.** The first failure since any piece became durable is always followed by another try, within the call's budget of stalls.

**Test.** `test_a_write_tries_another_agent_however_long_the_first_took_to_fail`, in `tests/cluster/test_writes.py`. The first test is unchanged, and passed 20 runs of 20.

**Cost.** A write to a silent store can fail after two tries where it failed after one, so after about 25 s and not 12.
