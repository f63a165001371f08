# Calls that wait only for their own

Several calls waited, or failed, for something that they did not need. Each decision below was reasoned from the code, and only the chosen option was built.

## A reader between two writers

A reader of `x` and `y` is launched behind a long writer of `x`. It can have no number until that has one, and a later writer of `y` must come after it.

| Option | Why not |
|---|---|
| Keep a reader in its queue while a long writer runs | The writer may not be long yet. And beside a pipeline of long writers the reader would never run |
| Take it back, and launch it again when that writer has ended | It starves in the same way, since the next writer has been launched by then |
| Launch every reader on the committed versions | Each would cost a record, and every shard would keep old rows for it, even in a job with no long step |
| **Take it back once, and then launch it on the committed versions** | Chosen. It can then be given a number at any time, so it is never in the way again |

The first build reserved that number at the launch. The head could then be a number that no step ever filled, and a checkpoint named it (`slices` 820007842, and `relapses` 410054175). It is now reserved just before the next write commits, as any reader's is.

A reader behind its own session's long step must see that step's writes. It waits in its queue, where it holds back nobody.

## A step beside a wait for the store

A leader vouched for a whole connection or for none of it. Shortening the memory of a wait would have saved the step only from a save that the leader gave up in time.
So the leader names the calls that wait for the store, whenever the session's others are all behind a running step that does not. Without such a step nothing has changed, and the burden of proof stays with the store.

Giving a call up used to drop the link, which stops every running step. A named call now ends alone. It may still take effect, as its error says.

## One place for `OutcomeUnknown`

Three helpers and a `try` each turned errors into `OutcomeUnknown` for one call, and the calls that had none were wrong. Now a stage notes its change, and the call's budget does the rest (`_session/budgets.py`).

Counting every request that may change something would have been simpler. But a `write` compiles a step first, so no `write` could then have said `Unavailable`. A compile therefore counts only where the caller knows that it made a variable.

## Leads that were followed

**A long read across two changes of leader** was once seen to fail, with no record of how. On real processes, a read of 30 s started again and ended well in five runs of five, with the leader killed or frozen twice, 5 to 16 s apart.
The client's `a_long_read_starts_again_under_each_of_two_new_leaders` holds that for every gap up to 20 s. It can still fail as a step would: a gap of under 12 s counts as a stall, so two slow elections can bring the total to 20 s.
Sparing the first such gap was weighed. A link that breaks every 11 s would then keep a read waiting for over 30 s.

**A small read across a rollback** gets `StepsLost`, and never rows of the restored state (the coordinator's `a_small_read_that_a_rollback_overtakes_gives_no_later_state`).

**A link that delays every byte by 20 s** still has no leader, and must. Up to the moment at which the client has to decide, it has received the same bytes as from a leader that froze 20 s ago behind [a long queue](bugs/buffered_answer_puts_off_the_error.md).
That call is promised an error within 30 s.
