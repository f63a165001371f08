//! What a plan sends in a step: as estimated, and once it has been traced, as measured.
//!
//! The size of a tensor is a guess if its length varies from step to step, or depends on how many ids are distinct.

use std::collections::BTreeMap;

use stepwise_graph::{NodeId, Op, UpdateKind};
use stepwise_program::Place;

use crate::flow::Flow;
use crate::net::Net;
use crate::partition::Message;
use crate::wording::{describe_node, section, size};

/// The messages that one process sends for one node, either to other machines or inside its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Channel {
    /// The sender.
    pub from: Place,
    /// The node that a trace names for them. They may carry other nodes' tensors as well.
    pub node: NodeId,
    /// Whether they leave the sender's machine.
    pub is_remote: bool,
}

/// The bytes that were seen to be sent in an average step.
pub type SentBytes = BTreeMap<Channel, u64>;

/// A plan's transfers.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Traffic {
    /// For each node whose tensors are carried, their estimated bytes.
    estimates: BTreeMap<Channel, BTreeMap<NodeId, u64>>,
    /// Each such node's description, and whether its size is a guess.
    nodes: BTreeMap<NodeId, (String, bool)>,
    /// The number of messages inside machines, and between them.
    messages: [usize; 2],
}

/// Some bytes inside machines and between them, and how well they are known.
#[derive(Clone, Copy, Default)]
struct Total {
    bytes: [u64; 2],
    basis: Basis,
}

/// In order of doubt.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Basis {
    #[default]
    Exact,
    Measured,
    Guessed,
}

impl Total {
    fn add(&mut self, is_remote: bool, bytes: u64, basis: Basis) {
        let sum = &mut self.bytes[usize::from(is_remote)];
        *sum = sum.saturating_add(bytes);
        self.basis = self.basis.max(basis);
    }

    fn describe(self) -> String {
        let [inside, between] = self.bytes.map(size);
        let basis = match self.basis {
            Basis::Exact => "",
            Basis::Measured => " (measured)",
            Basis::Guessed => " (a guess: sizes vary, and have not been measured yet)",
        };
        format!("{between} between machines and {inside} inside them{basis}")
    }
}

impl Traffic {
    pub(crate) fn new(flow: &Flow, net: &Net, messages: &[Message]) -> Self {
        let mut traffic = Self::default();
        for message in messages {
            let is_remote = message.from.machine() != message.to.machine();
            traffic.messages[usize::from(is_remote)] += 1;
            let carried = traffic
                .estimates
                .entry(Channel { from: message.from, node: message.node, is_remote })
                .or_default();
            for wire in message.sent.iter().map(|&wire| net.wire(wire)) {
                *carried.entry(wire.node).or_default() += wire.size.bytes;
                let describe = || (describe_node(flow, wire.node), is_guessed(flow, wire.node));
                traffic.nodes.entry(wire.node).or_insert_with(describe);
            }
        }
        traffic
    }

    /// The totals, and then each node's share with the largest first. Measurements take the place of guesses.
    pub fn describe(&self, measured: &SentBytes) -> String {
        let scales = self.scales(measured);
        let (mut all, mut by_node) = (Total::default(), BTreeMap::<NodeId, Total>::new());
        let mut by_machine = BTreeMap::new();
        for (channel, carried) in &self.estimates {
            for (&node, &estimate) in carried {
                let (bytes, basis) = match scales.get(&(node, channel.is_remote)) {
                    Some(scale) => ((estimate as f64 * scale).round() as u64, Basis::Measured),
                    None if self.nodes[&node].1 => (estimate, Basis::Guessed),
                    None => (estimate, Basis::Exact),
                };
                let of_machine = by_machine.entry(channel.from.machine()).or_default();
                for total in [&mut all, by_node.entry(node).or_default(), of_machine] {
                    total.add(channel.is_remote, bytes, basis);
                }
            }
        }
        let ([messages, frames], most) =
            (self.messages, by_machine.values().map(|total| total.bytes[1]).max());
        let title = format!(
            "Transfers: {}, in {frames} frames and {messages} messages, with at most {} from one machine",
            all.describe(),
            size(most.unwrap_or(0))
        );
        let mut by_node = Vec::from_iter(by_node);
        by_node.sort_by_key(|(_, Total { bytes: [inside, between], .. })| {
            std::cmp::Reverse((*between, *inside))
        });
        let lines =
            by_node.iter().map(|(node, total)| format!("{}: {}", self.nodes[node].0, total.describe()));
        section(&title, lines)
    }

    /// Measured over guessed bytes, for each node inside machines and between them. A trace gives only the size of a
    /// whole message, so what its exact sizes do not account for is shared among its guesses in proportion.
    fn scales(&self, measured: &SentBytes) -> BTreeMap<(NodeId, bool), f64> {
        let mut sums = BTreeMap::<(NodeId, bool), (f64, f64)>::new();
        for (channel, &seen) in measured {
            let Some(carried) = self.estimates.get(channel) else { continue };
            let guesses = || carried.iter().filter(|(node, _)| self.nodes[node].1);
            let guessed: u64 = guesses().map(|(_, bytes)| bytes).sum();
            let rest = seen.saturating_sub(carried.values().sum::<u64>() - guessed);
            for (&node, &bytes) in guesses() {
                let (actual, estimated) = sums.entry((node, channel.is_remote)).or_default();
                *actual += rest as f64 * bytes as f64 / guessed.max(1) as f64;
                *estimated += bytes as f64;
            }
        }
        sums.into_iter().map(|(key, (actual, estimated))| (key, actual / estimated.max(1.0))).collect()
    }
}

fn is_guessed(flow: &Flow, id: NodeId) -> bool {
    match flow.node(id).op {
        Op::Lookup(_)
        | Op::FindKeys(_)
        | Op::SumRows { .. }
        | Op::Update(_, UpdateKind::ScatterAdd | UpdateKind::ScatterAssign) => true,
        _ if flow.distribution(id).is_some() && flow.layout(id) == crate::flow::Layout::Single => true,
        _ => !flow.is_static(id),
    }
}
