# A read behind failing steps ends late

**How it shows.** At `c0dd8f8d`, `./run simulate --family relapses --trace 773002982`. A pin waits 38.5 s while a task keeps freezing.

**Cause.** Not traced. The seed passed when [the late save](save_behind_failing_steps_ends_late.md) was fixed, and fails in this other way with later changes.

**Not fixed.** The seed passes again since placement changed, so this needs a new test.
