//! What a machine's own hardware does to its work: a lack of memory, or a wrong bit.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_graph::NodeId;
use stepwise_program::{EdgeId, MachineId, Seat};
use stepwise_protocol::StepKey;
use stepwise_protocol::step::{Failure, Shortage};
use stepwise_tensor::{DType, Tensor};
use stepwise_worker::{FromTask, PeerMessage};

use crate::world::Env;

/// What a step that has been refused memory is told.
pub const OUT_OF_MEMORY: &str = "the simulated task is out of memory";

/// How far a seed's one disagreement has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Miscomputation {
    None,
    Due,
    /// The wrong transfer arrived at this time.
    At(Duration),
}

#[derive(Default)]
pub struct Flaws {
    /// How many more of its tasks' runs are to be refused memory.
    pub refusals_left: usize,
    /// The runs that have been, each with its task.
    refused: Vec<(u16, StepKey, Seat)>,
    /// Who has sent each transfer, while a disagreement is due.
    senders: BTreeMap<(StepKey, EdgeId), MachineId>,
}

impl Flaws {
    /// What a task says in place of this. A run fails where it would have sent something, and is then silent.
    pub(super) fn distort(&mut self, task: u16, message: FromTask) -> Option<FromTask> {
        let (key, seat) = match &message {
            FromTask::Transfer(transfer) => (transfer.key, transfer.edge.seat()),
            &FromTask::Staged(key) => (key, Seat::OWN),
            &FromTask::GuestEnded(key, seat, _) => (key, seat),
            _ => return Some(message),
        };
        if self.refused.contains(&(task, key, seat)) {
            return None;
        }
        if self.refusals_left == 0 || !matches!(message, FromTask::Transfer(_)) {
            return Some(message);
        }
        self.refusals_left -= 1;
        self.refused.push((task, key, seat));
        let shortage = Some(Shortage { is_crowded: true, ..Shortage::default() });
        let failure = Failure { shortage, ..Failure::new(NodeId(u32::MAX), OUT_OF_MEMORY) };
        Some(if seat == Seat::OWN {
            FromTask::Failed(key, failure)
        } else {
            FromTask::GuestEnded(key, seat, Some(failure))
        })
    }

    /// Spoils a transfer if a disagreement is due, and another host has sent the same. Says whether it has.
    pub(super) fn spoil(&mut self, peer: MachineId, message: &mut PeerMessage, env: &mut Env) -> bool {
        let (Miscomputation::Due, PeerMessage::Transfer(transfer)) = (env.miscomputation, message) else {
            return false;
        };
        let is_second = *self.senders.entry((transfer.key, transfer.edge)).or_insert(peer) != peer;
        let is_fit = |it: &&mut Tensor| is_second && it.dtype() == DType::F32 && !it.is_empty();
        let Some(tensor) = transfer.tensors.iter_mut().find(is_fit) else { return false };
        let mut spoilt = Tensor::scratch(tensor.dtype(), tensor.shape()).expect("it is tiny");
        spoilt.bytes_mut().copy_from_slice(tensor.bytes());
        spoilt.bytes_mut()[0] ^= 1;
        (*tensor, env.miscomputation) = (spoilt, Miscomputation::At(env.now()));
        true
    }
}
