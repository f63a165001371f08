//! Serves an agent's [`Depot`] to clients, on the threads of its port for them.

use std::time::{Duration, Instant};

use stepwise_protocol::control::Report;
use stepwise_protocol::parcel::{DepotAnswer, DepotRequest, PIECE_BYTES};
use stepwise_transport::{Peer, Receiver, Sender};
use stepwise_worker::Depot;
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::consignments::Consignments;

/// A connection to a depot is closed once it has named no parcel that is there for this long. Clients close theirs sooner.
const IDLE: Duration = Duration::from_secs(60);
/// A connection is closed if the leader has not said in this time whose a parcel is. The client then goes through the leader.
const CONSIGNMENT_WAIT: Duration = Duration::from_secs(5);
/// The largest request to a depot that is read.
const MOST_REQUEST_BYTES: usize = PIECE_BYTES + (1 << 10);
/// A depot's small answers share a write up to this size.
const BATCH_BYTES: usize = 64 << 10;

/// Where reports go, while the machine has a leader. The agent hangs up by dropping its own sender, so this one is weak.
pub(super) type Reports = Option<mpsc::WeakUnboundedSender<Report>>;

#[derive(Clone)]
pub(super) struct DepotServer {
    pub depot: Depot,
    pub consignments: Consignments,
    pub reports: watch::Receiver<Reports>,
}

impl DepotServer {
    pub async fn keep_ticking(self) {
        loop {
            tokio::time::sleep(super::TICK).await;
            self.depot.tick();
        }
    }

    async fn answer(&self, peer: &Peer, request: DepotRequest) -> (DepotAnswer, Option<Report>) {
        match request {
            DepotRequest::Get(id, ..) | DepotRequest::Put(id, ..)
                if !self.consignments.admits(peer, id, &self.depot).await =>
            {
                (DepotAnswer::Gone(id), None)
            }
            _ => self.depot.serve(request),
        }
    }

    /// Answers one request at a time, so a connection holds no more than a piece each way. Any failure closes it.
    pub async fn serve(
        self,
        peer: Peer,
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
            let (answer, report) = timeout(CONSIGNMENT_WAIT, self.answer(&peer, request)).await.ok()?;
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

#[cfg(test)]
mod tests {
    use stepwise_protocol::WorkspaceId;
    use stepwise_protocol::control::Command;
    use stepwise_protocol::parcel::{Layout, ParcelId};
    use stepwise_tensor::{DType, Tensor};
    use stepwise_worker::Agent;

    use super::*;

    #[tokio::test]
    async fn a_parcel_is_only_for_the_user_to_whom_it_is_consigned() {
        let (id, piece) = (ParcelId(1), Tensor::zeros(DType::F32, &[4]).unwrap());
        let (depot, consignments) = (Depot::default(), Consignments::default());
        depot.count_from(0);
        Agent::new([]).with_depot(depot.clone()).command(Command::Expect(
            WorkspaceId(0),
            0,
            vec![Layout::of(&piece)],
        ));
        let server =
            DepotServer { depot, consignments: consignments.clone(), reports: watch::channel(None).1 };
        let is_taken = async |user: &str| {
            let answer =
                server.answer(&Peer::User(user.into()), DepotRequest::Put(id, 0, piece.clone())).await;
            matches!(answer.0, DepotAnswer::Taken(..))
        };
        let consign_late = async {
            tokio::task::yield_now().await;
            consignments.consign(id, "ada".into());
        };
        assert_eq!(tokio::join!(is_taken("bob"), is_taken("ada"), consign_late), (false, true, ()));
        consignments.reset(false);
        assert!(is_taken("ada").await, "a leader of the release before consigns nothing");
    }
}
