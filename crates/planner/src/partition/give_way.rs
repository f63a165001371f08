//! Keeps a machine's bulk from getting onto its link just ahead of something small that has far to go.
//!
//! A link sends in order, and an agent cannot take back what it has written. So if a shard's rows for fifty machines
//! leave a moment before the dense weights, those start down their tree only when the last row has gone.

use std::collections::BTreeMap;

use super::Message;
use crate::net::Wires;
use crate::{Costs, Place};

/// Makes each burst of frames wait for the more urgent ones that its machine sends in no later round. Those cannot
/// depend on it, so this makes no cycle.
pub(crate) fn give_way(messages: &mut [Message], costs: &Costs) {
    let mode: u32 = std::env::var("GIVE_WAY").map_or(1, |it| it.parse().unwrap());
    if mode == 0 {
        return;
    }
    let mut senders: BTreeMap<Place, Vec<&mut Message>> = BTreeMap::new();
    for message in messages.iter_mut().filter(|it| it.chained && it.from.machine() != it.to.machine()) {
        senders.entry(message.from).or_default().push(message);
    }
    for mut frames in senders.into_values() {
        frames.sort_by(|a, b| a.round.cmp(&b.round).then(b.urgency.total_cmp(&a.urgency)));
        let mut previous: &[&mut Message] = &[];
        for burst in frames.chunk_by_mut(|a, b| a.round == b.round && a.urgency - b.urgency < costs.frame_latency_seconds) {
            let seconds = |frames: &[&mut Message]| frames.iter().map(|it| costs.frame(it.bytes)).sum::<f64>();
            if let Some(urgent) = previous.first()
                && (urgent.round == burst[0].round && mode == 2 || urgent.round == 2)
                && seconds(burst) > seconds(previous).max(costs.frame_latency_seconds)
            {
                let after: Wires = previous.iter().flat_map(|it| it.sent.iter().copied()).collect();
                burst.iter_mut().for_each(|frame| frame.after = after.clone());
            }
            if std::env::var("GIVE_DEBUG").is_ok() {
                eprintln!("GW {:?} round {} urg {:.5} n {} bytes {} after {}", burst[0].from, burst[0].round, burst[0].urgency, burst.len(), burst[0].bytes, burst[0].after.len());
            }
            previous = burst;
        }
    }
}
