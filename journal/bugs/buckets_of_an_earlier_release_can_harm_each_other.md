# Buckets that an earlier release began can harm each other

**How it shows.** A scripted S3 server became another cluster's between a proof of its identity and a deletion. The other cluster lost its file of that name.

**Cause.** It is [the old bug](write_lands_in_a_bucket_that_has_just_been_replaced.md), in the stores that [lives](../the-lives-of-a-store.md) do not reach. A store that an earlier release began opens with no step, so its
files keep their bare names. Both stores must be of that kind, and the address must change within one round trip of a proof. A folder is held open, and is safe.

**Still open.** S3 cannot rename, and no request can depend on another object. So an old file is deleted by its bare name or not at all. These were weighed:

| Way | Why not |
|---|---|
| New files get a life, and old ones are read through it and never deleted | It closes the case. But every upgraded store would keep up to twice its variables' size for good, and each read of an old part would take two requests |
| New files get a life, and old ones are deleted as before | The deletions stay exposed, and there are two layouts |
| The first leader puts the store back onto itself | It doubles the store unasked, through one master, and the cleaning afterwards deletes bare names too |
| Such a store is refused until it has been put back | Existing stores must open with no step |

`stepwise store put-back STORE --store STORE` ends it for a store, once that is cleaned, and the cluster may train meanwhile.

**Test.** `so_does_one_that_an_earlier_release_began_as_it_began_ours`, in `crates/checkpoint/tests/swaps.rs`, is expected to fail.
