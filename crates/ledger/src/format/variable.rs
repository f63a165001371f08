//! The stored form of variables' declarations.

use std::collections::BTreeMap;
use std::sync::Arc;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::{Deserialize, Serialize};
use stepwise_graph::{Constraint, Initializer, Origin, Role, TaskKind, Variable};
use stepwise_program::{Homes, MachineId, TaskId};
use stepwise_protocol::keeps::{NamedSource, Provenance};
use stepwise_protocol::{StepNumber, VariableId};
use stepwise_tensor::{DType, Tensor};

use super::Flaw;
use super::index::{Indexes, Resolver};
use super::parts::{StoredPart, StoredPlace};
use crate::catalog::Declaration;

/// Gathers the declarations of a manifest, so that each is stored once however many checkpoints have it.
#[derive(Default)]
pub(super) struct Declarations {
    stored: Vec<Arc<Declaration>>,
    positions: BTreeMap<VariableId, Vec<(Arc<Declaration>, usize)>>,
}

/// A variable as the catalog or a checkpoint names it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StoredVariable {
    id: u32,
    /// A position in the manifest's declarations.
    declaration: usize,
    /// Each shard's machine and task. A recovery uses them only to keep together the shards that shared a task.
    homes: Vec<(u32, u16)>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StoredDeclaration {
    name: String,
    dtype: StoredType,
    shape: Vec<usize>,
    shards: u32,
    /// The rows at which the engine has divided those shards further.
    cuts: Vec<usize>,
    copies: u32,
    init: StoredInitializer,
    /// Parts that are laid over the initializer's values to give its first value.
    /// Since version 7 they may overlap, and the later one counts.
    first_value: Option<Vec<StoredPart>>,
    /// Where those are listed, if not here. Since version 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    first_value_index: Option<StoredPlace>,
    /// Where those came from. Since version 5.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    provenance: Option<StoredProvenance>,
    /// The checkpoint or the path as the graph gave it, and the name there. Since version 9.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    named_source: Option<(Option<String>, String)>,
    /// Where it had come from before it was forked. Since version 9.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    before_fork: Vec<StoredProvenance>,
    /// The last step that stood when it was made. Since version 9.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    made_after: Option<u64>,
    /// The names of the tasks that it is confined to, if any.
    tasks: Vec<String>,
    task_kind: Option<StoredTaskKind>,
    /// The user's file and line.
    origin: String,
    /// Since version 6, for the variables that have been made since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    role: Option<StoredRole>,
    /// Whether it has room only for the rows that have been written. Since version 9.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    elastic: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum StoredRole {
    Weight,
    State,
    /// Since version 7.
    Sparse,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
enum StoredProvenance {
    Graph,
    Checkpoint { workspace: String, id: String },
    File(u64),
}

impl StoredProvenance {
    fn new(provenance: &Provenance) -> Option<Self> {
        match provenance.clone() {
            Provenance::Unknown => None,
            Provenance::Graph => Some(Self::Graph),
            Provenance::Checkpoint { workspace, id } => Some(Self::Checkpoint { workspace, id }),
            Provenance::File(stamp) => Some(Self::File(stamp)),
        }
    }

    fn load(self) -> Provenance {
        match self {
            Self::Graph => Provenance::Graph,
            Self::Checkpoint { workspace, id } => Provenance::Checkpoint { workspace, id },
            Self::File(stamp) => Provenance::File(stamp),
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum StoredType {
    Bool,
    Int32,
    Int64,
    Float32,
    Float64,
    /// Since version 6, as is the next.
    Float16,
    Bfloat16,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum StoredTaskKind {
    Parameter,
    Compute,
}

/// Real numbers are the shortest decimal strings that read back exactly. JSON's own numbers need not.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub(super) enum StoredInitializer {
    /// A scalar or the whole value, as little-endian elements in base64.
    Value { shape: Vec<usize>, base64: String },
    Uniform {
        low: String,
        high: String,
        seed: u64,
        /// Since version 4.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        zero_row: Option<usize>,
    },
    Normal {
        mean: String,
        std: String,
        seed: u64,
        /// Since version 4.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        zero_row: Option<usize>,
    },
}

impl Declarations {
    pub fn store(&mut self, id: VariableId, declaration: &Arc<Declaration>, homes: &Homes) -> StoredVariable {
        let known = self.positions.entry(id).or_default();
        let found = known.iter().find(|(other, _)| Arc::ptr_eq(other, declaration) || other == declaration);
        let position = found.map(|&(_, position)| position).unwrap_or_else(|| {
            known.push((declaration.clone(), self.stored.len()));
            self.stored.push(declaration.clone());
            self.stored.len() - 1
        });
        let homes = homes.iter().map(|task| (task.machine.0, task.index)).collect();
        StoredVariable { id: id.0, declaration: position, homes }
    }

    pub fn finish(self, indexes: &Indexes) -> Vec<StoredDeclaration> {
        self.stored.iter().map(|declaration| StoredDeclaration::new(declaration, indexes)).collect()
    }
}

impl StoredVariable {
    pub fn load(self, all: &[Arc<Declaration>]) -> Result<(VariableId, Arc<Declaration>, Homes), Flaw> {
        let declaration = all.get(self.declaration).ok_or("a variable has no declaration")?;
        if self.homes.len() != declaration.variable.sharding().shards as usize {
            return Err(
                format!("'{}' does not have one home for each shard", declaration.variable.name).into()
            );
        }
        let task = |(machine, index)| TaskId { machine: MachineId(machine), index };
        Ok((VariableId(self.id), declaration.clone(), self.homes.into_iter().map(task).collect()))
    }
}

impl StoredDeclaration {
    fn new(
        Declaration { variable, first_value, provenance, named_source, before_fork, made_after }: &Declaration,
        indexes: &Indexes,
    ) -> Self {
        let first_value_index = first_value.as_ref().and_then(|parts| indexes.place_of(parts));
        let first_value = if first_value_index.is_some() { &None } else { first_value };
        let Variable {
            name,
            dtype,
            shape,
            shards,
            cuts,
            copies,
            init,
            constraint,
            origin,
            role,
            occupancy: _,
            is_elastic,
        } = variable;
        Self {
            name: name.clone(),
            dtype: match dtype {
                DType::Bool => StoredType::Bool,
                DType::I32 => StoredType::Int32,
                DType::I64 => StoredType::Int64,
                DType::F32 => StoredType::Float32,
                DType::F64 => StoredType::Float64,
                DType::F16 => StoredType::Float16,
                DType::BF16 => StoredType::Bfloat16,
            },
            shape: shape.clone(),
            shards: *shards,
            cuts: cuts.to_vec(),
            copies: *copies,
            init: StoredInitializer::new(init),
            first_value_index,
            first_value: first_value.as_ref().map(|parts| parts.iter().map(StoredPart::new).collect()),
            provenance: StoredProvenance::new(provenance),
            before_fork: before_fork.iter().filter_map(StoredProvenance::new).collect(),
            made_after: made_after.map(|it| it.0),
            named_source: named_source.clone().map(|NamedSource { location, name }| (location, name)),
            tasks: constraint.tasks.clone(),
            task_kind: constraint.kind.map(|kind| match kind {
                TaskKind::Parameter => StoredTaskKind::Parameter,
                TaskKind::Compute => StoredTaskKind::Compute,
            }),
            origin: origin.to_string(),
            elastic: *is_elastic,
            role: match role {
                Role::Unknown => None,
                Role::Weight => Some(StoredRole::Weight),
                Role::State => Some(StoredRole::State),
                Role::Sparse => Some(StoredRole::Sparse),
            },
        }
    }

    pub fn needs_version_9(&self) -> bool {
        self.elastic || self.named_source.is_some() || self.made_after.is_some()
    }

    pub fn resolve(mut self, resolver: &mut Resolver) -> Result<Arc<Declaration>, Flaw> {
        if let Some(place) = &self.first_value_index {
            self.first_value = Some(resolver.resolve(place)?.parts.iter().map(StoredPart::new).collect());
        }
        self.load()
    }

    pub fn load(self) -> Result<Arc<Declaration>, Flaw> {
        let dtype = match self.dtype {
            StoredType::Bool => DType::Bool,
            StoredType::Int32 => DType::I32,
            StoredType::Int64 => DType::I64,
            StoredType::Float32 => DType::F32,
            StoredType::Float64 => DType::F64,
            StoredType::Float16 => DType::F16,
            StoredType::Bfloat16 => DType::BF16,
        };
        let kind = self.task_kind.map(|kind| match kind {
            StoredTaskKind::Parameter => TaskKind::Parameter,
            StoredTaskKind::Compute => TaskKind::Compute,
        });
        let variable = Variable {
            name: self.name,
            dtype,
            shape: self.shape,
            shards: self.shards,
            cuts: self.cuts.into(),
            copies: self.copies,
            init: self.init.load(dtype)?,
            constraint: Constraint { tasks: self.tasks, kind, near: None },
            origin: Origin(self.origin.into()),
            occupancy: Default::default(),
            is_elastic: self.elastic,
            role: match self.role {
                None => Role::Unknown,
                Some(StoredRole::Weight) => Role::Weight,
                Some(StoredRole::State) => Role::State,
                Some(StoredRole::Sparse) => Role::Sparse,
            },
        };
        variable.check().map_err(|error| error.to_string())?;
        let first_value = self.first_value.map(|parts| parts.into_iter().map(StoredPart::load).collect());
        let provenance = self.provenance.map_or(Provenance::Unknown, StoredProvenance::load);
        let before_fork = self.before_fork.into_iter().map(StoredProvenance::load).collect();
        let made_after = self.made_after.map(StepNumber);
        let named_source = self.named_source.map(|(location, name)| NamedSource { location, name });
        Ok(Arc::new(Declaration { variable, first_value, provenance, named_source, before_fork, made_after }))
    }
}

impl StoredInitializer {
    pub fn new(init: &Initializer) -> Self {
        let real = |value: f64| format!("{value:?}");
        match *init {
            Initializer::Value(ref value) => {
                Self::Value { shape: value.shape().to_vec(), base64: BASE64.encode(value.bytes()) }
            }
            Initializer::Import(_) => unreachable!("a variable is created only once its import is in parts"),
            Initializer::Uniform { low, high, seed, zero_row } => {
                Self::Uniform { low: real(low), high: real(high), seed, zero_row }
            }
            Initializer::Normal { mean, std, seed, zero_row } => {
                Self::Normal { mean: real(mean), std: real(std), seed, zero_row }
            }
        }
    }

    fn load(self, dtype: DType) -> Result<Initializer, Flaw> {
        let real = |text: String| text.parse::<f64>().map_err(|_| format!("'{text}' is no number"));
        Ok(match self {
            Self::Value { shape, base64 } => {
                let bytes = BASE64.decode(base64).map_err(|error| error.to_string())?;
                Initializer::Value(
                    Tensor::from_bytes(dtype, &shape, &bytes).map_err(|error| error.to_string())?,
                )
            }
            Self::Uniform { low, high, seed, zero_row } => {
                Initializer::Uniform { low: real(low)?, high: real(high)?, seed, zero_row }
            }
            Self::Normal { mean, std, seed, zero_row } => {
                Initializer::Normal { mean: real(mean)?, std: real(std)?, seed, zero_row }
            }
        })
    }
}
