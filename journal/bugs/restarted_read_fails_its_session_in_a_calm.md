# A read that starts again can fail every call of its session, though nothing is wrong

**How it showed.** Once the simulator required a cause for each error, `relapses` 19, `uploads` 85 and `slow-steps` 4000000090 had none. In the first two, a reader rested between two reads while
the leader changed once. It started again, and got `Unavailable` within 50 ms: "the cluster met one fault after another for 25s". In the third, the `Pin` came 36 s after the read that had been interrupted, and a step
that had waited 10 ms got `OutcomeUnknown` with it. Nothing was lost.

**Cause.** A read that starts again keeps the start of its first attempt, however much later the next `Pin` comes. The account charges it with the time in which the session had no link, even if it had no call and
so sought none. One call that runs out then ends all of the session's.

**Fix.** Time in which a session has no call is no stall, whether or not it has a link. A `Pin` takes over an interrupted read's account only if it comes within 2 s, or [within the same call](slow_reader_starts_again_for_ever.md).

**Test.** `a_readers_own_pause_is_not_charged_to_its_next_attempt` and `a_pin_long_after_an_interrupted_read_has_an_account_of_its_own`, in `crates/client/tests/session/stalls.rs`. The simulator no longer excuses such errors.
