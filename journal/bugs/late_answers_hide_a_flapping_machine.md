# Late answers hid a flapping machine

**How it showed.** `test_a_machine_that_keeps_stalling_soon_stops_holding_steps_up` failed in a full run, and then 5 times of 10, against none at `1ba85748`. The machine was left out,
but for answering late, so its shards would have handed over only on trial.

**Cause.** Three very late answers running [now count as a lag](../many-stragglers.md). Three stalls give those and three outages at once, and the longer lag's symptom won.

**Fix.** Flapping stays a straggler's symptom, whatever else is found.

**Test.** That one, unchanged, and `a_machine_whose_outages_also_show_as_late_answers_is_flapping`.
