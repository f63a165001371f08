//! What the leader knows of the machines, whichever workspace uses them.
//!
//! `members` says which machines have joined, `reach` which tasks are up, `absences` how long the others have been away, and `zones` which may
//! fail together. `relays` gathers their heartbeats, and `kept_plans` lists what they have from the last leader.
//! `hosts` says which may take a shard, `live_copies` which shards each has, and `shard_bytes` what those take, as `holdings` keeps them. `faults` names what can go
//! wrong, and `delays` keeps what has slowed steps down. `gauges`, `costs` and `demand` tell the planner how fast and how busy the
//! cluster is. `namesakes` decides between agents that come under one name.

pub mod absences;
mod costs;
pub mod delays;
pub mod demand;
mod departures;
pub mod faults;
pub mod gauges;
mod holdings;
pub mod hosts;
pub mod kept_plans;
pub mod live_copies;
pub mod members;
mod namesakes;
mod reach;
pub mod relays;
pub mod shard_bytes;
pub mod waves;
pub mod zones;
