//! The tree down which launches go, and up which "staged" comes back.

use stepwise_program::MachineId;

use crate::links::Links;

/// How many agents each agent passes a launch on to, where they are directly linked.
const FAN_OUT: usize = 8;

/// The edges, as parent and child, of a tree over `machines` and any relays that cuts call for.
pub(super) fn tree(
    root: MachineId,
    mut waiting: Vec<MachineId>,
    links: &Links,
) -> Vec<(MachineId, MachineId)> {
    waiting.retain(|&machine| machine != root);
    let mut reached = vec![root];
    let mut edges = Vec::new();
    let mut served = 0;
    while let Some(&stranded) = waiting.first() {
        let new_edges: Vec<_> = if let Some(&parent) = reached.get(served) {
            served += 1;
            let children = waiting.iter().filter(|&&child| links.are_direct(parent, child));
            children.take(FAN_OUT).map(|&child| (parent, child)).collect()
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
