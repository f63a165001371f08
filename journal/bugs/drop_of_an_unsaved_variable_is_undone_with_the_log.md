# The drop of an unsaved variable was undone with the log

**How it showed.** The check of the promises dropped a variable that no checkpoint had, and emptied the masters' disks at once. The variable was back,
and no loss named it.

**Cause.** A drop waited for the store only if the newest checkpoint had the variable. But manifests list the variables that were made since, too.

**Fix.** Every drop is confirmed only once a manifest has it.

**Test.** `a_confirmed_variable_and_its_confirmed_drop_outlast_the_log_however_soon_that_is_lost`, in the coordinator's `tests/drops.rs`.

**Cost.** Every drop needs the store.
