# Bulk data around the leader

## The problem

Feeds, fetches and reads all passed through the leader, at 0.1 to 0.2 GB/s, and it spent 2 to 5 core-seconds on each gigabyte. They shared its connections with pings, which was the root of five known issues on thin links.
A read of 256 bytes pinned every table of its workspace. A move had one piece in flight, with an id for each row.

## The design

The leader keeps every decision, and an agent keeps the bytes: see *Bulk data* in `ARCHITECTURE.md`. These options were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where feeds wait | At the plan's root, which had them anyway | In the store, as uploads do: training would stop while that is away. At each tower's machine: the client would have to know the plan |
| When a step is launched | Once its parcel is full | At once, with the feeds as one more transfer. That saves two round trips, but a paused client would hold up every step that conflicts with its own |
| Who names a parcel | The agent, at random | The leader, whose seed clients can work out from their snapshots' ids |
| How long one lasts | As long as both connections to the leader | Leases, which would let fetches outlast an election. They need timers, and a revoked user could collect until the lease ended |
| When a step with large fetches commits | Once they are collected, or after a second | At once: killing a compute machine would then lose results that it never lost before. Only when collected: a slow client would hold up others |
| A client that cannot reach an agent | The leader forwards the same pieces | Keeping the old path beside the new. Refusing, which breaks any program behind a firewall, since the port is by default a random one |
| Keeping pings quick on a thin link | The client pulls, and keeps only 0.4 s in flight | A second connection alone, which [had been tried](bugs/buffered_answer_puts_off_the_error.md): TCP fills the queue that both share |
| Small reads | One request with no pin. Its chores nearly always reach the shards ahead of any watermark that passes it, and otherwise the client takes a snapshot | A pin on just those shards, which 64 random rows make all of them |

The hash that binds a key to its feeds is in stored histories, so the client computes the very same one (`protocol::work`).

## What was not removed

The unasked pings and the account of arriving steps were meant to go. But the leader's connection still carries graphs with large constants, listings, and up to 512 steps with 64 KiB of feeds each, and without those two such calls
would have their errors late. So three of the five issues remain, for those cases alone.

## What the simulator found

One seed in the first 5,000 of `parcels` (4938): a commit whose answer named a parcel, and which waited in vain for a manifest, was given `Unconfirmed` and not `OutcomeUnknown` with its key.
