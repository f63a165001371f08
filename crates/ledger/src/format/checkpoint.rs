//! The stored form of checkpoints, and of the parts that hold their rows.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_protocol::keeps::Fork;
use stepwise_protocol::{Part, Rewrite, StepNumber, VariableId, Version};

use super::index::{Indexes, Resolver, StoredPlace};
use super::variable::{Declarations, StoredVariable};
use super::{Flaw, decode_all};
use crate::catalog::{Declaration, SavedState, SavedVariable};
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

/// What one save wrote of one variable. A part need not be read, and may be gone, if later layers rewrite all its span.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StoredLayer {
    serial: String,
    /// The start and end of each range that needs no earlier layer, and whether the parts hold every row of it.
    rewritten: Vec<(usize, usize, bool)>,
    /// What the paths of its parts start with.
    prefix: String,
    /// The rest of each part's path, the start and end of its span, its bytes and its checksum.
    parts: Vec<(String, usize, usize, u64, u64)>,
    /// Where its ranges and parts are, if they are not here. Since version 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    index: Option<StoredPlace>,
}

/// The layers of all a manifest's checkpoints. They share most of them, so each is stored once.
#[derive(Default)]
pub(super) struct LayerTable {
    positions: BTreeMap<(VariableId, Serial), usize>,
    layers: Vec<Arc<Layer>>,
}

/// A safetensors file of rows.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StoredPart {
    path: String,
    /// The start and end of a range that covers its rows.
    span: (usize, usize),
    bytes: u64,
    checksum: u64,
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
        Self { serial, step: state.step.0, bytes: state.bytes, interim, variables }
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
            index => StoredLayer { index, ..StoredLayer::new(layer.serial, &[], &[]) },
        };
        self.layers.into_iter().map(store).collect()
    }
}

impl StoredLayer {
    pub fn new(serial: Serial, rewritten: &[Rewrite], parts: &[Part]) -> Self {
        let folder = parts.first().and_then(|part| Some(&part.path[..=part.path.rfind('/')?]));
        let prefix =
            folder.filter(|folder| parts.iter().all(|part| part.path.starts_with(folder))).unwrap_or("");
        let store = |Part { path, span, bytes, checksum }: &Part| {
            (path[prefix.len()..].into(), span.start, span.end, *bytes, *checksum)
        };
        Self {
            serial: serial.to_string(),
            rewritten: rewritten.iter().map(|it| (it.rows.start, it.rows.end, it.is_dense)).collect(),
            prefix: prefix.into(),
            index: None,
            parts: parts.iter().map(store).collect(),
        }
    }

    pub fn resolve(&self, resolver: &mut Resolver) -> Result<Arc<Layer>, Flaw> {
        let layer = self.index.as_ref().map_or_else(|| self.load(), |place| resolver.resolve(place))?;
        layer.is_well_formed().then(|| Arc::new(layer)).ok_or("the ranges of a layer overlap".into())
    }

    /// Its parts may overlap, since a first value has this form in an index.
    pub fn load(&self) -> Result<Layer, Flaw> {
        let load_range = |&(start, end, is_dense)| Rewrite { rows: start..end, is_dense };
        let load_part = |&(ref name, start, end, bytes, checksum): &(String, _, _, _, _)| Part {
            path: [self.prefix.as_str(), name].concat(),
            span: start..end,
            bytes,
            checksum,
        };
        Ok(Layer {
            serial: self.serial.parse()?,
            rewritten: self.rewritten.iter().map(load_range).collect(),
            parts: self.parts.iter().map(load_part).collect(),
            since: None,
        })
    }
}

impl StoredPart {
    pub fn new(Part { path, span, bytes, checksum }: &Part) -> Self {
        Self { path: path.clone(), span: (span.start, span.end), bytes: *bytes, checksum: *checksum }
    }

    pub fn load(self) -> Part {
        let Self { path, span: (start, end), bytes, checksum } = self;
        Part { path, span: start..end, bytes, checksum }
    }
}
