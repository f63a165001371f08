# A save ends late if the log is lost while the store fails

**Still open.** (other) If a save has waited long for a failing store, and every master then loses its log, its error can come a few seconds after the bound of 30 s. The error is true. Save again.

**Found by** the simulator: `upgrades` 1610010105.

**How it showed.** The save waited 17 s for a store that was slow and losing answers. The masters were then wiped, and it reached a leader again 15 s later. It failed after 32.1 s.

**Likely cause.** The client cannot tell that the first wait was for a fault and not for work, and the masters that could have said so have forgotten it. No fix was tried.

**Test.** `a_save_ends_in_time_if_the_log_is_lost_while_the_store_fails`, in the simulator's `tests/seeds.rs`. The seed itself stopped showing it when plans gained backups, with nothing mended. So the test runs its scenario with other delays: 2 of 600 broke the bound, the worse after 34.6 s.
