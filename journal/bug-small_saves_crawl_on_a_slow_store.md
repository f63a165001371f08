# Small saves crawl on a slow store

**How it showed.** In `flaky-stores` 990007841, one of 8,000 fresh seeds over all families at `6328182`, a run that saves every step or two had not
finished 120 s after the faults healed. Its saves of a few hundred bytes took 9 to 18 s each, and one was unconfirmed after 25 s. Nothing was lost.

**Cause.** It has not been proved. Each request to that store is slow, and a save now makes more of them in turn: [the
inspection](bug-backup_is_destroyed_when_put_back.md) and [the deletion of older manifests](bug-missing_part_passes_for_a_backup.md) both come before
its answer. So those fixes may have caused it.

**Still open.** No fix has been tried. The lost saves that those requests prevent are worse than the delay, so they stay.

**Test.** `a_run_that_saves_often_finishes_once_a_slow_store_has_healed`, in `tools/simulator/tests/known_issues.rs`, is expected to fail. It only
pins that seed.
