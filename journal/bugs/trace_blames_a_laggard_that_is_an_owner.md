# A trace blamed a late owner that nobody had waited for

**How it showed.** On 60 machines, replicas seemed to end over 48 ms of a step of 26, and the critical path ran through a transfer of 65.

**Cause.** A late run counted as needed if any other run had taken one of its sends. A late machine's own post, which is as late, always does. That is read from the code, since the trace itself was not kept.

**Fix.** A receive that was itself in vain takes nothing.

**Test.** `a_send_that_only_a_needless_run_has_taken_was_in_vain_too`, in `trace`.
