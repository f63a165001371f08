//! What a store holds, for tools that read it with no cluster.

use super::manifest::{
    ManifestName, {self},
};

/// How the names of a workspace's manifests start.
pub fn manifests_prefix(workspace: &str) -> String {
    manifest::manifests_of(&manifest::stem_of_name(workspace))
}

/// The one that describes the workspace, among the names that start with its [`manifests_prefix`].
pub fn newest_manifest(names: &[String]) -> Option<&String> {
    let (newest, path) = names.iter().filter_map(|path| Some((ManifestName::parse(path)?, path))).max()?;
    (!newest.is_tombstone).then_some(path)
}
