//! Moves the work that runs ahead of a plan's chain to where cores would otherwise be idle.
//!
//! When each step has to wait for the one before, there is a lull between the two, while sums gather at the shards and
//! new values spread from them. What depends on no such value, such as drawing data and routing ids, could be done
//! many steps early. But then it competes with the chain. So an agent gives its tasks one step's worth of it each time
//! that it has finished a step, which is when the lull begins.
//!
//! Only transfers are held, and only until an earlier step of the same plan ends here, which cannot depend on them.

use std::collections::VecDeque;

use stepwise_planner::Place;
use stepwise_protocol::StepKey;
use stepwise_protocol::step::Transfer;

use stepwise_tensor::knob;

/// One plan's steps on one machine.
#[derive(Default)]
pub(crate) struct Pacer {
    /// Those that the agent has not finished, oldest first.
    running: VecDeque<StepKey>,
    held: Vec<(Place, Transfer)>,
}

impl Pacer {
    pub fn launched(&mut self, key: StepKey) {
        self.running.insert(self.lead(key), key);
    }

    fn lead(&self, key: StepKey) -> usize {
        self.running.partition_point(|&other| other < key)
    }

    /// Takes a transfer, and gives those that should go now.
    pub fn pass(&mut self, to: Place, transfer: Transfer, mut send: impl FnMut(Place, Transfer)) {
        let lead = self.lead(transfer.key);
        match to {
            Place::Task(_) if lead > knob("LEAD", 99) => self.held.push((to, transfer)),
            Place::Agent(_) if lead >= knob("RIDE", 99) => self.held.push((to, transfer)),
            Place::Task(_) => send(to, transfer),
            Place::Agent(_) => {
                send(to, transfer);
                self.held.extract_if(.., |(place, _)| *place == to).for_each(|(to, rider)| send(to, rider));
            }
        }
    }

    /// The agent has finished a step. Gives the transfers whose time has come.
    pub fn finished(&mut self, key: StepKey) -> Vec<(Place, Transfer)> {
        self.running.retain(|&other| other != key);
        let extra =
            if (key.ticket.0 as usize).is_multiple_of(knob("GROUP", 1)) { knob("GROUP", 1) - 1 } else { 0 };
        let horizon = self.running.get(knob("LEAD", 99) + extra).copied();
        let is_due = |(to, transfer): &mut (Place, Transfer)| {
            matches!(to, Place::Agent(_)) || horizon.is_none_or(|horizon| transfer.key <= horizon)
        };
        self.held.extract_if(.., is_due).collect()
    }

    /// Forgets the steps that will never end.
    pub fn keep_only(&mut self, is_live: impl Fn(StepKey) -> bool) {
        self.running.retain(|&key| is_live(key));
        self.held.retain(|(_, transfer)| is_live(transfer.key));
    }
}
