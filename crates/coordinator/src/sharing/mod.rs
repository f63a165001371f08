//! Who may use how much of the cluster.
//!
//! `allowances` are what an operator has set, and `tenants` counts what each user has taken. A `budget` is one workspace's
//! part of that count. `precedence` has workspaces of lower priority give way, and `upkeep` has them take turns at what all need at once.
//! `kept_fetches` divides the room for the answers to retries.

pub mod allowances;
pub mod budget;
mod kept_fetches;
pub mod lone_turn;
pub mod precedence;
pub mod strikes;
pub mod tenants;
pub mod upkeep;
