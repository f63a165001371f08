//! The order in which processes prefer to run their work.

use rustc_hash::FxHashMap;
use stepwise_graph::Pure;
use stepwise_program::Action;

use crate::Costs;
use crate::net::{Net, Work};

/// The positions of the work, by the time along the longest path from its start to the end of the step, the longest first.
///
/// Nothing is more urgent than what it needs, and equals keep their order, so each still follows that.
pub(crate) fn by_urgency(net: &Net, costs: &Costs) -> Vec<u32> {
    // A large tensor's pieces all come to a machine at once, over one link.
    let mut arriving = FxHashMap::<_, u64>::default();
    let is_remote = |work: &Work| net.machine(work.inputs[0]) != work.place.machine();
    for work in net
        .work
        .iter()
        .filter(|it| it.action.is_none() && net.large_nodes.contains(&it.node) && is_remote(it))
    {
        *arriving.entry((work.node, work.place)).or_default() += net.bytes(work.outputs());
    }
    let mut remaining = vec![0.0f64; net.wires.len()];
    let from_start = |work: &Work| {
        let own = match work.action {
            Some(_) => work.seconds,
            None if !is_remote(work) => costs.local_hop(),
            None => costs.remote_hop(
                arriving.get(&(work.node, work.place)).copied().unwrap_or(net.bytes(work.outputs())),
            ),
        };
        let total = own + work.outputs().map(|wire| remaining[wire.index()]).fold(0.0, f64::max);
        work.needs().for_each(|wire| remaining[wire.index()] = remaining[wire.index()].max(total));
        total
    };
    let mut urgency: Vec<_> =
        net.work.iter().rev().map(from_start).zip((0..net.work.len() as u32).rev()).collect();
    urgency.reverse();
    urgency.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut order = Vec::from_iter(urgency.into_iter().map(|(_, position)| position));
    if !net.large_nodes.is_empty() {
        pass_on_at_once(net, &mut order);
    }
    order
}

/// Has each large tensor summed and sent as soon as it is made, so that links and other tasks are busy while the rest are made.
fn pass_on_at_once(net: &Net, order: &mut [u32]) {
    let (mut made, mut turns) = (vec![0; net.wires.len()], vec![0; order.len()]);
    for (mut turn, &position) in order.iter().enumerate() {
        let work = &net.work[position as usize];
        let passes_on = matches!(
            work.action,
            None | Some(Action::Divide { .. } | Action::TreeSum { .. } | Action::Compute(Pure::Cast(_)))
        );
        if passes_on && net.large_nodes.contains(&work.node) {
            turn = work.needs().map(|wire| made[wire.index()]).max().unwrap_or(turn);
        }
        work.outputs().for_each(|wire| made[wire.index()] = turn);
        turns[position as usize] = turn;
    }
    order.sort_by_key(|&position| turns[position as usize]);
}
