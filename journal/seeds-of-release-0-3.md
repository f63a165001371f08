# The seeds of release 0.3

A core runs about 9.5 seeds a second over all families, so 200,000 take six core-hours. No seed was rerun away.

## Before the release

30,000 seeds from 1410000000 ran over all families at `bf0fc842`. Four failed, and none of those lost a save or gave a wrong value.

| Seed | What the judge said | Outcome |
|---|---|---|
| `names` 1410025016 | A fork's listing was refused with no fault left | [Fixed](bugs/warm_start_does_not_wait_for_its_sources_history.md) |
| `flaky-stores` 1410022906 | A save was unconfirmed after 25 s | [Fixed later](bugs/small_saves_crawl_on_a_slow_store.md) |
| `delay` 1410013349 | A compile was unconfirmed with no cause | The judge was wrong, and was changed. The compile was sent again to a new leader, which refused it because of a reshard. Its first sending could have made variables |
| `relapses` 1410021204 | A step committed after 36.2 s | Fixed later. Its machine was frozen for the first 17.4 s. It then [shared its tasks with later steps](judging-the-time-bound.md#a-step-that-shares-its-tasks-with-later-ones), with no fault, which the judge does not excuse |

At `7ec37ebc`, which has those changes, 3,000 seeds of all families from 1421000000 passed, and so did 600 of `relapses` from 1420000000.

## When the version was raised

The aim was 200,000 fresh seeds of all families, and 50,000 of `backups` and `stores`. It was missed then: 64,000 and 16,000 ran, on three commits, since fixes to saves and to health came after the first.

| Commit | Families | First seed | Seeds | Failed |
|---|---|---|---|---|
| `5aa3a427` | All | 1430000000 | 16,000 | 0 |
| `5aa3a427` | `backups`, `stores` | 1440000000 | 2,000 | 0 |
| `3486644a` | `backups`, `stores` | 1440002000 | 6,000 | 0 |
| `3486644a` | All | 1430016000 | 24,000 | 0 |
| `d09cea94` | `backups`, `stores` | 1440008000 | 8,000 | 0 |
| `d09cea94` | All | 1430040000 | 24,000 | 1 |

- `uploads` 1430054377: a save was unconfirmed after 25 s, which the judge puts down to [the known issue](bugs/small_saves_crawl_on_a_slow_store.md).

## On the frozen code

The aim was met at `33bb0fa5`. Three seeds failed, and none of them for a lost save or a wrong value.

| Families | First seed | Seeds | Failed |
|---|---|---|---|
| All | 1600000000 | 200,000 | 3 |
| `backups`, `stores` | 1610000000 | 50,000 | 0 |

| Seed | What the judge said | Cause |
|---|---|---|
| `relapses` 1600007554 | A step committed after 45.7 s | Other steps' failures and cancels restarted it five times, which is [a known issue](bugs/cancels_restart_another_sessions_slow_step.md) |
| `relapses` 1600079404 | A client had not finished 120 s after the faults healed | The same restarts, in a long backlog of slow steps with a short queue |
| `names` 1600145516 | A name was refused with no cause | [The leader remembered damage that had been mended](bugs/mended_checkpoint_cannot_be_named_until_a_scrub.md) |

Each is now a test that is expected to fail, and the judge is unchanged.

A run stops at its first violation, so the judge's later checks did not see these three. We ran each again in a scratch copy with the one check that it had failed relaxed, and each passed all the others.

## At `c06b35c6`

One of 60,000 seeds from 1760000000 failed, and has not been looked into. In `names` 1760025466 the last client had not finished 120 s after the faults healed, and its scrub had failed for making no headway.
