# A new variable was made on a drained machine

**How it showed.** A machine was drained while the planner was choosing it as a new table's home. The table was made there, and
stopping the machine rolled the workspace back.

**Cause.** When a plan arrived, its homes were checked for being up and having room, and not for having been drained since.

**Fix.** Every home must still be a task that the planner would be shown now. Otherwise the step is planned again. The program
that first showed this drains the cluster's only parameter machine, so its compile now ends in `Unavailable`, as it does if the
drain comes first. The program takes that for an unexpected error.

**Test.** `no_variable_is_made_on_a_machine_that_was_drained_while_its_step_was_planned`, in
`crates/coordinator/src/tests/maintenance.rs`.
