# Buckets that an earlier release began can harm each other

**How it shows.** A scripted S3 server became another cluster's between a proof of its identity and a deletion. The other cluster lost its file of that name.

**Cause.** It is [the old bug](write_lands_in_a_bucket_that_has_just_been_replaced.md), in the stores that [lives](../the-lives-of-a-store.md) do not reach. A store that an earlier release began opens with no step, so its
files keep their bare names. Both stores must be of that kind, and the address must change within one round trip of a proof. A folder is held open, and is safe.

**Options.** S3 cannot rename, and no request can depend on another object. So an old file is deleted by its bare name or not at all. These were weighed:

| Way | What it costs |
|---|---|
| New files get a life, and old ones are read through it and never deleted | It closes the case. But every upgraded store would keep up to twice its variables' size for good, and each read of an old part would take two requests |
| New files get a life, and old ones are deleted as before | The deletions stay exposed, and there are two layouts |
| The first leader puts the store back onto itself | It doubles the store unasked, through one master, and the cleaning afterwards deletes bare names too |
| Such a store is refused until it has been put back | Existing stores must open with no step |

**Fix.** The first way, all in the driver (`checkpoint/src/store/inherited.rs`). New files take the store's own random number as their life, so nothing has to be agreed on or recorded.

- Deletions that simply did nothing would have been wrong: a dropped workspace's files would outlast its tombstone, and its name would be refused for good. So a deletion leaves a whiteout, and the coordinator
  sees the store as before. The whiteout's name has the size, which gives the status its figure, and tells `stepwise store clean` just what to delete, with no copy of the store.
- A cluster of 0.2 that is still running looks only for bare fences, and a bare fence could fence out another bucket's cluster. So `identity` is rewritten first in a form that 0.2 refuses. That is the only
  bare name that is written, and `If-Match` keeps it from landing elsewhere.
- The same test showed that reads could be fooled too: the other bucket's record of the same bare name was believed. Such an answer must now be the same before and after a proof.

`stepwise store clean` still deletes bare names, since nothing else can. An operator runs it, and the guide says not to move the address meanwhile.

**Tests.** `so_does_one_that_an_earlier_release_began_as_it_began_ours` and the test after it, in `crates/checkpoint/tests/swaps.rs`.
