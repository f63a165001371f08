//! Carries an agent's commands and reports.

use std::sync::Arc;

use stepwise_coordinator::{ConnectionId, Input};
use stepwise_protocol::control::{Command, Report};
use stepwise_transport::{Connection, Error, LaneReceiver, LaneRules, LaneSender};
use tokio::sync::{Semaphore, mpsc};

use super::writer::write;
use super::{Arrival, tell_of_end};

pub(super) const COMMANDS: LaneRules<Command> =
    LaneRules { lane_of: Command::lane, supersedes: Command::supersedes, excuse: |_, _| None };

/// Counts an agent's reports that the coordinator has yet to handle.
#[derive(Clone)]
pub(crate) struct QueuedReports(Arc<Semaphore>);

impl QueuedReports {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(Semaphore::MAX_PERMITS)))
    }

    pub fn is_empty(&self) -> bool {
        self.0.available_permits() == Semaphore::MAX_PERMITS
    }

    fn count(&self, input: Input) -> Arrival {
        Arrival { input, share: None, permits: [self.0.clone().try_acquire_owned().ok(), None] }
    }
}

/// Carries an agent's messages both ways until either end has had enough. Its reports are always read, or a busy
/// machine would seem dead.
pub(crate) async fn carry_agent(
    id: ConnectionId,
    mut connection: Connection,
    outbox: mpsc::UnboundedReceiver<Command>,
    inputs: mpsc::Sender<Arrival>,
    queued: QueuedReports,
) {
    connection.move_to_this_runtime();
    let (address, mut delivery) = (connection.address, connection.delivery());
    let (sender, receiver) = connection.split::<Command, Report>();
    let mut receiver = LaneReceiver::new(receiver, Report::lane);
    let read = async {
        loop {
            let report = receiver.recv_or_progress().await?;
            let input = report.map_or(Input::Arriving(id), |report| Input::Report(id, report));
            inputs.send(queued.count(input)).await.map_err(|_| Error::Closed)?;
        }
    };
    let tell_of_delivery = async {
        loop {
            // Only a long queue holds heartbeats up. Without one, a frozen machine that is being fed must be found at once.
            if delivery.progress().await == stepwise_transport::Backlog::Crawling {
                inputs.send(Input::Taking(id).into()).await.map_err(|_| Error::Closed)?;
            }
        }
    };
    let ended = tokio::select! {
        ended = write(LaneSender::new(sender, COMMANDS), outbox, |_| Ok(()), || false) => ended,
        ended = tell_of_delivery => ended,
        ended = read => ended,
    };
    tell_of_end(id, address, ended, &inputs).await;
}
