//! Turns the user's constraints into sets of tasks.
//!
//! `near` always names something earlier, so following it leads to an *anchor*: a node that is near nothing, or a
//! variable. All that share an anchor stay together, on tasks that all of them allow.

use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};
use stepwise_graph::{Constraint, GraphError, Node, NodeId, Op, Pure, TaskKind, VariableRef};
use stepwise_program::Homes;

use super::Room;
use crate::Cluster;
use crate::flow::{Flow, Layout};

/// A set of tasks that is never empty.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Allowed {
    /// Their positions in the cluster, ascending.
    pub tasks: Rc<[usize]>,
    /// Whether they were singled out, rather than merely not ruled out.
    pub is_named: bool,
}

impl Allowed {
    /// What a constraint allows, apart from its `near`.
    pub fn by(constraint: &Constraint, cluster: &Cluster) -> Result<Self, String> {
        let Constraint { tasks: names, kind, .. } = constraint;
        let named: FxHashSet<_> = names.iter().collect();
        let allows = |&task: &usize| {
            let spec = &cluster.tasks[task].spec;
            (names.is_empty() || named.contains(&spec.name)) && kind.is_none_or(|kind| kind == spec.kind)
        };
        let tasks: Rc<[usize]> = (0..cluster.tasks.len()).filter(allows).collect();
        if !tasks.is_empty() {
            return Ok(Self { tasks, is_named: !names.is_empty() });
        }
        let kind =
            kind.map_or("", |kind| if kind == TaskKind::Parameter { "parameter " } else { "compute " });
        let named =
            if names.is_empty() { String::new() } else { format!(" named '{}'", names.join("' or '")) };
        Err(format!("its constraint cannot be met: the cluster has no healthy {kind}task{named}"))
    }

    pub fn only(tasks: impl IntoIterator<Item = usize>) -> Self {
        let mut tasks = Vec::from_iter(tasks);
        tasks.sort_unstable();
        tasks.dedup();
        Self { tasks: tasks.into(), is_named: true }
    }

    pub fn contains(&self, task: usize) -> bool {
        self.tasks.binary_search(&task).is_ok()
    }

    pub fn and(&self, other: &Self) -> Option<Self> {
        let tasks: Rc<[usize]> = self.tasks.iter().copied().filter(|&task| other.contains(task)).collect();
        (!tasks.is_empty()).then_some(Self { tasks, is_named: self.is_named || other.is_named })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Anchor {
    Node(NodeId),
    Variable(VariableRef),
}

pub(super) const NOT_NEAR: &str =
    "its constraint cannot be met: no task suits both it and what it must be near";

pub(super) struct Constraints {
    pub anywhere: Allowed,
    /// For each node.
    anchors: Vec<Anchor>,
    /// For each anchor whose nodes have any constraint.
    allowed: FxHashMap<Anchor, Allowed>,
}

impl Constraints {
    pub fn resolve(flow: &Flow, cluster: &Cluster) -> Result<Self, GraphError> {
        let own_anchor = |id| flow.node(id).op.variable().map_or(Anchor::Node(id), Anchor::Variable);
        let anchors = flow.graph.ids().map(own_anchor).collect();
        let anywhere = Allowed { tasks: (0..cluster.tasks.len()).collect(), is_named: false };
        let mut this = Self { anywhere, anchors, allowed: FxHashMap::default() };
        let mut sets: FxHashMap<(&[String], Option<TaskKind>), Allowed> = FxHashMap::default();
        // Even a constraint on something that was folded away is worth an error.
        for (node, id) in flow.graph.nodes().iter().zip(0..) {
            let Constraint { tasks, kind, .. } = &node.constraint;
            if !sets.contains_key(&(&tasks[..], *kind)) {
                let allowed = Allowed::by(&node.constraint, cluster);
                sets.insert(
                    (tasks, *kind),
                    allowed.map_err(|message| flow.graph.blame(NodeId(id), message))?,
                );
            }
        }
        for (id, node) in flow.nodes() {
            let Constraint { tasks, kind, near } = &node.constraint;
            let anchor = match (node.op.variable(), flow.layout(id)) {
                // What touches a variable runs with its shards, whatever constraint is in force around it.
                (Some(variable), _) => Anchor::Variable(variable),
                (_, Layout::ByShard(key)) => Anchor::Variable(flow.keyed_variable(key)),
                (_, Layout::Sharded { variable, .. }) => Anchor::Variable(variable),
                _ => near.map_or(Anchor::Node(id), |near| this.anchors[near.index()]),
            };
            this.anchors[id.index()] = anchor;
            if node.op.variable().is_none() && (!tasks.is_empty() || kind.is_some()) {
                this.narrow(anchor, &sets[&(&tasks[..], *kind)])
                    .ok_or_else(|| flow.graph.blame(id, NOT_NEAR))?;
            }
        }
        // A user's own code may take any amount of memory, so it keeps away from shards unless it is told otherwise.
        let is_stage = |node: &Node| matches!(node.op, Op::Pure(Pure::Stage(_))) && node.replicas.is_none();
        let compute = Constraint { kind: Some(TaskKind::Compute), ..Constraint::default() };
        for (id, _) in flow.nodes().filter(|(_, node)| is_stage(node)) {
            if let (anchor @ Anchor::Node(_), Ok(tasks)) = (this.anchor(id), Allowed::by(&compute, cluster)) {
                this.narrow(anchor, &tasks);
            }
        }
        Ok(this)
    }

    pub fn anchor(&self, id: NodeId) -> Anchor {
        self.anchors[id.index()]
    }

    /// `None` if nothing with this anchor is constrained.
    pub fn allowed(&self, anchor: Anchor) -> Option<&Allowed> {
        self.allowed.get(&anchor)
    }

    /// Gives `None` if no task would be left.
    pub fn narrow(&mut self, anchor: Anchor, to: &Allowed) -> Option<()> {
        let narrowed =
            self.allowed.get(&anchor).map_or_else(|| Some(to.clone()), |allowed| allowed.and(to))?;
        self.allowed.insert(anchor, narrowed);
        Some(())
    }

    /// Confines what is near a variable to its homes, now that they are known.
    pub fn settle_variables(&mut self, flow: &Flow, room: &Room, homes: &[Homes]) -> Result<(), GraphError> {
        for (homes, variable) in homes.iter().zip((0..).map(VariableRef)) {
            let anchor = Anchor::Variable(variable);
            if self.narrow(anchor, &Allowed::only(room.positions(homes))).is_none() {
                let mut near = flow
                    .nodes()
                    .filter(|&(id, node)| matches!(node.op, Op::Pure(_)) && self.anchor(id) == anchor);
                return Err(match near.next() {
                    Some((id, _)) => flow.graph.blame(id, NOT_NEAR),
                    None => flow.graph.variable(variable).blame(NOT_NEAR),
                });
            }
        }
        Ok(())
    }
}
