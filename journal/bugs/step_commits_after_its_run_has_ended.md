# A step commits after its run has ended

**Found by** the thirteenth check of the promises, as a lead.

**How it showed.** A step that was queued in one session committed after another session's `end_run()` had returned. Its key could then no longer be asked about.

**Cause.** The run was checked when a step arrived, and never again.

**Fix.** The end of a run takes back its sessions' queued and running steps, which get `InvalidRequest`.

**Test.** The coordinator's `no_step_of_a_run_commits_after_another_session_has_ended_it`.

**Cost.** Other runs' steps that use those steps' updates start again, as after a cancel.
