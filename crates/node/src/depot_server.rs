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
/// While shards are short of time to leave the machine, a connection is served this many times slower than they go.
const SLOWER_THAN_SHARDS: u32 = 32;
/// That lasts this long after each report of theirs. No pause is longer either, or the client would give the connection up.
const GIVING_WAY: Duration = Duration::from_secs(1);

/// Where reports go, while the machine has a leader. The agent hangs up by dropping its own sender, so this one is weak.
pub(super) type Reports = Option<mpsc::WeakUnboundedSender<Report>>;

#[derive(Clone)]
pub(super) struct DepotServer {
    pub depot: Depot,
    pub consignments: Consignments,
    pub reports: watch::Receiver<Reports>,
    /// When shards that are short of time last said how many bytes they send in a second, and how many.
    pub rescue: watch::Receiver<Option<(Instant, u64)>>,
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

    /// How long to rest after answering a request, so that it takes little of the link from a rescue.
    fn pause_after(&self, request: &DepotRequest) -> Option<Duration> {
        let &DepotRequest::Get(_, _, bytes) = request else { return None };
        let (_, rate) = self.rescue.borrow().filter(|(at, _)| at.elapsed() < GIVING_WAY)?;
        let seconds = bytes as f64 * f64::from(SLOWER_THAN_SHARDS) / rate.max(1) as f64;
        Some(Duration::from_secs_f64(seconds.min(GIVING_WAY.as_secs_f64())))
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
            let pause = self.pause_after(&request);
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
            if answers.queued_bytes() >= BATCH_BYTES || pause.is_some() {
                timeout(IDLE, answers.flush()).await.ok()?.ok()?;
            }
            if let Some(pause) = pause {
                tokio::time::sleep(pause).await;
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
    use stepwise_transport::{Listener, Security, Service, connect};
    use stepwise_worker::Agent;

    use super::*;

    #[tokio::test]
    async fn a_reader_gives_way_to_shards_that_are_short_of_time() {
        let mut listener = Listener::bind("127.0.0.1:0", Security::Plain, false).await.unwrap();
        let address = listener.local_addr().to_string();
        let (client, served) =
            tokio::join!(connect(&address, Service::Client, &Security::Plain), listener.accept());
        let ((mut requests, mut answers), (sender, receiver)) =
            (client.unwrap().split::<_, DepotAnswer>(), served.split());
        let (began, consignments) = (Instant::now(), Consignments::default());
        consignments.reset(false);
        let (reports, rescue) = (watch::channel(None).1, watch::channel(Some((began, 32_000))).1);
        let server = DepotServer { depot: Depot::default(), consignments, reports, rescue };
        tokio::spawn(server.serve(Peer::User("ada".into()), sender, receiver));
        for _ in 0..2 {
            requests.send(&DepotRequest::Get(ParcelId(1), 0, 500)).await.unwrap();
            answers.recv().await.unwrap();
        }
        assert!(began.elapsed() >= Duration::from_millis(500));
    }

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
        let (reports, rescue) = (watch::channel(None).1, watch::channel(None).1);
        let server = DepotServer { depot, consignments: consignments.clone(), reports, rescue };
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
