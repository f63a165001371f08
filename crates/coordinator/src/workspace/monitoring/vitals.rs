//! What a workspace shows of itself: its pace, and where its plans put things.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use stepwise_graph::NodeId;
use stepwise_program::{Action, MachineId, TaskId};
use stepwise_protocol::client::WorkspaceStatus;
use stepwise_protocol::watch::{GraphPart, Histogram, PlanView, Vitals};

use super::outcomes::OutcomeMeter;
use crate::context::Context;
use crate::workspace::Workspace;
use crate::workspace::plans::{Layout, PlanEntry};

const MARK_EVERY: Duration = Duration::from_secs(1);
const MARKS: usize = 10;

/// What has been counted in this term.
#[derive(Debug, Default)]
pub struct Meter {
    pub latency: Histogram,
    pub outcomes: OutcomeMeter,
    pub saved_at: Option<Duration>,
    /// How many steps had committed at each of a few recent times.
    marks: VecDeque<(Duration, u64)>,
}

impl Meter {
    pub fn tick(&mut self, now: Duration) {
        if self.marks.back().is_none_or(|&(at, _)| now - at >= MARK_EVERY) {
            self.marks.push_back((now, self.latency.count()));
        }
        if self.marks.len() > MARKS {
            self.marks.pop_front();
        }
    }

    fn steps_per_minute(&self, now: Duration) -> f64 {
        let (since, before) = self.marks.front().copied().unwrap_or_default();
        (self.latency.count() - before) as f64 * 60.0 / (now - since).max(MARK_EVERY).as_secs_f64()
    }
}

impl Workspace {
    pub fn vitals(&self, cx: &Context, status: WorkspaceStatus) -> Vitals {
        let metadata = cx.metadata(self.id);
        let users = metadata.owner.iter().chain(&metadata.shared).cloned().collect();
        Vitals {
            status,
            identity: metadata.folder.clone(),
            users: metadata.owner.is_some().then_some(users),
            steps_per_minute: self.meter.steps_per_minute(cx.now),
            latency: self.meter.latency.clone(),
            outcomes: self.meter.outcomes.outcomes(cx.now),
            saved_seconds_ago: self.meter.saved_at.map(|at| (cx.now - at).as_secs_f64()),
            checkpoints: metadata.checkpoints.iter().map(|state| state.summary()).collect(),
            rollbacks: metadata.losses.len() as u32,
            last_rollback: metadata.losses.last().map(|loss| loss.reason.clone()),
            plans: self.plans.entries.values().filter_map(|entry| Some(entry.route()?.plan)).collect(),
        }
    }

    pub fn plan_views(&self, cx: &Context) -> Vec<PlanView> {
        self.plans.entries.values().filter_map(|entry| view(cx, entry)).collect()
    }
}

/// None unless it is installed.
fn view(cx: &Context, entry: &PlanEntry) -> Option<PlanView> {
    let (id, layout, step) = (entry.route()?.plan, entry.layout.as_ref()?, &entry.compiled.step);
    let machines: Vec<MachineId> = layout.plan.machines.keys().copied().collect();
    let position = |machine| machines.binary_search(&machine).ok().map(|at| at as u32);
    let homes = |mut tasks: Vec<TaskId>| {
        tasks.sort_unstable();
        tasks.dedup();
        let names = |tasks: &[TaskId]| tasks.iter().map(|&task| cx.task_name(task).to_owned()).collect();
        let by_machine = tasks.chunk_by(|a, b| a.machine == b.machine);
        by_machine.filter_map(|tasks| Some((position(tasks[0].machine)?, names(tasks)))).collect()
    };
    let variables = step.graph.variables().iter().zip(&layout.homes).map(|(variable, tasks)| GraphPart {
        variable: Some((variable.name.clone(), variable.ty().to_string())),
        operations: Vec::new(),
        homes: homes(tasks.clone()),
    });
    let describe = |node: NodeId| {
        let node = step.graph.nodes().get(node.index())?;
        Some((node.op.name(&step.graph), node.origin.to_string()))
    };
    let operations = nodes_by_tasks(layout).into_iter().map(|(tasks, nodes)| GraphPart {
        variable: None,
        operations: nodes.into_iter().filter_map(describe).collect(),
        homes: homes(tasks),
    });
    let traffic = (0..).zip(layout.plan.machines.values()).flat_map(|(from, part)| {
        part.sent_bytes.iter().filter_map(move |(&to, &bytes)| Some((from, position(to)?, bytes)))
    });
    let explanation = entry.explain()?;
    Some(PlanView {
        id,
        predicted_seconds: explanation.predicted_seconds,
        explanation: explanation.text,
        machines: machines.iter().map(|machine| cx.ledger.machines[machine.index()].name.clone()).collect(),
        parts: variables.chain(operations).collect(),
        traffic: traffic.collect(),
    })
}

fn nodes_by_tasks(layout: &Layout) -> BTreeMap<Vec<TaskId>, Vec<NodeId>> {
    let mut tasks_of: BTreeMap<NodeId, Vec<TaskId>> = BTreeMap::new();
    for task in layout.tasks() {
        let instructions = &layout.plan.machines[&task.machine].tasks[&task.index].instructions;
        for instruction in instructions.iter().filter(|it| matches!(it.action, Action::Compute(_))) {
            let tasks = tasks_of.entry(instruction.node).or_default();
            if tasks.last() != Some(&task) {
                tasks.push(task);
            }
        }
    }
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    tasks_of.into_iter().for_each(|(node, tasks)| groups.entry(tasks).or_default().push(node));
    groups
}
