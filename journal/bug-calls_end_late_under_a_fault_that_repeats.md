# Calls can end late under a fault that repeats

**How it showed.** Two of 8,000 fresh seeds over all families at `6328182` broke the bound, both in `relapses`. In 990001249 a save waited 30.2 s
while a link was cut every two seconds or so. In 990005974 a read waited 30.2 s while a machine kept freezing. In 9002230, found earlier, a step
waited 40.3 s.

**Cause.** It has not been found. [The account of stalls](one-account-of-stalls.md) may see too little of each short outage, as [on a lossy
link](bug-tiny_steps_wait_on_a_lossy_link.md).

**Still open.** No fix has been tried.

**Test.** `calls_end_in_time_under_a_fault_that_repeats`, in `tools/simulator/tests/known_issues.rs`, is expected to fail. It only pins those seeds,
and should become a scripted test once the cause is known.
