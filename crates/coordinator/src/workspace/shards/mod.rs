//! Where the variables are, and whether they are really there.
//!
//! The ledger says which tasks should hold each shard, and `states` what the leader knows of each copy: from the
//! `inventory` that starts every epoch, and from the `loads` of those that were missing. `copies` changes the holders,
//! `streams` makes new copies or brings `lagging` ones up to date, and `moves` answers requests for them. `rehoming` places the shards that have no holder
//! left, and `reshard` changes how many there are, as `divisions` lays them out. `heat` cuts and spreads a shard
//! that gets far more than its share of the work.

mod copies;
mod divisions;
mod heat;
mod inventory;
mod lagging;
mod loads;
mod moves;
mod rehoming;
mod reshard;
mod states;
mod streams;

pub(super) use self::copies::Copies;
pub(super) use self::heat::Heat;
pub(super) use self::moves::Moves;
pub(super) use self::reshard::Successors;
pub(super) use self::states::Shards;
pub(super) use self::streams::Streams;
