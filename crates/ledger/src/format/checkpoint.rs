//! The stored form of checkpoints.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_protocol::keeps::Fork;
use stepwise_protocol::{StepNumber, VariableId, Version};

use super::index::Indexes;
use super::parts::StoredLayer;
use super::variable::{Declarations, StoredVariable};
use super::{Flaw, decode_all};
use crate::catalog::{Declaration, Digest, SavedState, SavedVariable};
use crate::keeps::{Keeps, Named};
use crate::layers::Layer;
use crate::manifest::Serial;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StoredCheckpoint {
    serial: String,
    step: u64,
    /// Written for it, not counting its parents'.
    bytes: u64,
    /// Whether the next checkpoint replaces it, since no client was told of it.
    interim: bool,
    /// That of the checkpoint whose place it has taken. Since version 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    digest: Option<Digest>,
    variables: Vec<StoredValue>,
}

/// A variable's value in a checkpoint.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredValue {
    variable: StoredVariable,
    /// Positions in the manifest's list of layers. They are laid in this order over the variable's first value.
    layers: Vec<usize>,
}

/// The layers of all a manifest's checkpoints. They share most of them, so each is stored once.
#[derive(Default)]
pub(super) struct LayerTable {
    positions: BTreeMap<(VariableId, Serial), usize>,
    layers: Vec<Arc<Layer>>,
}

/// The checkpoints that outlast newer ones, by their serial numbers.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StoredKeeps {
    names: BTreeMap<String, String>,
    /// In the order in which the loops ended.
    loop_ends: Vec<String>,
}

/// The checkpoint that a workspace began as a copy of. Nothing of it is needed.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StoredFork {
    workspace: String,
    checkpoint: String,
    names: Vec<String>,
}

impl StoredKeeps {
    /// Gives none if nothing is kept.
    pub fn new(keeps @ Keeps { names, loop_ends }: &Keeps) -> Option<Self> {
        (*keeps != Keeps::default()).then(|| Self {
            names: names.iter().map(|(name, named)| (name.clone(), named.checkpoint.to_string())).collect(),
            loop_ends: loop_ends.iter().map(Serial::to_string).collect(),
        })
    }

    pub fn load(self) -> Result<Keeps, Flaw> {
        let load_name =
            |(name, serial): (_, String)| Ok((name, Named { checkpoint: serial.parse()?, by: None }));
        let loop_ends = decode_all(self.loop_ends, |serial| Ok(serial.parse::<Serial>()?))?;
        Ok(Keeps { names: decode_all(self.names, load_name)?, loop_ends })
    }
}

impl StoredFork {
    pub fn new(fork: &Fork) -> Self {
        let Fork { workspace, checkpoint, names } = fork.clone();
        Self { workspace, checkpoint, names }
    }

    pub fn load(self) -> Fork {
        let Self { workspace, checkpoint, names } = self;
        Fork { workspace, checkpoint, names }
    }
}

impl StoredCheckpoint {
    pub fn new(state: &SavedState, declarations: &mut Declarations, layers: &mut LayerTable) -> Self {
        let store = |(&id, saved): (&VariableId, &SavedVariable)| StoredValue {
            variable: declarations.store(id, &saved.declaration, &saved.homes),
            layers: saved.layers.iter().map(|layer| layers.store(id, layer)).collect(),
        };
        let variables = state.variables.iter().map(store).collect();
        let (serial, interim) = (state.serial.to_string(), state.is_interim);
        Self {
            serial,
            step: state.step.0,
            bytes: state.bytes,
            interim,
            digest: state.inherited_digest,
            variables,
        }
    }

    pub fn load(
        self,
        declarations: &[Arc<Declaration>],
        table: &[Arc<Layer>],
    ) -> Result<Arc<SavedState>, Flaw> {
        let variables = decode_all(self.variables, |StoredValue { variable, layers }| {
            let (id, declaration, homes) = variable.load(declarations)?;
            let layers = decode_all(layers, |at| table.get(at).cloned().ok_or("a layer is missing".into()))?;
            Ok((id, SavedVariable { declaration, homes, version: Version::default(), layers }))
        })?;
        let (serial, step) = (self.serial.parse()?, StepNumber(self.step));
        Ok(Arc::new(SavedState {
            serial,
            step,
            bytes: self.bytes,
            is_interim: self.interim,
            inherited_digest: self.digest,
            variables,
            names: Default::default(),
        }))
    }
}

impl LayerTable {
    fn store(&mut self, variable: VariableId, layer: &Arc<Layer>) -> usize {
        *self.positions.entry((variable, layer.serial)).or_insert_with(|| {
            self.layers.push(layer.clone());
            self.layers.len() - 1
        })
    }

    pub fn finish(self, indexes: &Indexes) -> Vec<StoredLayer> {
        let store = |layer: Arc<Layer>| match indexes.place_of(&layer.parts) {
            None => StoredLayer::new(layer.serial, &layer.rewritten, &layer.parts),
            Some(place) => StoredLayer::at(layer.serial, place),
        };
        self.layers.into_iter().map(store).collect()
    }
}
