//! What the leader knows of the machines, whichever workspace uses them.
//!
//! `members` says which machines have joined, `relays` gathers their heartbeats, and `kept_plans` lists what they have from the last leader.
//! `live_copies` says which shards each has, and `shard_bytes` what those take. `faults` names what can go wrong, and `delays` keeps what has
//! slowed steps down. `gauges` and `demand` tell how fast and how busy the cluster is, and `notices` whether a machine can be drained in time.

pub mod delays;
pub mod demand;
pub mod faults;
pub mod gauges;
pub mod kept_plans;
pub mod live_copies;
pub mod members;
pub mod notices;
pub mod relays;
pub mod shard_bytes;
pub mod waves;
