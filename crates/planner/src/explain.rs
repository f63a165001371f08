//! A plan in words: where things are.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::{NodeId, Value};
use stepwise_program::{Place, Placer, TaskId};

use crate::Cluster;
use crate::flow::{Flow, Layout};
use crate::place::Placement;
use crate::wording::{describe_node, section, size, time};

/// The most operations named in one line.
const NAMED: usize = 3;
/// A sharded tensor of this size is worth a line if it has to be put together.
const LEAST_GATHERED_BYTES: u64 = 1 << 20;
/// For a sharded tensor that replicas need whole.
pub(crate) const WIDE_LAYER_ADVICE: &str =
    " in every replica; sw.unreplicate would send the examples to its shards instead";

pub(crate) struct Report<'a> {
    pub flow: &'a Flow<'a>,
    pub cluster: &'a Cluster,
    pub placement: &'a Placement,
}

impl Report<'_> {
    pub fn describe_plan(&self, placer: Placer, operations: u64, places: &[Place]) -> String {
        let tasks = places.iter().filter(|place| matches!(place, Place::Task(_))).count();
        let machines: BTreeSet<_> = places.iter().map(|place| place.machine()).collect();
        let mut lines = vec![format!(
            "{} operations as written, {operations} as placed, on {tasks} tasks and {} machines (placer: {placer}).",
            self.flow.graph.nodes().len(),
            machines.len(),
        )];
        lines.push(section("Placement of variables", self.variables().into_iter()));
        lines.push(section("Placement of operations", self.operations().into_iter()));
        lines
            .push(section("Sharded tensors that are put together in one place", self.gathered().into_iter()));
        lines.retain(|line| !line.is_empty());
        lines.join("\n")
    }

    fn variables(&self) -> Vec<String> {
        let variables = self.flow.graph.variables().iter().zip(&self.placement.homes);
        let line = |(variable, homes): (&stepwise_graph::Variable, &Vec<TaskId>)| {
            let shards = if homes.len() > 1 { format!(" in {} shards", homes.len()) } else { String::new() };
            format!("'{}' {}{shards} on {}", variable.name, variable.ty(), self.names(homes))
        };
        variables.map(line).collect()
    }

    fn gathered(&self) -> Vec<String> {
        let flow = self.flow;
        let large = flow.gathered_values().filter(|&(value, _)| flow.bytes(value) >= LEAST_GATHERED_BYTES);
        let line = |(value, reader): (Value, NodeId)| {
            let advice = if flow.layout(reader) == Layout::Replicated { WIDE_LAYER_ADVICE } else { "" };
            let (bytes, reader) = (size(flow.bytes(value)), describe_node(flow, reader));
            format!(
                "{bytes} from {}, because {reader} needs all of it{advice}",
                describe_node(flow, value.node)
            )
        };
        large.map(line).collect()
    }

    /// Replicated and sharded work by its set of tasks, then single operations by task, the busiest first.
    fn operations(&self) -> Vec<String> {
        let (flow, placement) = (self.flow, self.placement);
        let mut wide: BTreeMap<(&str, &[TaskId]), Vec<NodeId>> = BTreeMap::new();
        let mut singles: BTreeMap<TaskId, Vec<NodeId>> = BTreeMap::new();
        for (id, _) in flow.nodes() {
            let group = match (flow.layout(id), &placement.spreads[id.index()], placement.tasks[id.index()]) {
                (Layout::Replicated, Some(spread), _) => wide.entry(("replicas", spread)).or_default(),
                (Layout::ByShard(key), ..) => {
                    wide.entry(("shards", &placement.homes[flow.keyed_variable(key).index()])).or_default()
                }
                _ if let Some(distribution) = flow.distribution(id) => {
                    wide.entry(("shards", &placement.homes[distribution.variable.index()])).or_default()
                }
                (.., Some(task)) => singles.entry(task).or_default(),
                _ => continue,
            };
            group.push(id);
        }
        let mut singles = Vec::from_iter(singles);
        singles.sort_by(|a, b| self.seconds(&b.1).total_cmp(&self.seconds(&a.1)));
        let wide = wide.into_iter().map(|((what, tasks), nodes)| {
            format!("{} {what} on {}, each with {}", tasks.len(), self.names(tasks), self.summarize(nodes))
        });
        let singles = singles.into_iter().map(|(task, nodes)| {
            format!(
                "{} (an estimated {}) has {}",
                self.name(task),
                time(self.seconds(&nodes)),
                self.summarize(nodes)
            )
        });
        wide.chain(singles).collect()
    }

    fn seconds(&self, nodes: &[NodeId]) -> f64 {
        nodes.iter().map(|&id| self.flow.seconds(id)).sum()
    }

    /// How many nodes there are, and the costliest few.
    fn summarize(&self, mut nodes: Vec<NodeId>) -> String {
        nodes.sort_by(|&a, &b| self.flow.seconds(b).total_cmp(&self.flow.seconds(a)));
        let named: Vec<String> = nodes.iter().take(NAMED).map(|&id| describe_node(self.flow, id)).collect();
        let rest = if nodes.len() > NAMED { ", ..." } else { "" };
        format!("{} operation(s): {}{rest}", nodes.len(), named.join(", "))
    }

    fn name(&self, id: TaskId) -> &str {
        self.cluster.tasks.iter().find(|task| task.id == id).map_or("?", |task| &task.spec.name)
    }

    fn names(&self, tasks: &[TaskId]) -> String {
        let distinct = Vec::from_iter(BTreeSet::from_iter(tasks.iter().copied()));
        match distinct[..] {
            [first, _, _, _, .., last] => {
                format!("{} tasks, {} to {}", distinct.len(), self.name(first), self.name(last))
            }
            _ => distinct.iter().map(|&task| self.name(task)).collect::<Vec<_>>().join(", "),
        }
    }
}
