# A change of leader starts a rescue again

**Still open.** (lost data) If the leader changes while a machine has notice, even by an orderly restart, the shards that are leaving it set out again from the start. If the notice then runs out, the steps since the last save are lost, with `StepsLost`. Restart masters and machines at different times, keep two copies, or allow twice the shards' crossing time in `--notice`.

**Found by** the test pass on the last fixes to the core. `dd8ab6c7` does the same.

**How it showed.** A shard needed 14 s of a notice of 25 s. The leader got SIGTERM after 12 s, and the agent stopped at 25 s with the only copy. With a follower restarted in its place, the agent stopped after 14 s and nothing was lost.

**Cause.** Only the leader that opened a stream knows of it (the coordinator's `shards/streams.rs`), so the next one opens another. The judge's `killed_leader` comes within 3 s of the notice, when there is time for that.

**No fix was tried,** for lack of time. The next leader could take over the machines' open streams, or a rescue that will be late could save its workspace.

**Test.** `tests/open_bugs/test_open_rescues.py`.
