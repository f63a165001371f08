//! What can happen to a process.

use stepwise_client::session::Outcome;
use stepwise_coordinator::Input;
use stepwise_ledger::Ledger;
use stepwise_program::MachineId;
use stepwise_protocol::client::{CallId, Request};
use stepwise_protocol::control::{Chore, ChoreError, Command, Liveness, Pass, Report};
use stepwise_protocol::parcel::{DepotAnswer, DepotRequest};
use stepwise_protocol::{ClusterId, Incarnation, Part, Piece};
use stepwise_worker::{PartId, PeerMessage, StreamMessage};

use super::Cue;
use super::log::LeaderTerm;
use super::network::Socket;

/// What connections carry.
#[derive(Debug, serde::Serialize)]
pub enum Message {
    Request(CallId, Request),
    Answer(CallId, Outcome),
    Report(Report),
    Command(Command),
    Hello { cluster: ClusterId, from: MachineId, to: MachineId },
    Ping,
    Peer(PeerMessage),
    DepotRequest(DepotRequest),
    DepotAnswer(DepotAnswer),
}

impl Message {
    /// Later messages may overtake one that has a lane, unless they have the same.
    pub fn lane(&self) -> Option<u64> {
        match self {
            Self::Command(command) => command.lane(),
            Self::Report(report) => report.lane(),
            Self::Peer(PeerMessage::Transfer(transfer)) => Some(transfer.key.workspace.index() as u64),
            // They may take any of several side links.
            Self::Peer(PeerMessage::Stream(_, StreamMessage::Piece { number, .. })) => {
                Some(!(*number as u64 % 3))
            }
            _ => None,
        }
    }
}

#[derive(Debug)]
pub enum Signal {
    Tick,
    /// The process asked to be run again.
    Turn,
    Received(Socket, Message),
    Closed(Socket),
    /// Whether the replies on a master's socket are piling up.
    Backlogged(Socket, bool),
    Elected(LeaderTerm, Box<Ledger>),
    Deposed(LeaderTerm),
    /// From the log, the planner or the store, for the coordinator of this term.
    Input(LeaderTerm, Input),
    /// For one incarnation of one of a machine's tasks.
    Task(u16, Incarnation, TaskSignal),
}

#[derive(Debug)]
pub enum TaskSignal {
    /// The task gets to run.
    Turn,
    /// Its agent gets to read what it has said.
    Spoke,
    /// Its agent notices that it is dead.
    Died,
    Written(PartId, Result<Part, ChoreError>),
    Read(PartId, Result<Piece, ChoreError>),
}

impl Signal {
    pub fn socket(&self) -> Option<Socket> {
        if let Self::Received(socket, _) | Self::Closed(socket) = self { Some(*socket) } else { None }
    }

    /// Whether it would only clutter a trace.
    pub fn is_routine(&self) -> bool {
        match self {
            Self::Tick | Self::Turn | Self::Task(_, _, TaskSignal::Turn | TaskSignal::Spoke) => true,
            Self::Received(_, Message::Ping | Message::Command(Command::Pong | Command::Redirect(_))) => true,
            Self::Received(_, Message::Report(Report::Heartbeat(health))) => {
                health.unreachable.is_empty()
                    && health.tasks.iter().all(|task| task.liveness == Liveness::Alive)
            }
            _ => false,
        }
    }

    pub fn cue(&self) -> Option<Cue> {
        match self {
            Self::Elected(..) => Some(Cue::Election),
            Self::Received(_, Message::Report(Report::Staged(..) | Report::Parcel(..))) => Some(Cue::Staged),
            Self::Received(_, Message::Command(command)) => match command {
                Command::Launch(..) => Some(Cue::Launch),
                Command::Install(_) => Some(Cue::Install),
                Command::Enter(_) | Command::Abort(_) => Some(Cue::NewEpoch),
                Command::Chore(order) | Command::Preload(order) => Some(match order.chore {
                    Chore::Load(_)
                    | Chore::LoadSuccessor(_)
                    | Chore::Preload(_)
                    | Chore::CancelPreload
                    | Chore::Import(_)
                    | Chore::CancelImport(_) => Cue::Load,
                    Chore::Save(_) | Chore::CancelSave | Chore::Verify(_) | Chore::ShareStore(_) => Cue::Save,
                    Chore::Copy(Pass { is_last: false, .. }) => Cue::Copy,
                    Chore::Copy(_) | Chore::CloseStream(_) => Cue::Seal,
                    Chore::Read(_) | Chore::Deposit(_) => Cue::Read,
                }),
                _ => None,
            },
            _ => None,
        }
    }
}
