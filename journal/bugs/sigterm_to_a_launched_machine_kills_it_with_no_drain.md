# SIGTERM kills a launched machine with no drain

**How it showed.** Found by the independent test pass on operating. A signal to a machine's job lost all 200 steps.

**Cause.** The keeper died of it, and the kernel then killed the agent.

**Fix.** The keeper, or Ray's actor, passes it on and goes on waiting.

**Test.** `test_sigterm_to_a_machines_job_drains_it` in `tests/launch/test_signals.py`.
