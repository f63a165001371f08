//! The stored form of checkpoints, and of the parts that hold their rows.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::variable::{Declarations, StoredVariable};
use super::{Flaw, decode_all};
use crate::ledger::catalog::{Chain, Declaration, SavedState, SavedVariable};
use crate::{Part, StepId, VariableId, Version};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StoredCheckpoint {
    serial: String,
    step: u64,
    /// Written for it, not counting its parents'.
    bytes: u64,
    variables: Vec<StoredValue>,
}

/// A variable's value in a checkpoint.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredValue {
    variable: StoredVariable,
    /// One for each shard that wrote it, or none if it still had its first value.
    chains: Vec<StoredChain>,
}

/// A full save of a shard, and the increments laid over it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredChain {
    parts: Vec<StoredPart>,
    increments: u32,
    full_bytes: u64,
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

impl StoredCheckpoint {
    pub fn new(state: &SavedState, declarations: &mut Declarations) -> Self {
        let store_chain = |chain: &Chain| StoredChain {
            parts: chain.parts.iter().map(StoredPart::new).collect(),
            increments: chain.increments,
            full_bytes: chain.full_bytes,
        };
        let store = |(&id, saved): (&VariableId, &SavedVariable)| StoredValue {
            variable: declarations.store(id, &saved.declaration, &saved.homes),
            chains: saved.chains.iter().map(store_chain).collect(),
        };
        let variables = state.variables.iter().map(store).collect();
        Self { serial: state.serial.to_string(), step: state.step.0, bytes: state.bytes, variables }
    }

    pub fn load(self, declarations: &[Arc<Declaration>]) -> Result<Arc<SavedState>, Flaw> {
        let load_chain = |StoredChain { parts, increments, full_bytes }| Chain {
            parts: parts.into_iter().map(StoredPart::load).collect(),
            increments,
            full_bytes,
        };
        let variables = decode_all(self.variables, |StoredValue { variable, chains }| {
            let (id, declaration, homes) = variable.load(declarations)?;
            let chains = chains.into_iter().map(load_chain).collect();
            Ok((id, SavedVariable { declaration, homes, version: Version::default(), chains }))
        })?;
        let (serial, step) = (self.serial.parse()?, StepId(self.step));
        Ok(Arc::new(SavedState { serial, step, bytes: self.bytes, variables }))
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
