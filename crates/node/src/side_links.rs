//! Carries the pieces of new copies between agents, on connections and threads of their own.
//!
//! Encrypting a piece takes as long as a short step, so on the agent's loop it would hold every step up. A side link is only ever
//! a short cut. Pieces take the agents' own link while there is none, and a stream that loses one is refused over that link.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Waker;
use std::time::{Duration, Instant};

use stepwise_program::MachineId;
use stepwise_protocol::upload::UploadMessage;
use stepwise_transport::{self as transport, Receiver, Security, Sender, Service};
use stepwise_worker::{PeerMessage, StreamMessage};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::time::timeout;

/// How many side links an agent has to each peer that is taking a new copy from it.
const LINKS_A_PEER: usize = 4;
/// A smaller piece of a new copy takes the agents' own link.
const LEAST_PIECE_BYTES: usize = 128 << 10;
/// A side link is closed once no piece has arrived over it for this long.
const SILENCE: Duration = Duration::from_secs(5);
/// After a side link has lost a piece, or could not be made, no other is made to that peer for this long.
const RETRY_AFTER: Duration = Duration::from_secs(600);

/// What the links' threads tell the agent's loop.
pub(super) enum SideEvent {
    Arrived(MachineId, Box<PeerMessage>),
    /// A link to this peer has failed, and these refusals must now be sent to it.
    Failed(MachineId, Vec<PeerMessage>),
}

/// The way from those threads to the loop. The streams' windows bound what waits in it.
#[derive(Clone)]
pub(super) struct Inlet {
    events: UnboundedSender<SideEvent>,
    waker: Waker,
    received_bytes: Arc<AtomicU64>,
}

struct Link {
    pieces: UnboundedSender<PeerMessage>,
    is_up: Arc<AtomicBool>,
}

#[derive(Default)]
struct Peer {
    address: String,
    /// They take turns.
    links: VecDeque<Link>,
    failed_at: Option<Instant>,
}

pub(super) struct SideLinks {
    peers: BTreeMap<MachineId, Peer>,
    security: Security,
    inlet: Inlet,
    events: UnboundedReceiver<SideEvent>,
    own: MachineId,
    sent_bytes: u64,
}

/// The size of a piece, and what to send in its place if it is lost.
fn as_piece(message: &PeerMessage) -> Option<(usize, PeerMessage)> {
    let PeerMessage::Stream(ends, StreamMessage::Piece { stream, tensors, .. }) = message else {
        return None;
    };
    let bytes = tensors.iter().map(|tensor| tensor.bytes().len()).sum();
    Some((bytes, PeerMessage::Stream(*ends, StreamMessage::Refusal(*stream))))
}

impl SideLinks {
    pub fn new(security: Security, waker: Waker) -> Self {
        let ((sender, events), (peers, own, received_bytes)) =
            (mpsc::unbounded_channel(), Default::default());
        Self {
            peers,
            security,
            inlet: Inlet { events: sender, waker, received_bytes },
            events,
            own,
            sent_bytes: 0,
        }
    }

    pub fn inlet(&self) -> Inlet {
        self.inlet.clone()
    }

    /// Follows a welcome from a leader, under which any copy goes on as a new stream.
    pub fn identify(&mut self, own: MachineId) {
        self.own = own;
        self.peers.clear();
    }

    pub fn locate(&mut self, peer: MachineId, address: String) {
        let known = self.peers.entry(peer).or_default();
        if known.address != address {
            *known = Peer { address, ..Peer::default() };
        }
    }

    /// The bytes that have been sent, and those that have been received.
    pub fn traffic(&self) -> (u64, u64) {
        (self.sent_bytes, self.inlet.received_bytes.load(Relaxed))
    }

    /// Sends a message if it is a large piece and a link is up, and otherwise gives it back.
    pub fn offer(&mut self, to: MachineId, message: PeerMessage, runtime: &Handle) -> Option<PeerMessage> {
        let Some((bytes @ LEAST_PIECE_BYTES.., _)) = as_piece(&message) else { return Some(message) };
        let is_usable = |peer: &&mut Peer| peer.failed_at.is_none_or(|at| at.elapsed() >= RETRY_AFTER);
        let Some(peer) = self.peers.get_mut(&to).filter(is_usable) else { return Some(message) };
        peer.links.retain(|link| !link.pieces.is_closed());
        while peer.links.len() < LINKS_A_PEER {
            let ((pieces, outbox), is_up) = (mpsc::unbounded_channel(), Arc::new(AtomicBool::new(false)));
            let (address, security) = (peer.address.clone(), self.security.clone());
            let dialler = Dialler { own: self.own, address, security, is_up: is_up.clone() };
            runtime.spawn(dialler.run(to, outbox, self.inlet.clone()));
            peer.links.push_back(Link { pieces, is_up });
        }
        peer.links.rotate_left(1);
        let Some(link) = peer.links.iter().find(|link| link.is_up.load(Relaxed)) else {
            return Some(message);
        };
        link.pieces.send(message).map(|()| self.sent_bytes += bytes as u64).err().map(|unsent| unsent.0)
    }

    pub fn next_event(&mut self) -> Option<SideEvent> {
        let event = self.events.try_recv().ok()?;
        if let SideEvent::Failed(peer, _) = event {
            self.peers.entry(peer).and_modify(|peer| peer.failed_at = Some(Instant::now()));
        }
        Some(event)
    }
}

struct Dialler {
    own: MachineId,
    address: String,
    security: Security,
    is_up: Arc<AtomicBool>,
}

impl Dialler {
    /// Rule: each piece that a side link takes is either confirmed by its peer, or has its stream refused.
    async fn run(self, to: MachineId, mut outbox: UnboundedReceiver<PeerMessage>, inlet: Inlet) {
        let unconfirmed = Mutex::new(VecDeque::new());
        self.carry(&mut outbox, &unconfirmed).await;
        outbox.close();
        let mut refusals = Vec::from(unconfirmed.into_inner().unwrap_or_else(PoisonError::into_inner));
        while let Some(unsent) = outbox.recv().await {
            refusals.extend(as_piece(&unsent).map(|(_, refusal)| refusal));
        }
        if !refusals.is_empty() || !self.is_up.load(Relaxed) {
            inlet.tell(SideEvent::Failed(to, refusals));
        }
    }

    async fn carry(
        &self,
        outbox: &mut UnboundedReceiver<PeerMessage>,
        unconfirmed: &Mutex<VecDeque<PeerMessage>>,
    ) -> Option<()> {
        let connection = transport::connect(&self.address, Service::Client, &self.security).await.ok()?;
        let (mut sender, mut receipts) = connection.split::<UploadMessage, bool>();
        sender.send(&UploadMessage::SideLink(self.own)).await.ok()?;
        timeout(SILENCE, receipts.recv()).await.ok()?.ok()?;
        self.is_up.store(true, Relaxed);
        let (mut sender, unconfirmed) =
            (sender.retyped(), || unconfirmed.lock().unwrap_or_else(PoisonError::into_inner));
        let write = async {
            loop {
                let piece = outbox.recv().await?;
                unconfirmed().extend(as_piece(&piece).map(|(_, refusal)| refusal));
                sender.queue(&piece).ok()?;
                drop(piece);
                sender.flush().await.ok()?;
            }
        };
        let read = async {
            loop {
                timeout(SILENCE, receipts.recv()).await.ok()?.ok()?;
                unconfirmed().pop_front();
            }
        };
        tokio::select! {
            ended = write => ended,
            ended = read => ended,
        }
    }
}

impl Inlet {
    /// Takes the pieces that another agent sends, and confirms the link and then each of them.
    pub async fn serve(
        self,
        from: MachineId,
        mut receipts: Sender<bool>,
        mut pieces: Receiver<PeerMessage>,
    ) -> Option<()> {
        loop {
            receipts.send(&true).await.ok()?;
            let piece = pieces.recv().await.ok()?;
            self.received_bytes.fetch_add(as_piece(&piece)?.0 as u64, Relaxed);
            self.tell(SideEvent::Arrived(from, Box::new(piece)));
        }
    }

    /// The loop ends only with the process.
    fn tell(&self, event: SideEvent) {
        let _ = self.events.send(event);
        self.waker.wake_by_ref();
    }
}

#[cfg(test)]
mod tests {
    use stepwise_protocol::StreamId;
    use stepwise_tensor::{DType, Tensor};
    use stepwise_transport::Listener;

    use super::*;

    #[tokio::test]
    async fn a_stream_whose_piece_is_not_confirmed_is_refused_and_the_next_takes_no_side_link() {
        let (peer, stream) = (MachineId(1), StreamId(7));
        let mut links = SideLinks::new(Security::Plain, Waker::noop().clone());
        let mut listener = Listener::bind("127.0.0.1:0", Security::Plain, false).await.unwrap();
        links.locate(peer, listener.local_addr().to_string());
        tokio::spawn(async move {
            let (mut receipts, mut messages) = listener.accept().await.split::<bool, UploadMessage>();
            messages.recv().await.unwrap();
            receipts.send(&true).await.unwrap();
            messages.retyped::<PeerMessage>().recv().await.unwrap();
        });
        let tensors = vec![Tensor::zeros(DType::Bool, &[LEAST_PIECE_BYTES]).unwrap()];
        let piece = StreamMessage::Piece {
            stream,
            tensors,
            number: 0,
            ends_pass: false,
            exact: None,
            is_rescue: false,
        };
        let is_taken = |links: &mut SideLinks| {
            links.offer(peer, PeerMessage::Stream((2, 3), piece.clone()), &Handle::current()).is_none()
        };
        while !is_taken(&mut links) {
            tokio::task::yield_now().await;
        }
        let refusal = PeerMessage::Stream((2, 3), StreamMessage::Refusal(stream));
        let is_refused = async {
            while !matches!(links.next_event(), Some(SideEvent::Failed(_, it)) if it.contains(&refusal)) {
                tokio::task::yield_now().await;
            }
        };
        timeout(Duration::from_secs(60), is_refused).await.unwrap();
        assert!(!is_taken(&mut links));
    }
}
