//! Scripted runs of the coordinator. Each test plays the clients, and says when the world misbehaves.

mod backups;
mod checkpoints;
mod copies;
mod drops;
mod duplicates;
mod faults;
mod fence;
mod first_values;
mod health;
mod loads;
mod long_steps;
mod old_disks;
mod order;
mod parameter_tasks;
mod regressions;
mod remedies;
mod resharding;
mod rivals;
mod sharing;
mod slow_steps;
mod starvation;
mod store_shares;
mod store_waits;
mod tombstones;
mod upkeep;
mod world;
