# A job crawls for good behind a thin link

**How it showed.** Found by the independent test pass on shards and commits. With two copies, a slow machine kept its standbys in 21 of 50 clusters, and steps took 30 to 70 times as long.

**Cause.** Its late answers also counted as outages. Flapping then hid the symptom by which standbys leave.

**Fix.** That a straggler crawls is kept apart from its worst symptom.

**Test.** `a_machine_that_answers_very_late_crawls_though_it_also_flaps` in `health/stragglers.rs`.
