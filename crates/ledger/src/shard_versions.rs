//! The version of each shard of a variable, when the last write did not reach all of them.
//!
//! A sparse step runs only on the shards that its ids lie in. The variable takes that step's version, but the other shards
//! never hear of it. Their rows have not changed, so they go on being known by the version that last wrote them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_protocol::Version;

/// Each shard's own version, as of one version of the variable. As of any other, every shard has the variable's version,
/// so a write to all shards, a rollback and a reshard need not reset this.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardVersions(Option<(Version, Arc<[Version]>)>);

/// The shards of one variable that a step uses, if that is not all of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSubset {
    /// Ascending, and never empty.
    pub shards: Vec<u32>,
    /// How many shards the variable has.
    pub of: u32,
}

impl ShardSubset {
    /// Whether the shard with this index is one of them.
    pub fn contains(&self, shard: u32) -> bool {
        self.shards.binary_search(&shard).is_ok()
    }
}

impl ShardVersions {
    /// The version by which a shard knows this version of its variable.
    pub fn resolve(&self, variable: Version, shard: u32) -> Version {
        self.as_of(variable).map_or(variable, |versions| versions[shard as usize])
    }

    /// Every shard's version, unless they all have the variable's.
    pub fn as_of(&self, variable: Version) -> Option<&[Version]> {
        self.0.as_ref().filter(|(as_of, _)| *as_of == variable).map(|(_, versions)| &**versions)
    }

    /// The versions once a step has taken the variable from `before` to `after` by writing only some shards.
    pub fn after_write(&self, before: Version, after: Version, written: &ShardSubset) -> Self {
        let mut versions = self.as_of(before).map_or_else(|| vec![before; written.of as usize], Vec::from);
        assert_eq!(versions.len(), written.of as usize, "a change of sharding ends the epoch");
        written.shards.iter().for_each(|&shard| versions[shard as usize] = after);
        Self(Some((after, versions.into())))
    }

    /// The versions once the rows have been divided anew, given the old shard that each new one comes from.
    pub fn after_resplit(&self, variable: Version, sources: impl Iterator<Item = usize>) -> Self {
        Self(self.as_of(variable).map(|versions| (variable, sources.map(|old| versions[old]).collect())))
    }
}
