//! A workspace's metadata as an outline and many small fragments.
//!
//! Checkpoints share their layers and declarations, but serde would write each of those out again at every use. Here each
//! is one fragment, which later ones name by its position. A snapshot of the ledger has this form, and a workspace that is
//! recovered from the store enters the log in it, a few fragments to a record.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use stepwise_graph::Initializer;
use stepwise_program::Homes;
use stepwise_protocol::keeps::Provenance;
use stepwise_protocol::{Part, VariableId, Version};

use crate::catalog::{Declaration, Entry, SavedState, SavedVariable};
use crate::layers::Layer;
use crate::manifest::Serial;
use crate::metadata::Metadata;

/// The most that a number takes in a manifest or in the log, with its punctuation.
const NUMBER_BYTES: usize = 20;
/// The same for the fixed fields of a fragment, with their names.
const FIELDS_BYTES: usize = 256;

/// One piece of a workspace's variables or checkpoints.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fragment {
    /// A variable that exists. Its declaration takes the next position among the declarations.
    Entry(VariableId, Box<Entry>),
    /// A declaration that only checkpoints have. It takes the next position too.
    Declaration(Arc<Declaration>),
    /// It takes the next position among the layers.
    Layer(Arc<Layer>),
    /// A variable in a checkpoint.
    Saved {
        /// The position of its checkpoint in the outline.
        checkpoint: usize,
        /// The variable.
        id: VariableId,
        /// The position of its declaration.
        declaration: usize,
        /// Where its shards were.
        homes: Homes,
        /// Its version when it was saved.
        version: Version,
        /// The positions of its layers.
        layers: Vec<usize>,
    },
}

impl Fragment {
    /// A generous estimate of what it takes, whether in the log or in a manifest.
    pub fn bytes(&self) -> usize {
        FIELDS_BYTES
            + match self {
                Self::Entry(_, entry) => {
                    bytes_of_declaration(&entry.declaration) + NUMBER_BYTES * entry.holdings().count()
                }
                Self::Declaration(declaration) => bytes_of_declaration(declaration),
                Self::Layer(layer) => bytes_of_parts(&layer.parts) + 2 * NUMBER_BYTES * layer.rewritten.len(),
                Self::Saved { homes, layers, .. } => NUMBER_BYTES * (homes.len() + layers.len() / 2),
            }
    }
}

fn bytes_of_declaration(
    Declaration { variable, first_value, provenance, named_source, before_fork, made_after: _ }: &Declaration,
) -> usize {
    // A manifest has the value in base64.
    let value = if let Initializer::Value(value) = &variable.init { value.bytes().len() * 4 / 3 } else { 0 };
    let tasks: usize = variable.constraint.tasks.iter().map(|name| NUMBER_BYTES + name.len()).sum();
    let bytes_of_source = |source: &Provenance| match source {
        Provenance::Checkpoint { workspace, id } => workspace.len() + id.len(),
        _ => 0,
    };
    let source: usize = before_fork.iter().chain([provenance]).map(bytes_of_source).sum();
    let named =
        named_source.as_ref().map_or(0, |it| it.name.len() + it.location.as_deref().map_or(0, str::len));
    let names = variable.name.len() + variable.origin.0.len() + tasks + source + named;
    value + names + NUMBER_BYTES * variable.cuts.len() + first_value.as_deref().map_or(0, bytes_of_parts)
}

fn bytes_of_parts(parts: &[Part]) -> usize {
    parts.iter().map(|part| part.path.len() + 4 * NUMBER_BYTES).sum()
}

/// Gathers fragments, and knows the position of each layer and declaration among them.
#[derive(Default)]
struct Splitter {
    fragments: Vec<Fragment>,
    declarations: FxHashMap<VariableId, Vec<(Arc<Declaration>, usize)>>,
    declaration_count: usize,
    layers: FxHashMap<(VariableId, Serial), usize>,
}

impl Splitter {
    fn add_entry(&mut self, id: VariableId, entry: &Entry) {
        self.fragments.push(Fragment::Entry(id, Box::new(entry.clone())));
        self.note_declaration(id, &entry.declaration);
    }

    fn add_saved(&mut self, checkpoint: usize, id: VariableId, saved: &SavedVariable) {
        let declaration = self.position_of_declaration(id, &saved.declaration);
        let layers = saved.layers.iter().map(|layer| self.position_of_layer(id, layer)).collect();
        let (homes, version) = (saved.homes.clone(), saved.version);
        self.fragments.push(Fragment::Saved { checkpoint, id, declaration, homes, version, layers });
    }

    fn note_declaration(&mut self, id: VariableId, declaration: &Arc<Declaration>) -> usize {
        self.declarations.entry(id).or_default().push((declaration.clone(), self.declaration_count));
        self.declaration_count += 1;
        self.declaration_count - 1
    }

    fn position_of_declaration(&mut self, id: VariableId, declaration: &Arc<Declaration>) -> usize {
        let mut known = self.declarations.get(&id).into_iter().flatten();
        match known.find(|(other, _)| Arc::ptr_eq(other, declaration) || other == declaration) {
            Some(&(_, position)) => position,
            None => {
                self.fragments.push(Fragment::Declaration(declaration.clone()));
                self.note_declaration(id, declaration)
            }
        }
    }

    fn position_of_layer(&mut self, id: VariableId, layer: &Arc<Layer>) -> usize {
        let next = self.layers.len();
        *self.layers.entry((id, layer.serial)).or_insert_with(|| {
            self.fragments.push(Fragment::Layer(layer.clone()));
            next
        })
    }
}

impl Metadata {
    /// Gives an outline, whose catalog and checkpoints have no variables, and the fragments that fill it in.
    pub fn split(&self) -> (Self, Vec<Fragment>) {
        let bare = |state: &Arc<SavedState>| {
            Arc::new(SavedState { variables: BTreeMap::new(), names: Default::default(), ..**state })
        };
        let checkpoints = self.checkpoints.iter().map(bare).collect();
        (Self { catalog: Default::default(), checkpoints, ..self.clone() }, self.fragments())
    }

    /// A generous estimate of what its variables and checkpoints take in a manifest.
    pub fn manifest_bytes(&self) -> u64 {
        self.fragments().iter().map(|fragment| fragment.bytes() as u64).sum()
    }

    fn fragments(&self) -> Vec<Fragment> {
        let mut splitter = Splitter::default();
        self.catalog.iter().for_each(|(&id, entry)| splitter.add_entry(id, entry));
        for (position, state) in self.checkpoints.iter().enumerate() {
            state.variables.iter().for_each(|(&id, saved)| splitter.add_saved(position, id, saved));
        }
        splitter.fragments
    }

    /// Fills an outline in, with all the fragments that [`Self::split`] gave and in their order.
    pub(crate) fn joined_with<'a>(self, fragments: impl IntoIterator<Item = &'a Fragment>) -> Self {
        self.try_joining(fragments).expect("the fragments are those of this outline")
    }

    /// Gives none if a fragment names something that is not there.
    fn try_joining<'a>(mut self, fragments: impl IntoIterator<Item = &'a Fragment>) -> Option<Self> {
        let (mut all_declarations, mut all_layers) = (Vec::new(), Vec::new());
        for fragment in fragments {
            match fragment {
                Fragment::Entry(id, entry) => {
                    all_declarations.push(&entry.declaration);
                    self.catalog.insert(*id, Entry::clone(entry));
                }
                Fragment::Declaration(declaration) => all_declarations.push(declaration),
                Fragment::Layer(layer) => all_layers.push(layer),
                Fragment::Saved { checkpoint, id, declaration, homes, version, layers } => {
                    let saved = SavedVariable {
                        declaration: Arc::clone(all_declarations.get(*declaration)?),
                        homes: homes.clone(),
                        version: *version,
                        layers: layers
                            .iter()
                            .map(|&at| all_layers.get(at).copied().cloned())
                            .collect::<Option<_>>()?,
                    };
                    Arc::make_mut(self.checkpoints.get_mut(*checkpoint)?).variables.insert(*id, saved);
                }
            }
        }
        Some(self)
    }
}

pub(crate) fn serialize<S: Serializer>(metadata: &Metadata, serializer: S) -> Result<S::Ok, S::Error> {
    metadata.split().serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Metadata, D::Error> {
    let (outline, fragments) = <(Metadata, Vec<Fragment>)>::deserialize(deserializer)?;
    outline.try_joining(&fragments).ok_or_else(|| serde::de::Error::custom("a fragment is missing"))
}
