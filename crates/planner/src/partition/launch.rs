//! The tree down which launches go, and up which "staged" comes back.
//!
//! Its inner nodes are machines that hold shards. A commit waits for those anyway, and the others are then all leaves, so that none
//! of them can hold up another's launch.

use stepwise_program::MachineId;

use crate::links::Links;

/// How many agents each agent passes a launch on to, where they are directly linked.
const FAN_OUT: usize = 8;
/// Machines that hold shards pass it on to up to this many each, if they can then reach all the rest. Any more would make their
/// frames the limit of a step.
pub(crate) const MOST_FAN_OUT: usize = 32;

/// The edges, as parent and child, of a tree over some machines and any relays that cuts call for. The first so many of the
/// machines are `holders`, and no more than the first `inner` may have children.
pub(super) fn tree(
    root: MachineId,
    (mut waiting, [holders, inner]): (Vec<MachineId>, [usize; 2]),
    links: &Links,
) -> Vec<(MachineId, MachineId)> {
    waiting.retain(|&machine| machine != root);
    let fan_out = (FAN_OUT..=MOST_FAN_OUT).find(|it| it * holders >= waiting.len()).unwrap_or(FAN_OUT);
    let fan_out = fan_out.max(waiting.len().div_ceil(inner));
    let mut reached = vec![root];
    let mut edges = Vec::new();
    let mut served = 0;
    while let Some(&stranded) = waiting.first() {
        let new_edges: Vec<_> = if let Some(&parent) = reached.get(served) {
            served += 1;
            let children = waiting.iter().filter(|&&child| links.are_direct(parent, child));
            children.take(fan_out).map(|&child| (parent, child)).collect()
        } else {
            let path = links.path(root, stranded);
            let last_reached = path.iter().rposition(|machine| reached.contains(machine)).unwrap_or(0);
            path[last_reached..].windows(2).map(|pair| (pair[0], pair[1])).collect()
        };
        waiting.retain(|&machine| new_edges.iter().all(|&(_, child)| child != machine));
        reached.extend(new_edges.iter().map(|&(_, child)| child));
        edges.extend(new_edges);
    }
    edges
}
