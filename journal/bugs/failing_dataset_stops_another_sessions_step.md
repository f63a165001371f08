# A failing dataset stopped another session's step

**How it showed.** While a trainer's bucket failed every request, another session's step of 20 s never finished.

**Cause.** Each such failure ended the epoch at once, without the protection that a long step has from other failures, and counted as trouble for every session.

**Fix.** `Steps::give_up` leaves the failed step and its followers as aborted slots, like any that fails by its own fault. A failure that must wait for such a slot is a stall, so the trainer still has its errors in time.

**Test.** In the coordinator's `tests/stalls/bystanders.rs`, `a_long_step_finishes_beside_a_session_whose_data_keeps_failing`.

**Cost.** Once its data is back, the trainer may have to wait for the protected step.
