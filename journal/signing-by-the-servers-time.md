# Signing S3 requests by the server's time

Nothing that Stepwise decides depends on a wall clock, but S3's protocol does: a request's signature is dated, and the
server refuses one that is over 15 minutes from its own time.

## How we knew

The first run of faults on [real machines](../docs/real-machines.md) moved clocks by up to a day either way, and then
cut the power to all five machines. The cluster came back and had to load its shards, and the store refused every
request. No answer was wrong, but nothing could be restored until the clocks were set right. `stepwise chaos --connect`
reported 10 violations of progress. The independent check reported none, because its clients waited for the clocks to
be mended. No test on one box had moved a clock.

## The choice

Only the chosen way was built, so the comparison is reasoning.

- *Ask operators to keep their clocks right.* They should, but a machine is most likely to have the wrong time just
  after a power loss, which is when every shard has to be loaded.
- *Learn the time from the refusal* (chosen, `52f6b37`). It costs nothing while the clocks are right, and one refused
  request a process when they are not.

`checkpoint/src/skew.rs` sits between `object_store` and its HTTP client. If a 400 or a 403 comes back whose `Date` is
over four minutes from the signature's, it keeps that reading, signs the request again with `aws-sigv4`, and sends it
once more. It goes by the header and not by the error's text. From then on it dates every request by the reading plus
the monotonic time since, so later jumps of the node's clock do not matter.

## What it gave

`test_s3_is_used_whatever_the_nodes_clocks_say` saves to a real S3 server with the nodes' clocks 30 hours ahead and 7
behind, and restores a new cluster that is 23 behind. On real machines the same faults were then run again, on
`90741fc`, with the clocks left wrong to the end: 112,559 steps and 24 rollbacks under `stepwise chaos`, 13,549 and 8
under the independent check, and no violation. That is one run.

A node's own clock still judges the server's certificate and the expiry of temporary credentials, and S3 Express still
needs it within 15 minutes.
