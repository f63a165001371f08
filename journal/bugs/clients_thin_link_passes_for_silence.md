# A client's thin link passed for silence

**How it showed.** With real processes, and a link of 8 Mbit/s between the client and the cluster, a step with a feed of 8 MB raised `OutcomeUnknown` after 25 s, and a write of 32 MB `Unavailable` after 12 s.
At 1,200 kbit/s a step that fetched 5 MB raised `OutcomeUnknown` while its answer was arriving. Nothing was lost, but no retry could succeed.

**Cause.** A client's pings wait behind its feed. So it took the leader for silent after 5 s, connected again, and sent the feed from its start. Their answers wait behind a fetch, so nobody vouched for that step.
A piece of an upload had 12 s, however fast it was going, and the connections that probe its agent waited behind it.

**Fix.** Each time that a client's requests have spent 0.4 s arriving, and 16 KiB has come, the leader answers a ping unasked. That answer has the stalls of the client's calls, as any has.
The client dates it by the leader's clock, so one that was long on its way vouches for no more than it should. A lone call waits for as long as its own answer is arriving, and gaps in that count as silences.
[Several calls do not.](calls_behind_a_long_answer_run_out.md) A piece's 12 s run from when its agent last took more of it, and such an agent needs no probe.

**Test.** `pings_are_asked_in_the_place_of_a_client_whose_request_is_slow_to_arrive`, in `master::link`. `unasked_pings_vouch_for_a_step_as_of_when_they_were_answered`, `a_lone_call_waits_for_as_long_as_its_answer_is_arriving` and
`a_piece_is_not_given_up_while_the_agent_is_taking_it`, in `crates/client/tests`. The three real cases now succeed. With the leader frozen in the middle of a feed, the step ended after 25 s.

**Cost.** The leader sends answers that nobody asked for, under ids of their own. A client on a thin link now keeps one of its user's two places for large requests until its request has all come.
An upload to an agent that freezes goes on until that machine's buffers are full, which took 3 s more at 8 Mbit/s.
Likewise the network goes on delivering what it holds of a frozen leader's answer, and a lone call's 20 s run from the last of that. [Its error can so come late.](buffered_answer_puts_off_the_error.md)
