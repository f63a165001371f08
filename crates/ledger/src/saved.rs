//! What a store holds, for tools that read it with no cluster.

use stepwise_graph::Variable;
use stepwise_protocol::client::Checkpoint;
use stepwise_protocol::control::Recipe;

use super::format::decode_manifest;
use super::manifest::{
    ManifestName, {self},
};

/// A checkpoint, and where the values of each of its variables are.
#[derive(Clone, Debug)]
pub struct Contents {
    /// Which checkpoint.
    pub checkpoint: Checkpoint,
    /// In the order that they were created.
    pub variables: Vec<(Variable, Recipe)>,
}

/// How the names of a workspace's manifests start.
pub fn manifests_prefix(workspace: &str) -> String {
    manifest::manifests_of(&manifest::stem_of_name(workspace))
}

/// The one that describes the workspace, among the names that start with its [`manifests_prefix`].
pub fn newest_manifest(names: &[String]) -> Option<&String> {
    let (newest, path) = names.iter().filter_map(|path| Some((ManifestName::parse(path)?, path))).max()?;
    (!newest.is_tombstone).then_some(path)
}

/// The checkpoint with this id or name in a manifest, or else the one last saved or restored.
pub fn contents(manifest: &[u8], id: Option<&str>) -> Result<Contents, String> {
    let metadata = decode_manifest(manifest).map_err(|flaw| format!("its manifest is damaged: {flaw}"))?;
    let state = metadata.choose_checkpoint(id).map_err(|why| format!("it {why}"))?;
    let variables = state.variables.values().map(|saved| {
        let variable = &saved.declaration.variable;
        (variable.clone(), saved.declaration.recipe_for_rows(Some(saved), saved.rows()))
    });
    Ok(Contents { checkpoint: metadata.summary_of(state), variables: variables.collect() })
}
