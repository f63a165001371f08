# A dropped variable came back after a lost connection

**How it showed.** A last step and a drop both took effect, and the connection broke before their answers arrived. `drop` returned, but the variable
existed again with its first value.

**Cause.** The client compiles a step again on each new connection, and a compile creates any variable that is missing. The step was then answered
from its key, and the drop from the record of calls.

**Fix.** The client sends `Recompile` instead, which only registers the step. Its variables are created when one of its steps really has to run.

**Test.** `a_step_that_is_sent_again_creates_its_variable_only_if_it_has_to_run` in the coordinator's `tests/drops.rs`, which fails if `Recompile` is
treated as `Compile`. The client's transcripts in `tests/session` show that it is what is sent.

**Cost.** One more kind of request.
