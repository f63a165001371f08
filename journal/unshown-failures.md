# Failures that no expected failure shows

These were seen, or are admitted by the documents. None has a fix, or a test that is expected to fail. A seed's course changes with any change of timing, so replay it at the commit that is named, with `./run simulate --family FAMILY --trace SEED`.

## What remains of fixed bugs

- [Two PyTorch modules](bugs/torch_two_modules_share_their_weights.md) still share weights of one name if each is loaded and called in turn for separate steps.
- [An additive mask](bugs/attention_takes_an_additive_mask_for_its_opposite.md) that is fed, and has only zeroes, cannot be told from one that hides everything.
- [A growth](bugs/grow_repeats_a_weight_that_is_named_after_the_table.md) by name alone has no graph to say which variables are weights.
- [A forgotten loop's count](bugs/forgotten_loop_leaves_batches_out_of_its_callback.md) goes after 1,024 later ones.

## Late calls

- Later steps of other plans take up to half of a slow task's turns, so the earliest may end after 30 s beside short freezes. [That breaks no promise](what-the-bound-covers.md), but the judge of time fails it (`relapses` 310013210 and 620163049; [more](judging-the-time-bound.md)).
- Steps ended after 33 to 111 s in seeds that were never traced. Some resembled a bug that has since been fixed (`relapses` 410054149, 410395049, 410436399 and 410488174 at `362d33d1`; [more](last-sweep-of-seeds.md)).
  At `bd9afcac` all of those pass but 410488174. Its step failed 15 s after a cut and 25.1 s after the last commit ahead of it. That keeps the promise, but the judge of time allows 25.
- On an overloaded machine, 24 calls ended after 30.0 to 35.5 s. Without the client's own pauses, one still took 30.2 s (turnover, seed 83; [the eighth check](promise-check-8.md)).

## A checkpoint's number


## Errors that a recorded bug may explain

- Nine calls got `OutcomeUnknown` from a store that was only slow, and blamed "one fault after another" (`slow_saves`, seed 121; [the twelfth check](promise-check-12.md)). [Straggling requests](bugs/small_saves_fail_on_a_store_that_only_straggles.md) give that error, but in other words.

## Limits of the bound that `docs/promises.md` states

- A client whose link delays every byte by 20 s is told that there is no leader, even while its answer is arriving ([more](bugs/buffered_answer_puts_off_the_error.md)).

## Gaps in access and limits that the documents state

- A task's tensors and heap can be read by its machine's other tasks, and forked workers share one address layout. So nothing would contain a flaw of memory safety ([more](waking-tasks-together.md)).
- A user can take a task about a quarter past its memory limit. Warm starts, forks and saves on a slow store add up to five eighths, and an eighth for each further user ([more](one-account-of-a-tasks-memory.md#what-stays-outside-the-account)).
- A user can fill a store that is smaller than `store_bytes`, which is 16 TiB with no quota. Each agent enforces an upload's size alone, with slack.
- A user can pause others for about a second with a plan near the limits, tens of thousands of variables or a large rollback, and for a second a gigabyte with one huge batch.
- TLS handshakes that succeed are not paced and count against no user. The port on which agents exchange tensors has no pacing at all.
- A revoked user is let in again, with no report, if a backup is put back while the masters' log and every agent are lost. No record of the revocation is then left, so no test could pass ([more](known-gaps.md)).
- Without TLS everyone is an operator. Checkpoints are not signed, so whoever can write to the store can undo a revocation.

## Leads, seen once or twice or only read in the code

- With a limit of 256 descriptors, one user's sessions failed another's save.

## Reasoned, or never tried

- During an upgrade, a new kind of message drops the connection to an older peer. Nothing enforces the order that avoids it ([more](upgrades-without-a-stop.md)).
- The twelfth check recorded none of these promises: an arriving step fails only for its own rows, a full link makes no machine slow, loads fail only for their own parts, and `after_stop`.
- Bulk data was judged only on a table of 12 MB, with faults of at most 7 s. A feed that the leader forwards has no test on a thin link.
