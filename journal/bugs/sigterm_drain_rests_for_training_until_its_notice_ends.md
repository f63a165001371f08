# A drain rests for training until its notice ends

**How it showed.** Found by the independent test pass on operating. A shard that needed 12 s of a notice of 25 s did not get away while a job trained, and 5,511 steps rolled back.

**Cause.** The throttle held back the first pass of every stream, to spare the steps.

**Fix.** The agent tells its tasks of the notice, and their pieces then pass the throttle by. See [the rule for rescues](../rescuing-shards.md).

**Test.** `a_machine_with_notice_gives_way_to_no_step_and_says_what_it_has_yet_to_send` in the worker's `task/stream.rs`, and the judge's scenario `notices`.

**Cost.** Steps are slower during such a drain, and wait if it is short of time. There is one new report, which older leaders skip.
