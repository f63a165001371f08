//! Finds the sends of an agent that can wait for another to the same place, and says for how long.
//!
//! An exchange sends ids to every machine and task that it involves, many steps before they are needed. A step's *lead* on
//! a machine is the number of earlier steps that are still running there. Each such transfer may wait while its step's lead
//! leaves time for the hops that come after it.

use rustc_hash::FxHashSet;
use stepwise_program::{Action, LEAST_REACH, Place, Register};

use super::Message;
use crate::net::{Net, Work};

/// Sets [`Message::least_lead`] wherever a message runs ahead, on a link that has some other frame in every step.
pub(super) fn find_riders(net: &Net, messages: &mut [Message]) {
    if !net.work.iter().any(|work| matches!(work.action, Some(Action::Keep(_) | Action::Route(_)))) {
        return;
    }
    let is_ahead = runs_ahead(net);
    let leads = least_leads(net, &is_ahead);
    // Each step for which an early read's ids waited would be one fewer that its rows hide a stall for.
    let early_reads = net.work.iter().filter(|work| matches!(work.action, Some(Action::ReadRowsEarly(_))));
    let urgent: FxHashSet<_> = early_reads.flat_map(Work::needs).collect();
    let can_wait = |message: &Message| {
        message.sent.iter().all(|wire| is_ahead[wire.index()])
            && !message.received.iter().any(|it| urgent.contains(it))
    };
    let is_agents = |message: &Message| matches!(message.from, Place::Agent(_)) && !message.is_mirrored;
    let carriers = messages.iter().filter(|message| is_agents(message) && !can_wait(message));
    let busy_links: FxHashSet<_> = carriers.map(|message| (message.from, message.to)).collect();
    for message in messages.iter_mut().filter(|message| is_agents(message) && can_wait(message)) {
        let lead = message.sent.iter().map(|wire| leads[wire.index()]).max();
        message.least_lead = lead.filter(|_| busy_links.contains(&(message.from, message.to)));
    }
}

/// For each wire, whether it can be made many steps before the chain reaches its step.
pub(super) fn runs_ahead(net: &Net) -> Vec<bool> {
    let mut is_ahead = vec![false; net.wires.len()];
    for work in &net.work {
        let waits_itself = match work.action {
            Some(Action::ReadRowsEarly(_)) => true,
            Some(
                Action::Read(_)
                | Action::ReadRows(_)
                | Action::ListRows(_)
                | Action::Search(..)
                | Action::Recall { .. },
            ) => work.chained,
            _ => false,
        };
        let can_run = !waits_itself && work.needs().all(|wire| is_ahead[wire.index()]);
        work.outputs().for_each(|wire| is_ahead[wire.index()] = can_run);
    }
    is_ahead
}

/// For each wire that runs ahead, the lead at which it should leave. Each hop between machines is allowed one step, and so is
/// one to a task that has many still to come. A larger lead would leave fewer of the steps in flight able to wait.
fn least_leads(net: &Net, is_ahead: &[bool]) -> Vec<u32> {
    let previewed = |work: &Work| match work.action {
        Some(Action::Preview { register, .. }) => Some(register),
        _ => None,
    };
    let previewed: FxHashSet<Register> = net.work.iter().filter_map(previewed).collect();
    let mut leads = vec![0; net.wires.len()];
    for work in net.work.iter().rev() {
        let own = match work.action {
            // An earlier step stops waiting for it at a lead of the least reach, and should have seen at least as many.
            Some(Action::Keep(register)) if previewed.contains(&register) => 2 * LEAST_REACH + 1,
            Some(Action::ReadRowsEarly(_)) => LEAST_REACH,
            _ => net.overlap,
        };
        let outputs = work.outputs().filter(|wire| is_ahead[wire.index()]);
        let later = outputs.map(|wire| leads[wire.index()]).fold(own, u32::max);
        let from_agent = work.action.is_none() && matches!(net.wire(work.inputs[0]).place, Place::Agent(_));
        let is_allowed_a_step =
            from_agent && (matches!(work.place, Place::Agent(_)) || later >= LEAST_REACH + net.overlap);
        let lead = later + u32::from(is_allowed_a_step);
        work.needs().for_each(|wire| leads[wire.index()] = leads[wire.index()].max(lead));
    }
    leads
}
