//! How descriptions of plans and refusals give lists, nodes, times and sizes.

use stepwise_graph::NodeId;

use crate::flow::Flow;

/// The most lines in one list.
const LISTED: usize = 24;

/// A title and the first of its items, or nothing if there are none.
pub(crate) fn section(title: &str, items: impl ExactSizeIterator<Item = String>) -> String {
    let count = items.len();
    let rest = (count > LISTED).then(|| format!("and {} more", count - LISTED));
    let lines = items.take(LISTED).chain(rest).map(|item| format!("\n  {item}"));
    if count == 0 { String::new() } else { format!("{title}:{}", String::from_iter(lines)) }
}

pub(crate) fn time(seconds: f64) -> String {
    format!("{:.3} ms", seconds * 1e3)
}

pub(crate) fn size(bytes: u64) -> String {
    match bytes {
        ..1_000 => format!("{bytes} B"),
        1_000..1_000_000 => format!("{:.1} kB", bytes as f64 / 1e3),
        1_000_000..1_000_000_000 => format!("{:.1} MB", bytes as f64 / 1e6),
        _ => format!("{:.1} GB", bytes as f64 / 1e9),
    }
}

pub(crate) fn describe_node(flow: &Flow, id: NodeId) -> String {
    let node = flow.graph.node(id);
    format!("{} at {}", node.op.name(flow.graph), node.origin)
}
