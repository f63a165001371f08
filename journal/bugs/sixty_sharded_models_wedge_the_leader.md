# Sixty sharded models wedge the leader

**Found by** the independent test pass on stress, at `dd8ab6c7`.

**How it showed.** Sixty users each made a model of 4,160 shards with two copies. From then on no call was answered, even after they had left.

**Causes.** To forget a copy went through all of its workspace's loads. Agents hung up on a leader whose turn took 2.5 s, which made the next turn longer. And scans that fall due every 100 ms were due in every turn once a turn took that long, so each batch of 256 reports paid for a scan of every shard.

**Fix.** Loads are indexed by copy, agents' links have a thread that answers for a busy coordinator, and scans rest in proportion to the shards that are awake. See [the leader's time](../the-leaders-time.md).

**Cost.** Each message between the leader and an agent crosses from one thread to another.

**Tests.** `tests/cluster/test_many_models.py`, and `an_agent_is_answered_while_the_coordinator_is_busy`.
