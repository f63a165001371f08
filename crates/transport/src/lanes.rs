//! Multiplexing, so that no message on a connection waits behind another's bulk data.
//!
//! Each message may belong to a lane. One lane's messages arrive in order, and lanes take turns. A large message is encoded
//! and decoded on another thread, and travels in fragments. A message of no lane overtakes whatever is waiting.

use std::collections::VecDeque;
use std::collections::hash_map::{Entry, HashMap};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::{JoinError, JoinSet};

use crate::frame::{self, Fragment};
use crate::{Encoding, Error, Receiver, Result, Sender};

/// Tells one lane from the others on its connection.
pub type Lane = u64;

/// What a lane sends in one turn.
const TURN_BYTES: usize = 256 << 10;
/// The same, toward a client. Its link may be so thin that this takes half a second.
const CLIENT_TURN_BYTES: usize = 32 << 10;
/// A message that would fill more turns is sent in fragments.
const LARGEST_WHOLE_TURNS: usize = 4;
/// While less than so many turns' worth is waiting for the socket, a message whose lane is empty need not wait for a turn.
const WINDOW_TURNS: usize = 8;

/// How one kind of message uses lanes.
pub struct LaneRules<T> {
    /// A message's lane, if it has one.
    pub lane_of: fn(&T) -> Option<Lane>,
    /// Whether the first message makes it pointless to send the second, which is before it in its lane.
    pub supersedes: fn(&T, &T) -> bool,
    /// What to send in place of a message that is too large for a frame.
    pub excuse: fn(T, &Error) -> Option<T>,
}

/// The sending half of a multiplexed connection.
pub struct LaneSender<T> {
    sender: Sender<T>,
    rules: LaneRules<T>,
    lanes: HashMap<Lane, Outgoing<T>>,
    /// The lanes that have something to send, apart from those whose first message is being encoded.
    turns: VecDeque<Lane>,
    encoding: JoinSet<(Lane, Result<Vec<u8>>)>,
    turn_bytes: usize,
    encodes_at_once: bool,
    /// What the lanes hold of frames.
    encoded_bytes: usize,
}

struct Outgoing<T> {
    /// The frame that is going in fragments, and how much of it has gone.
    large: Option<(Vec<u8>, usize)>,
    waiting: VecDeque<Held<T>>,
}

/// A message that waits in a lane, at either end.
enum Held<T> {
    Decoded(T),
    Encoded(Vec<u8>),
}

impl<T: Serialize + Send + 'static> LaneSender<T> {
    /// Unless no message has a lane, the other end must use a [`LaneReceiver`].
    pub fn new(sender: Sender<T>, rules: LaneRules<T>) -> Self {
        let (lanes, turns, encoding, encodes_at_once, encoded_bytes) = Default::default();
        Self { sender, rules, lanes, turns, encoding, turn_bytes: TURN_BYTES, encodes_at_once, encoded_bytes }
    }

    /// One that takes short turns, and encodes each message at once, so that all of it is in [`queued_bytes`](Self::queued_bytes).
    pub fn to_client(sender: Sender<T>, rules: LaneRules<T>) -> Self {
        Self { turn_bytes: CLIENT_TURN_BYTES, encodes_at_once: true, ..Self::new(sender, rules) }
    }

    /// Adds a message to the next [`flush`](Self::flush).
    pub fn queue(&mut self, message: T) -> Result<()> {
        let Some(lane) = (self.rules.lane_of)(&message) else {
            return self.sender.queue(&message).or_else(|error| match (self.rules.excuse)(message, &error) {
                Some(excuse) => self.sender.queue(&excuse),
                None => Err(error),
            });
        };
        let is_clear =
            !self.lanes.contains_key(&lane) && self.sender.queued_bytes() < WINDOW_TURNS * self.turn_bytes;
        if is_clear && self.sender.queue_within(&message, LARGEST_WHOLE_TURNS * self.turn_bytes) {
            return Ok(());
        }
        if let Some(Outgoing { waiting, .. }) = self.lanes.get_mut(&lane).filter(|_| !self.encodes_at_once) {
            waiting.retain(
                |it| !matches!(it, Held::Decoded(earlier) if (self.rules.supersedes)(&message, earlier)),
            );
        }
        let held = if self.encodes_at_once {
            let frame = encode_or_excuse(self.sender.encoding, message, self.rules.excuse)?;
            self.encoded_bytes += frame.len();
            Held::Encoded(frame)
        } else {
            Held::Decoded(message)
        };
        let outgoing = self.lanes.entry(lane).or_insert_with(|| {
            self.turns.push_back(lane);
            Outgoing { large: None, waiting: VecDeque::new() }
        });
        outgoing.waiting.push_back(held);
        Ok(())
    }

    /// How much has been encoded, and waits for the socket.
    pub fn queued_bytes(&self) -> usize {
        self.sender.queued_bytes() + self.encoded_bytes
    }

    /// How much the socket has ever taken.
    pub fn written_bytes(&self) -> u64 {
        self.sender.written_bytes()
    }

    /// Writes everything queued. If cancelled, the next call carries on where this one stopped.
    pub async fn flush(&mut self) -> Result<()> {
        loop {
            self.sender.flush().await?;
            if self.lanes.is_empty() {
                return Ok(());
            }
            let encoded = if self.turns.is_empty() {
                self.encoding.join_next().await
            } else {
                self.encoding.try_join_next()
            };
            if let Some((lane, frame)) = encoded.transpose().map_err(from_panic)? {
                let frame = frame?;
                self.encoded_bytes += frame.len();
                self.lanes.get_mut(&lane).expect("a lane outlasts its encoding").large = Some((frame, 0));
                self.turns.push_back(lane);
            }
            while self.sender.queued_bytes() < self.turn_bytes
                && let Some(lane) = self.turns.pop_front()
            {
                self.take_turn(lane);
            }
            // A socket that is never full would keep the thread from everything else.
            tokio::task::yield_now().await;
        }
    }

    fn take_turn(&mut self, lane: Lane) {
        let outgoing = self.lanes.get_mut(&lane).expect("only a lane that has something has a turn");
        let largest_whole = LARGEST_WHOLE_TURNS * self.turn_bytes;
        match outgoing.waiting.pop_front_if(|_| outgoing.large.is_none()) {
            Some(Held::Encoded(frame)) if frame.len() <= largest_whole => {
                self.encoded_bytes -= frame.len();
                self.sender.queue_frames(frame);
            }
            Some(Held::Encoded(frame)) => outgoing.large = Some((frame, 0)),
            Some(Held::Decoded(message)) if !self.sender.queue_within(&message, largest_whole) => {
                tracing::debug!(target: "coverage", "reached MessageSentInFragments 1 times");
                let (encoding, excuse) = (self.sender.encoding, self.rules.excuse);
                self.encoding.spawn_blocking(move || (lane, encode_or_excuse(encoding, message, excuse)));
                return;
            }
            Some(Held::Decoded(_)) | None => {}
        }
        if let Some((frame, sent)) = &mut outgoing.large {
            let end = frame.len().min(*sent + self.turn_bytes);
            let is_last = end == frame.len();
            self.sender.queue_fragment(&Fragment { lane, is_last, bytes: &frame[*sent..end] });
            self.encoded_bytes -= end - *sent;
            *sent = end;
            outgoing.large.take_if(|_| is_last);
        }
        if outgoing.large.is_none() && outgoing.waiting.is_empty() {
            self.lanes.remove(&lane);
        } else {
            self.turns.push_back(lane);
        }
    }
}

fn encode_or_excuse<T: Serialize>(
    encoding: Encoding,
    message: T,
    excuse: fn(T, &Error) -> Option<T>,
) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if let Err(error) = frame::encode_within(encoding, &message, &mut bytes, usize::MAX) {
        let Some(excuse) = excuse(message, &error) else { return Err(error) };
        frame::encode_within(encoding, &excuse, &mut bytes, usize::MAX)?;
    }
    Ok(bytes)
}

fn from_panic(error: JoinError) -> Error {
    Error::Malformed(error.to_string())
}

/// The receiving half of a multiplexed connection. After any error it is of no further use.
pub struct LaneReceiver<T> {
    receiver: Receiver<T>,
    lane_of: fn(&T) -> Option<Lane>,
    /// The fragments so far of each lane's large message.
    partial: HashMap<Lane, Vec<u8>>,
    decoding: JoinSet<(Lane, Result<Option<T>>)>,
    /// For each lane whose first message is being decoded, those that have come after it.
    held: HashMap<Lane, VecDeque<Held<T>>>,
    ready: VecDeque<T>,
}

impl<T: DeserializeOwned + Send + 'static> LaneReceiver<T> {
    /// `lane_of` must be the sender's.
    pub fn new(receiver: Receiver<T>, lane_of: fn(&T) -> Option<Lane>) -> Self {
        let (partial, decoding, held, ready) = Default::default();
        Self { receiver, lane_of, partial, decoding, held, ready }
    }

    /// It grows with all that arrives, even beyond a lost packet.
    pub fn read_bytes(&self) -> u64 {
        self.receiver.read_bytes()
    }

    /// The next message, or `None` now and then while a long one is arriving, which shows that its sender is alive.
    /// Nothing is lost if this is cancelled.
    pub async fn recv_or_progress(&mut self) -> Result<Option<T>> {
        while let Some(decoded) = self.decoding.try_join_next() {
            self.release(decoded.map_err(from_panic)?)?;
        }
        if let Some(message) = self.ready.pop_front() {
            return Ok(Some(message));
        }
        tokio::select! {
            biased;
            Some(decoded) = self.decoding.join_next() => self.release(decoded.map_err(from_panic)?)?,
            is_whole = self.receiver.await_frame() => match is_whole {
                Ok(true) => self.take_frame()?,
                Ok(false) => {}
                // What was sent before the end is still delivered.
                Err(error) => match self.decoding.join_next().await {
                    Some(decoded) => self.release(decoded.map_err(from_panic)?)?,
                    None => return Err(error),
                },
            },
        }
        Ok(self.ready.pop_front())
    }

    fn take_frame(&mut self) -> Result<()> {
        if let Some(Fragment { lane, is_last, bytes }) = self.receiver.try_recv_fragment()? {
            let whole = self.partial.entry(lane).or_default();
            whole.extend_from_slice(bytes);
            if whole.len() > frame::HEADER_BYTES + frame::MAX_MESSAGE_BYTES {
                return Err(Error::TooLarge(whole.len()));
            }
            if let Some(whole) = is_last.then(|| self.partial.remove(&lane)).flatten() {
                self.accept(lane, Held::Encoded(whole));
            }
        } else if let Some(message) = self.receiver.try_recv()? {
            match (self.lane_of)(&message).filter(|_| !self.held.is_empty()) {
                Some(lane) => self.accept(lane, Held::Decoded(message)),
                None => self.ready.push_back(message),
            }
        }
        Ok(())
    }

    fn accept(&mut self, lane: Lane, incoming: Held<T>) {
        match (self.held.entry(lane), incoming) {
            (Entry::Occupied(held), incoming) => held.into_mut().push_back(incoming),
            (Entry::Vacant(_), Held::Decoded(message)) => self.ready.push_back(message),
            (Entry::Vacant(held), Held::Encoded(bytes)) => {
                held.insert(VecDeque::new());
                let encoding = self.receiver.encoding;
                self.decoding.spawn_blocking(move || (lane, decode_whole(encoding, &bytes)));
            }
        }
    }

    fn release(&mut self, (lane, message): (Lane, Result<Option<T>>)) -> Result<()> {
        self.ready.extend(message?);
        self.held.remove(&lane).into_iter().flatten().for_each(|incoming| self.accept(lane, incoming));
        Ok(())
    }
}

fn decode_whole<T: DeserializeOwned>(encoding: Encoding, bytes: &[u8]) -> Result<Option<T>> {
    let body = frame::checked_body(bytes)?.filter(|body| frame::HEADER_BYTES + body.len() == bytes.len());
    frame::read_or_skip(
        encoding,
        body.ok_or_else(|| Error::Malformed("fragments do not make one frame".into()))?,
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Listener, Security, Service, connect};

    /// Its lane, its number, and some ballast.
    type Message = (Option<Lane>, u32, String);

    /// The numbers of these messages, in the order in which they arrive. An odd number supersedes the one below it.
    async fn arrivals(messages: &[(Option<Lane>, u32, usize)]) -> Vec<u32> {
        let mut listener = Listener::bind("127.0.0.1:0", Security::Plain, false).await.unwrap();
        let address = listener.local_addr().to_string();
        let (near, far) =
            tokio::join!(connect(&address, Service::Agent, &Security::Plain), listener.accept());
        let rules = LaneRules::<Message> {
            lane_of: |message| message.0,
            supersedes: |later, earlier| later.1 % 2 == 1 && later.1 == earlier.1 + 1,
            excuse: |_, _| None,
        };
        let mut receiver = LaneReceiver::new(far.split::<(), Message>().1, rules.lane_of);
        let mut sender = LaneSender::new(near.unwrap().split::<Message, ()>().0, rules);
        let ballast = |bytes: usize| "0123456789".repeat(bytes / 10);
        messages
            .iter()
            .for_each(|&(lane, number, bytes)| sender.queue((lane, number, ballast(bytes))).unwrap());
        let receive = async {
            let mut numbers = Vec::new();
            while let Ok(message) = receiver.recv_or_progress().await {
                let Some((_, number, text)) = message else { continue };
                assert!(messages.iter().any(|sent| sent.1 == number && text == ballast(sent.2)));
                numbers.push(number);
            }
            numbers
        };
        tokio::join!(async move { sender.flush().await.unwrap() }, receive).1
    }

    #[tokio::test]
    async fn a_lane_keeps_its_order_and_holds_up_no_other() {
        let (bulk, other) = (Some(1), Some(2));
        let sent = [
            (bulk, 0, 9 << 20),
            (bulk, 2, 0),
            (bulk, 4, 3 << 20),
            (bulk, 6, 0),
            (other, 8, 0),
            (None, 10, 0),
        ];
        assert_eq!(arrivals(&sent).await, [8, 10, 0, 2, 4, 6]);
    }

    #[tokio::test]
    async fn lanes_of_many_middling_messages_take_turns() {
        let sent: Vec<_> = (0..40).map(|at| (Some(u64::from(at / 38)), 2 * at, 900 << 10)).collect();
        assert!(arrivals(&sent).await[..8].contains(&78));
    }

    #[tokio::test]
    async fn a_superseded_message_is_not_sent() {
        assert_eq!(arrivals(&[(Some(1), 0, 2 << 20), (Some(1), 2, 2 << 20), (Some(1), 3, 0)]).await, [0, 3]);
    }
}
