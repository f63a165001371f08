//! A step that has been checked, and the hashes that stand for it.

use std::sync::Arc;

use stepwise_graph::{FedIds, GraphError, Op, Pure, Step, UpdateKind, VariableRef};
use stepwise_ledger::shard_versions::ShardSubset;
use stepwise_program::Placer;
use stepwise_protocol::work::{Meaning, hash};

use super::feeds::Feeds;
use super::interpreters::Needs;
use super::touched_rows::{Subsets, TouchedRows};
use crate::planner::Fingerprint;

/// What the planner needs for each operation and edge of each replica.
const PLANNED_BYTES: u64 = 200;

#[derive(Clone, Debug)]
pub struct Compiled {
    pub step: Arc<Step>,
    pub placer: Placer,
    pub fingerprint: Fingerprint,
    /// About what it and its plan take in the leader.
    pub bytes: u64,
    /// The variables that it updates.
    pub writes: Vec<VariableRef>,
    /// Whether it reads an upload from the store as it runs.
    pub reads_upload: bool,
    /// With a step's feeds, it gives what the step's key is bound to.
    pub meaning: Meaning,
    /// What its own code needs, if it has any.
    pub(super) needs: Option<Arc<Needs>>,
    fed_ids: Arc<FedIds>,
    /// If it is a variant of a step for just some of its shards: that step, and those shards.
    variant_of: Option<(Fingerprint, Subsets)>,
    /// If it is a variant for oversized batches: the free memory that was too little for them.
    pub cramped_bytes: Option<u64>,
}

impl Compiled {
    pub fn new(step: Step, placer: Placer) -> Result<Self, GraphError> {
        step.validate()?;
        let nodes = step.graph.nodes();
        let updated = nodes.iter().filter_map(|node| match node.op {
            Op::Update(variable, _) => Some(variable),
            _ => None,
        });
        let mut writes: Vec<_> = updated.collect();
        writes.sort_unstable();
        writes.dedup();
        let reads_upload = nodes.iter().any(|node| {
            matches!(node.op, Op::Update(_, UpdateKind::AssignUpload | UpdateKind::ScatterUpload))
        });
        let meaning = Meaning::of(&step);
        let (fingerprint, sent_bytes) = hash(&(&step, placer));
        let fingerprint = Fingerprint(fingerprint);
        let bytes = 2 * sent_bytes + PLANNED_BYTES * step.expanded_size();
        let fed_ids = Arc::new(FedIds::new(&step));
        Ok(Self {
            needs: Needs::of(&step).map(Arc::new),
            step: Arc::new(step),
            placer,
            fingerprint,
            bytes,
            writes,
            reads_upload,
            meaning,
            fed_ids,
            variant_of: None,
            cramped_bytes: None,
        })
    }

    /// The rows that it can touch with these feeds, which have been checked against it.
    pub fn touched_rows(&self, feeds: &Feeds) -> TouchedRows {
        TouchedRows::new(self.fed_ids.evaluate_known(|position| feeds.value(position)))
    }

    pub fn reads_data(&self) -> bool {
        self.step.graph.nodes().iter().any(|node| matches!(node.op, Op::Pure(Pure::ReadBatch(_))))
    }

    pub fn reads_a_bucket(&self) -> bool {
        let is_one =
            |op: &Op| matches!(op, Op::Pure(Pure::ReadBatch(it)) if it.dataset.folder.starts_with("s3://"));
        self.step.graph.nodes().iter().any(|node| is_one(&node.op))
    }

    /// Whether every run of it makes tensors of the same sizes, so that no batch can be blamed for its needing too much.
    pub fn has_fixed_sizes(&self) -> bool {
        self.step.graph.nodes().iter().all(|node| {
            let depends_on_data = match &node.op {
                Op::Pure(pure) => pure.loops() || matches!(pure, Pure::Cond(_)) || !pure.is_repeatable(),
                _ => false,
            };
            !depends_on_data && node.outputs.iter().flat_map(|ty| &ty.dims).all(|dim| dim.known().is_some())
        })
    }

    /// The fingerprint of [`Self::variant`].
    pub(super) fn fingerprint_on(&self, subsets: &Subsets) -> Fingerprint {
        Fingerprint(hash(&(self.fingerprint.0, subsets)).0)
    }

    /// The same step, to be planned on only some of its variables' shards.
    pub(super) fn variant(&self, subsets: Subsets) -> Self {
        let fingerprint = self.fingerprint_on(&subsets);
        Self { fingerprint, variant_of: Some((self.fingerprint, subsets)), ..self.clone() }
    }

    /// The fingerprint of [`Self::roomy_variant`].
    pub(super) fn roomy_fingerprint(&self, cramped_bytes: u64) -> Fingerprint {
        Fingerprint(hash(&("roomy", self.fingerprint.0, cramped_bytes)).0)
    }

    /// The same step, to be planned on tasks that have more than so much free memory, as far as it can be.
    pub(super) fn roomy_variant(&self, cramped_bytes: u64) -> Self {
        let whole = || (self.fingerprint, vec![None; self.step.graph.variables().len()]);
        Self {
            fingerprint: self.roomy_fingerprint(cramped_bytes),
            variant_of: Some(self.variant_of.clone().unwrap_or_else(whole)),
            cramped_bytes: Some(cramped_bytes),
            ..self.clone()
        }
    }

    /// The step that it is a variant of, if it is one.
    pub(super) fn original(&self) -> Option<Fingerprint> {
        self.variant_of.as_ref().map(|(original, _)| *original)
    }

    /// The shards that it runs on, of the variable at this position, unless that is all of them.
    pub(super) fn subset(&self, variable: usize) -> Option<&ShardSubset> {
        self.variant_of.as_ref()?.1[variable].as_ref()
    }
}
