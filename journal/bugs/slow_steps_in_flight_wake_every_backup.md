# Slow steps in flight woke every backup

**How it showed.** On 250 machines, and on six with full links and no fault, 65 to 99% of the work was repeated.

**Cause.** A step was overdue half a second and three usual times after its launch, and the usual time began as that of the first step, which queues behind nothing. With 16 steps of 150 ms in flight every one was overdue, and lacked every part.

**Fix.** Only the oldest step is timed, from the end of the one before. See [posts](../posts.md#why-so-much-was-repeated).

**Test.** `a_long_wait_for_what_has_no_backup_wakes_backups_only_for_the_oldest_step`, in `worker`.
