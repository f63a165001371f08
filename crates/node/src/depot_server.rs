//! Serves an agent's [`Depot`] to clients, on the threads of its port for them.

use std::time::{Duration, Instant};

use stepwise_protocol::control::Report;
use stepwise_protocol::parcel::{DepotAnswer, DepotRequest, PIECE_BYTES};
use stepwise_transport::{Receiver, Sender};
use stepwise_worker::Depot;
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

/// A connection to a depot is closed once it has named no parcel that is there for this long. Clients close theirs sooner.
const IDLE: Duration = Duration::from_secs(60);
/// The largest request to a depot that is read.
const MOST_REQUEST_BYTES: usize = PIECE_BYTES + (1 << 10);
/// A depot's small answers share a write up to this size.
const BATCH_BYTES: usize = 64 << 10;

/// Where reports go, while the machine has a leader. The agent hangs up by dropping its own sender, so this one is weak.
pub(super) type Reports = Option<mpsc::WeakUnboundedSender<Report>>;

#[derive(Clone)]
pub(super) struct DepotServer {
    pub depot: Depot,
    pub reports: watch::Receiver<Reports>,
}

impl DepotServer {
    pub async fn keep_ticking(self) {
        loop {
            tokio::time::sleep(super::TICK).await;
            self.depot.tick();
        }
    }

    /// Answers one request at a time, so a connection holds no more than a piece each way. Any failure closes it.
    pub async fn serve(
        self,
        mut answers: Sender<DepotAnswer>,
        mut requests: Receiver<DepotRequest>,
    ) -> Option<()> {
        let mut used_at = Instant::now();
        while used_at.elapsed() < IDLE {
            let request = match requests.try_recv().ok()? {
                Some(request) => request,
                None => {
                    let next = async {
                        answers.flush().await.ok()?;
                        requests.next_size().await.ok().filter(|&bytes| bytes <= MOST_REQUEST_BYTES)?;
                        requests.recv().await.ok()
                    };
                    timeout(IDLE, next).await.ok()??
                }
            };
            let (answer, report) = self.depot.serve(request);
            if let Some(report) = report
                && let Some(reports) = self.reports.borrow().as_ref().and_then(|it| it.upgrade())
            {
                // If that connection has just ended, so has the parcel.
                let _ = reports.send(report);
            }
            if matches!(answer, DepotAnswer::Piece(..) | DepotAnswer::Taken(..)) {
                used_at = Instant::now();
            }
            answers.queue(&answer).ok()?;
            drop(answer);
            if answers.queued_bytes() >= BATCH_BYTES {
                timeout(IDLE, answers.flush()).await.ok()?.ok()?;
            }
        }
        None
    }
}
