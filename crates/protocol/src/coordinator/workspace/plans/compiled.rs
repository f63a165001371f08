//! A step that has been checked, and the hashes that stand for it.

use std::sync::Arc;

use serde::Serialize;
use stepwise_graph::{GraphError, Op, Step, VariableRef};
use stepwise_planner::Placer;
use stepwise_tensor::Tensor;
use twox_hash::XxHash3_128;

/// A hash of all that a client sent to compile. Sessions that send the same share a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint(pub u128);

#[derive(Debug)]
pub struct Compiled {
    pub step: Arc<Step>,
    pub placer: Placer,
    pub fingerprint: Fingerprint,
    /// The variables that it updates.
    pub writes: Vec<VariableRef>,
    /// A hash of what it computes, which a request's key is bound to. It leaves out source lines, placement
    /// and initializers, since none changes a result and a restarted job may well differ in them.
    meaning: u128,
}

impl Compiled {
    pub fn new(step: Step, placer: Placer) -> Result<Self, GraphError> {
        step.validate()?;
        let (nodes, variables) = (step.graph.nodes(), step.graph.variables());
        let updated = nodes.iter().filter_map(|node| match node.op {
            Op::Update(variable, _) => Some(variable),
            _ => None,
        });
        let mut writes: Vec<_> = updated.collect();
        writes.sort_unstable();
        writes.dedup();
        let bare =
            |op: &Op| if let Op::Pure(pure) = op { Op::Pure(pure.without_origins()) } else { op.clone() };
        let nodes: Vec<_> = nodes.iter().map(|node| (bare(&node.op), &node.inputs, &node.after)).collect();
        let variables: Vec<_> = variables.iter().map(|v| (&v.name, v.dtype, &v.shape)).collect();
        let meaning = hash(&(nodes, variables, &step.feeds, &step.fetches));
        let fingerprint = Fingerprint(hash(&(&step, placer)));
        Ok(Self { step: Arc::new(step), placer, fingerprint, writes, meaning })
    }

    /// A hash of running this step on these feeds, which have been checked against it.
    pub fn work(&self, feeds: &[Tensor]) -> [u8; 16] {
        let mut hasher = XxHash3_128::new();
        hasher.write(&self.meaning.to_le_bytes());
        for feed in feeds {
            feed.shape().iter().for_each(|&length| hasher.write(&(length as u64).to_le_bytes()));
            hasher.write(feed.bytes());
        }
        hasher.finish_128().to_le_bytes()
    }
}

/// Hashes the serialized form, which unlike `std::hash::Hash` is the same in every build.
fn hash(value: &impl Serialize) -> u128 {
    XxHash3_128::oneshot(&postcard::to_stdvec(value).expect("a graph always serializes"))
}
