//! Keeps a machine's bulk from getting onto its link just ahead of something small that has far to go.
//!
//! A link sends in order, and an agent cannot take back what it has written. So if a shard's rows for fifty machines
//! leave a moment before the dense weights, those start down their tree only when the last row has gone.

use std::collections::BTreeMap;

use super::Message;
use crate::net::{Net, Wires};
use crate::{Costs, Place};

/// The same messages, but with bulk that waits for its machine's most urgent frames. `None` if nothing would wait.
///
/// Only the frames that open the chain take part: the last step's writes set them all off, at about the same time. If
/// the urgent ones come much later the wait is a loss, so this is for a forecast to accept or refuse.
pub(crate) fn give_way(net: &Net, messages: &[Message], costs: &Costs) -> Option<Vec<Message>> {
    if !costs.has_slower_wire() {
        return None;
    }
    let has_travelled = travelled_on_the_chain(net);
    let mut openers: BTreeMap<Place, Vec<(usize, &Message)>> = BTreeMap::new();
    for (at, message) in messages.iter().enumerate() {
        let is_frame = message.from.machine() != message.to.machine();
        if is_frame && message.chained && !message.sent.iter().any(|wire| has_travelled[wire.index()]) {
            openers.entry(message.from).or_default().push((at, message));
        }
    }
    let seconds =
        |frames: &[(usize, &Message)]| frames.iter().map(|(_, it)| costs.on_wire(it.bytes)).sum::<f64>();
    let mut changed: Option<Vec<Message>> = None;
    for frames in openers.into_values() {
        let first = frames.iter().map(|(_, it)| it).max_by(|a, b| a.urgency.total_cmp(&b.urgency))?;
        let (urgent, mut bulk): (Vec<_>, Vec<_>) = frames.iter().partition(|(_, it)| it.round == first.round);
        // What leaves in an earlier round cannot depend on what waits for it, so there is no cycle.
        bulk.retain(|(_, it): &(usize, &Message)| it.round > first.round);
        if seconds(&bulk) > seconds(&urgent).max(costs.frame_latency_seconds) {
            let after: Wires = urgent.iter().flat_map(|(_, it)| it.sent.iter().copied()).collect();
            let changed = changed.get_or_insert_with(|| messages.to_vec());
            bulk.iter().for_each(|&(at, _)| changed[at].after = after.clone());
        }
    }
    // Those that wait become ready together with the urgent ones, and then the earlier in the list leave first.
    changed.as_mut()?.sort_by_key(|message| !message.after.is_empty());
    changed
}

/// For each wire, whether it depends on one that crossed between machines on the chain.
fn travelled_on_the_chain(net: &Net) -> Vec<bool> {
    let mut travelled = vec![false; net.wires.len()];
    for work in &net.work {
        let crosses = work.chained && work.needs().any(|wire| net.machine(wire) != work.place.machine());
        let has = crosses || work.needs().any(|wire| travelled[wire.index()]);
        work.outputs().for_each(|wire| travelled[wire.index()] = has);
    }
    travelled
}
