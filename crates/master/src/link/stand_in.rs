//! Answers an agent on behalf of a coordinator that is only busy.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use stepwise_protocol::control::Command;
use tokio::sync::mpsc::WeakUnboundedSender;

use super::QueuedReports;
use crate::Master;

/// How often an agent is answered while its reports wait for the coordinator.
const ANSWER_EVERY: Duration = Duration::from_millis(500);

/// Rule: a busy leader loses no healthy machine. An agent hangs up on a silent leader, and that would make the leader busier still.
pub(crate) async fn stand_in(
    master: Arc<Master>,
    queued: QueuedReports,
    outbox: WeakUnboundedSender<Command>,
) {
    loop {
        tokio::time::sleep(ANSWER_EVERY).await;
        let Some(outbox) = outbox.upgrade() else { return };
        if !queued.is_empty()
            && !master.thread.is_stuck.load(Relaxed)
            && master.node.leader().as_ref() == Some(&master.address)
        {
            let _ = outbox.send(Command::Pong);
        }
    }
}
