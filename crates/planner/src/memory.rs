//! Holds a plan to its tasks' memory.

use rustc_hash::{FxHashMap, FxHashSet};
use stepwise_graph::ops::Ending;
use stepwise_graph::{GraphError, NodeId, Op, Pure, UpdateKind, Value};
use stepwise_program::{Action, Place, TaskId};

use crate::Cluster;
use crate::explain::WIDE_LAYER_ADVICE;
use crate::flow::{Flow, Layout};
use crate::net::{Net, WireId, Work};
use crate::place::{Placement, shard_bytes};
use crate::step_memory::StepMemory;
use crate::wording::{describe_node, size};

/// No tensor counts for more than this, so that sums of wild guesses do not overflow.
const MOST_COUNTED_BYTES: u64 = 1 << 44;

#[derive(Default)]
struct Usage {
    bytes: u64,
    peak_bytes: u64,
    /// The node that was running at the peak.
    node: NodeId,
    /// The values that the step's whole updates replace. Shards keep those until the step has committed.
    replaced_bytes: u64,
    peak_with_replaced_bytes: u64,
    /// What is written to the task's shards, and what that replaces.
    written_bytes: u64,
}

/// A sharded tensor that replicas need whole is blamed for a lack of memory unless this many would fit.
const WIDE_LAYERS_THAT_FIT: u64 = 8;

/// Which tensors a count of memory includes.
#[derive(Clone, Copy, PartialEq)]
enum Sizes {
    /// Those whose sizes are fixed. Nothing is refused on a guess at a length.
    Certain,
    /// All that cannot go to disk, at the sizes that the step has been fed or is guessed to have.
    Expected,
}

/// How a plan's steps fit in its tasks' memory.
pub(crate) struct MemoryFit {
    pub most_in_flight: u32,
    pub step: StepMemory,
    /// By how much a step is expected to pass the tasks' free memory in all, for tensors whose sizes vary.
    pub excess_bytes: u64,
}

impl MemoryFit {
    /// What one step holds on a task.
    pub fn needs(&self, task: TaskId) -> u64 {
        self.step.by_task.get(&task).copied().unwrap_or(0)
    }
}

/// The order in which tasks prefer to run, and how many steps at once they then have room for.
///
/// The most urgent work goes first, unless that leaves no room for a second step. A task runs whatever is ready, so it may hold
/// more than its order implies, and such a plan could not make up for that with fewer steps in flight. It gets an order that holds
/// less instead. What that saves is its margin, so it must still fit in the first order.
pub(crate) fn order_that_fits(
    flow: &Flow,
    cluster: &Cluster,
    placement: &Placement,
    net: &Net,
    by_urgency: Vec<u32>,
) -> Result<(Vec<u32>, MemoryFit), GraphError> {
    let fit = |order: &[u32]| steps_that_fit(flow, cluster, placement, net, order);
    let most_in_flight = fit(&by_urgency)?;
    let (step, excess_bytes) = expected_memory(flow, cluster, placement, net, &by_urgency);
    let freeing =
        (most_in_flight == 1).then(|| freeing_first(net, &by_urgency)).filter(|order| fit(order).is_ok());
    Ok((freeing.unwrap_or(by_urgency), MemoryFit { most_in_flight, step, excess_bytes }))
}

/// What a step should take, within what is free, and by how much it should pass that.
fn expected_memory(
    flow: &Flow,
    cluster: &Cluster,
    placement: &Placement,
    net: &Net,
    order: &[u32],
) -> (StepMemory, u64) {
    let (usages, beside_copy) = peaks(flow, net, order, Sizes::Expected);
    let free_bytes = |task| cluster.position(task).map_or(0, |at| placement.free_bytes[at]);
    let needed = |(task, usage): &(TaskId, Usage)| usage.peak_with_replaced_bytes.min(free_bytes(*task));
    // A task runs whatever is ready, so all its writes may be under way at once. They count for less only if it runs in less.
    let writers = usages.iter().filter(|(_, usage)| usage.written_bytes > 0);
    let part = writers.map(|it| free_bytes(it.0) as f64 / it.1.written_bytes as f64).fold(1.0, f64::min);
    let part_of = |bytes: u64| (bytes as f64 * part) as u64;
    let apart = |it: &(TaskId, Usage)| (it.0, needed(it).saturating_sub(part_of(it.1.written_bytes)));
    let step = StepMemory {
        by_task: usages.iter().map(|it| (it.0, needed(it))).collect(),
        apart_from_writes: usages.iter().map(apart).collect(),
        beside_copy,
        share_that_fits: part,
    };
    let excess = usages.iter().map(|(task, usage)| usage.peak_bytes.saturating_sub(free_bytes(*task)));
    (step, excess.fold(0, u64::saturating_add))
}

/// `order`, except that work which frees as much as it makes follows at once on the last thing that it needs. The terms of a long
/// sum are then added as they come, where by urgency they would all be made first.
fn freeing_first(net: &Net, order: &[u32]) -> Vec<u32> {
    let mut waiters = vec![Vec::new(); net.wires.len()];
    for (work, &position) in net.in_order(order).zip(order) {
        work.needs().for_each(|wire| waiters[wire.index()].push(position));
    }
    let mut waits = Vec::from_iter(net.work.iter().map(|work| work.needs().count()));
    let (mut reads, mut is_taken) = (count_reads(net), vec![false; net.work.len()]);
    let frees = |work: &Work, reads: &[u32]| {
        let last_read = work.inputs.iter().copied().filter(|wire| reads[wire.index()] == 1);
        net.bytes(last_read) >= net.bytes(work.outputs())
    };
    let (mut taken, mut next) = (Vec::with_capacity(order.len()), Vec::new());
    for &first in order {
        next.push(first);
        while let Some(position) = next.pop() {
            if std::mem::replace(&mut is_taken[position as usize], true) {
                continue;
            }
            taken.push(position);
            let work = &net.work[position as usize];
            work.inputs.iter().for_each(|wire| reads[wire.index()] -= 1);
            for &waiter in work.outputs().flat_map(|wire| waiters[wire.index()].iter().rev()) {
                waits[waiter as usize] -= 1;
                if waits[waiter as usize] == 0 && frees(&net.work[waiter as usize], &reads) {
                    next.push(waiter);
                }
            }
        }
    }
    taken
}

/// How many times each wire is read.
fn count_reads(net: &Net) -> Vec<u32> {
    let mut reads = vec![0; net.wires.len()];
    net.work.iter().flat_map(|work| &work.inputs).for_each(|wire| reads[wire.index()] += 1);
    reads
}

/// How many steps at once every task has room for, beside its shards. It is an error if some task lacks room for
/// one. A tensor counts from when it is made or received to its last use, in the order in which the task prefers
/// to run.
fn steps_that_fit(
    flow: &Flow,
    cluster: &Cluster,
    placement: &Placement,
    net: &Net,
    order: &[u32],
) -> Result<u32, GraphError> {
    let mut most = u64::from(u32::MAX);
    for (task, usage) in peaks(flow, net, order, Sizes::Certain).0 {
        let position = cluster.position(task).expect("a plan uses the cluster's tasks");
        let free_bytes = placement.free_bytes[position];
        if usage.peak_bytes > free_bytes {
            let ([needed, free], name) =
                ([usage.peak_bytes, free_bytes].map(size), &cluster.tasks[position].spec.name);
            let mut message = format!(
                "the step does not fit in memory: its tensors would take {needed} at once on {name}, which has {free} free"
            );
            let is_wide = |&(value, reader): &(Value, NodeId)| {
                flow.layout(reader) == Layout::Replicated
                    && flow.bytes(value) >= free_bytes / WIDE_LAYERS_THAT_FIT
            };
            if let Some((value, _)) = flow.gathered_values().find(is_wide) {
                message +=
                    &format!(". It needs all of the {}{WIDE_LAYER_ADVICE}", describe_node(flow, value.node));
            }
            return Err(flow.graph.blame(usage.node, message));
        }
        most = most.min(free_bytes.checked_div(usage.peak_with_replaced_bytes).unwrap_or(most).max(1));
    }
    Ok(most as u32)
}

/// What each task holds at most, and for each variable the most that the write of one shard takes.
fn peaks(flow: &Flow, net: &Net, order: &[u32], sizes: Sizes) -> (Vec<(TaskId, Usage)>, Vec<u64>) {
    let (mut reads, copied) = (count_reads(net), copied_shards(flow, net));
    let is_certain = (sizes == Sizes::Certain).then(|| certain_sizes(flow, net));
    let (mut on_disk, mut by_variable) = (FxHashSet::default(), vec![0; flow.graph.variables().len()]);
    let mut of_formulas = FxHashSet::default();
    let mut held = vec![0u64; net.wires.len()];
    let mut usages: FxHashMap<Place, Usage> = FxHashMap::default();
    for work in net.in_order(order) {
        // An output may take the place of an input.
        for &wire in &work.inputs {
            reads[wire.index()] -= 1;
            if reads[wire.index()] == 0 {
                usages.entry(net.wire(wire).place).or_default().bytes -= held[wire.index()];
            }
        }
        let is_in_place = matches!(work.action, Some(Action::Read(_)))
            && !work.outputs().any(|wire| copied.contains(&wire));
        // A task spills an upload's rows to disk if it has no room for them.
        let can_spill = matches!(work.action, Some(Action::ReadUpload(_)))
            || matches!(&work.action, Some(Action::InSlices(formula)) if formula.ending == Ending::Spilled);
        let checks_in_place = matches!(work.action, Some(Action::Compute(Pure::CheckFinite(_))))
            && held[work.inputs[0].index()] == 0;
        if !is_in_place && !can_spill && !checks_in_place {
            let counted = work.outputs().filter(|wire| is_certain.as_ref().is_none_or(|it| it[wire.index()]));
            counted.for_each(|wire| held[wire.index()] = net.wire(wire).size.bytes.min(MOST_COUNTED_BYTES));
        } else if sizes == Sizes::Expected
            && (can_spill || checks_in_place && on_disk.contains(&work.inputs[0]))
        {
            on_disk.extend(work.outputs());
        }
        if matches!(work.action, Some(Action::InSlices(_))) {
            of_formulas.extend(work.outputs());
        }
        let usage = usages.entry(work.place).or_default();
        if let Some(Action::Write(shard, kinds)) = &work.action {
            let replaces = kinds.iter().any(|kind| matches!(kind, UpdateKind::Assign | UpdateKind::Add))
                && !work.inputs.iter().any(|wire| on_disk.contains(wire));
            let variable = flow.graph.variable(shard.variable);
            let replaced = if replaces { shard_bytes(&[variable], shard.index as usize) } else { 0 };
            // What a formula makes becomes the shard's value, and nothing was received to make it.
            let given = work.inputs.iter().filter(|wire| !(replaces && of_formulas.contains(*wire)));
            let written = replaced + given.map(|wire| held[wire.index()]).sum::<u64>();
            usage.replaced_bytes += replaced;
            usage.written_bytes += written;
            by_variable[shard.variable.index()] = written.max(by_variable[shard.variable.index()]);
        }
        usage.bytes += work.outputs().map(|wire| held[wire.index()]).sum::<u64>();
        usage.peak_with_replaced_bytes =
            usage.peak_with_replaced_bytes.max(usage.bytes + usage.replaced_bytes);
        if usage.bytes > usage.peak_bytes {
            (usage.peak_bytes, usage.node) = (usage.bytes, work.node);
        }
        work.outputs()
            .filter(|wire| reads[wire.index()] == 0)
            .for_each(|wire| usage.bytes -= held[wire.index()]);
    }
    let of_task = |(place, usage)| if let Place::Task(task) = place { Some((task, usage)) } else { None };
    let mut peaks: Vec<_> = usages.into_iter().filter_map(of_task).collect();
    peaks.sort_by_key(|(task, _)| *task);
    (peaks, by_variable)
}

/// For each wire, whether its size is more than a guess. A node's types say that of its own results. Whatever only deals, joins
/// or moves tensors on its behalf is no more certain than they are.
fn certain_sizes(flow: &Flow, net: &Net) -> Vec<bool> {
    let mut is_certain = vec![false; net.wires.len()];
    for work in &net.work {
        let is_result =
            matches!(work.action, Some(Action::Compute(_))) && matches!(flow.node(work.node).op, Op::Pure(_));
        if flow.is_static(work.node) && (is_result || work.inputs.iter().all(|wire| is_certain[wire.index()]))
        {
            work.outputs().for_each(|wire| is_certain[wire.index()] = true);
        }
    }
    is_certain
}

/// The reads of whole shards that cost a copy in each step: those that are sent, and so must be in shared memory. A value
/// that a step has made is there already.
fn copied_shards(flow: &Flow, net: &Net) -> FxHashSet<WireId> {
    let replaced = flow.nodes().filter_map(|(_, node)| match node.op {
        Op::Update(variable, UpdateKind::Assign | UpdateKind::Add) => Some(variable),
        _ => None,
    });
    let replaced: FxHashSet<_> = replaced.collect();
    let reads = net.work.iter().filter(
        |work| matches!(work.action, Some(Action::Read(shard)) if !replaced.contains(&shard.variable)),
    );
    let reads: FxHashSet<_> = reads.flat_map(|work| work.outputs()).collect();
    let sent = net.work.iter().filter(|work| work.action.is_none()).map(|work| work.inputs[0]);
    sent.filter(|wire| reads.contains(wire)).collect()
}
