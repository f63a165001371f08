//! What the user's constraints ask of each instruction, found without looking through the cluster.

use rustc_hash::{FxHashMap, FxHashSet};
use stepwise_graph::{NodeId, Step, TaskKind};
use stepwise_program::TaskSpec;

use crate::place::Anchor;

pub(crate) struct Pins<'a> {
    /// For each node. All that share an anchor stay together.
    anchors: Vec<Anchor>,
    /// The anchors that some node is near.
    shared: FxHashSet<Anchor>,
    /// For each anchor whose nodes have any, the positions of their distinct demands.
    constrained: FxHashMap<Anchor, Vec<usize>>,
    /// The names and the kind that some node asks for. No names means any.
    demands: Vec<(FxHashSet<&'a str>, Option<TaskKind>)>,
}

impl<'a> Pins<'a> {
    pub fn new(step: &'a Step) -> Self {
        let (anchors, shared, constrained, demands) = Default::default();
        let (mut pins, mut positions) =
            (Self { anchors, shared, constrained, demands }, FxHashMap::default());
        for (id, node) in step.graph.ids().zip(step.graph.nodes()) {
            // What touches a variable runs with its shards, whatever constraint is in force around it.
            if let Some(variable) = node.op.variable() {
                pins.anchors.push(Anchor::Variable(variable));
                continue;
            }
            let (names, kind) = (&node.constraint.tasks, node.constraint.kind);
            let near = node.constraint.near.map(|near| pins.anchor(near));
            let anchor = near.unwrap_or(Anchor::Node(id));
            pins.shared.extend(near);
            pins.anchors.push(anchor);
            if !names.is_empty() || kind.is_some() {
                let position = *positions.entry((names, kind)).or_insert_with(|| {
                    pins.demands.push((names.iter().map(String::as_str).collect(), kind));
                    pins.demands.len() - 1
                });
                let own = pins.constrained.entry(anchor).or_default();
                own.extend((!own.contains(&position)).then_some(position));
            }
        }
        pins
    }

    /// Whether any operation asks for tasks by name.
    pub fn name_tasks(&self) -> bool {
        self.demands.iter().any(|(names, _)| !names.is_empty())
    }

    pub fn anchor(&self, node: NodeId) -> Anchor {
        self.anchors[node.index()]
    }

    pub fn is_shared(&self, anchor: Anchor) -> bool {
        self.shared.contains(&anchor)
    }

    /// Whether work may go from one task to another. Constants and a standby's arithmetic run on tasks that their constraints never
    /// allowed, and those may go anywhere.
    pub fn allow(&self, anchor: Anchor, from: &TaskSpec, to: &TaskSpec) -> bool {
        let suits = |task: &TaskSpec| {
            let mut demands =
                self.constrained.get(&anchor).into_iter().flatten().map(|&at| &self.demands[at]);
            demands.all(|(names, kind)| {
                (names.is_empty() || names.contains(&task.name[..])) && kind.is_none_or(|it| it == task.kind)
            })
        };
        suits(to) || !suits(from)
    }
}
