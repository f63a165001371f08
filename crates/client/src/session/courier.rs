//! Fills and collects a session's [parcels](stepwise_protocol::parcel), the earliest call's first.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use stepwise_protocol::client::{CallId, MOST_COLLECTED, Request};
use stepwise_protocol::deadline::{Cause, Scope};
use stepwise_protocol::parcel::{
    self, DepotAnswer, DepotRequest, Filling, Layout, PIECE_BYTES, Parcel, ParcelId,
};
use stepwise_protocol::window::Window;
use stepwise_tensor::Tensor;

use super::account::Account;
use super::depots::Depots;
use super::{LinkId, Output};

/// About how long a ping waits behind a session's parcels, on a link that they fill.
const QUEUE_DELAY: Duration = Duration::from_millis(400);
/// The least and the most of its parcels that a session keeps in flight.
const WINDOW_BYTES: RangeInclusive<usize> = 16 << 10..=32 << 20;
/// A parcel with this much in flight keeps its link busy, so the session's next parcels may have the rest of the window.
const BUSY_LINK_BYTES: usize = 4 << 20;
/// The largest piece that the leader is asked to forward.
const FORWARDED_PIECE_BYTES: usize = 128 << 10;
/// The leader is asked to forward no more while this much is in flight, since the session's other calls wait behind it.
const FORWARDED_BYTES: usize = 2 << 20;
/// A call is stalled once its parcel has got nowhere for this long, though the leader has not given its agent up.
const OVERDUE: Duration = Duration::from_secs(4);

type Key = (CallId, ParcelId);

#[derive(Debug)]
struct Transfer {
    cargo: Cargo,
    layouts: Vec<Layout>,
    bytes: usize,
    /// How much has been sent or asked for, and how much of that has arrived.
    asked: usize,
    arrived: usize,
    /// With none, it goes by way of the leader, or has ended.
    link: Option<LinkId>,
    /// When its first piece went.
    began: Option<Duration>,
    /// When a piece last arrived, or began to be awaited.
    heard_at: Duration,
}

#[derive(Debug)]
enum Cargo {
    Feeds(Vec<Tensor>),
    Answer(Filling),
    LostFeeds,
    LostAnswer,
}

/// How the collection of some parcels stands.
pub(super) enum Collection {
    UnderWay,
    Lost,
    /// All of their tensors, in order.
    Whole(Vec<Tensor>),
}

#[derive(Debug)]
pub(super) struct Courier {
    transfers: BTreeMap<Key, Transfer>,
    calls: BTreeMap<ParcelId, CallId>,
    /// The transfers that have not ended, and those of them that have pieces still to send or ask for.
    under_way: BTreeSet<Key>,
    unasked: BTreeSet<Key>,
    depots: Depots,
    window: Window,
    piece_bytes: usize,
    /// What the leader has yet to be told.
    collected: Vec<ParcelId>,
    forwarded: Vec<DepotRequest>,
    pub outputs: VecDeque<Output>,
}

fn keys_of(call: CallId) -> RangeInclusive<Key> {
    (call, ParcelId(0))..=(call, ParcelId(u64::MAX))
}

impl Courier {
    pub fn new(piece_bytes: usize) -> Self {
        assert!(piece_bytes.is_power_of_two() && piece_bytes >= 8, "a piece is whole elements of any type");
        let window = Window::new(QUEUE_DELAY, WINDOW_BYTES);
        let (transfers, calls, under_way, unasked, depots, collected, forwarded, outputs) =
            Default::default();
        Self {
            transfers,
            calls,
            under_way,
            unasked,
            depots,
            window,
            piece_bytes,
            collected,
            forwarded,
            outputs,
        }
    }

    /// Begins to collect a parcel for a call, or to fill it with that call's `feeds`.
    pub fn begin(
        &mut self,
        now: Duration,
        call: CallId,
        parcel: Parcel,
        feeds: &[Tensor],
        account: &mut Account,
    ) {
        let (layouts, cargo) = match parcel.contents {
            Some(layouts) => (layouts.clone(), Cargo::Answer(Filling::new(layouts))),
            None => {
                let given_up =
                    self.under_way.range(keys_of(call)).filter_map(|key| self.transfers[key].began);
                given_up.for_each(|began| account.note_parcel_lost(call, began..now));
                self.end(call);
                (feeds.iter().map(Layout::of).collect(), Cargo::Feeds(feeds.into()))
            }
        };
        let (key, bytes) = ((call, parcel.id), parcel::bytes_of(&layouts));
        let link = self.depots.assign(now, &parcel.address, bytes >= PIECE_BYTES / 2, &mut self.outputs);
        let transfer =
            Transfer { cargo, layouts, bytes, asked: 0, arrived: 0, link, began: None, heard_at: now };
        self.transfers.insert(key, transfer);
        self.calls.insert(parcel.id, call);
        self.under_way.insert(key);
        self.unasked.insert(key);
    }

    /// Lets go of a parcel whose call has ended.
    pub fn decline(&mut self, parcel: &Parcel) {
        self.collected.extend(parcel.contents.as_ref().map(|_| parcel.id));
    }

    /// Takes in an answer from a link, or with none from the leader. Gives the call that this leaves with no parcel under way.
    pub fn received(
        &mut self,
        now: Duration,
        from: Option<LinkId>,
        answer: DepotAnswer,
        account: &mut Account,
    ) -> Option<CallId> {
        if from.is_some_and(|link| !self.depots.note_answer(now, link)) {
            return None;
        }
        let (DepotAnswer::Piece(id, ..) | DepotAnswer::Taken(id, _) | DepotAnswer::Gone(id)) = answer else {
            return None;
        };
        let key @ (call, _) = *self.under_way.get(&(*self.calls.get(&id)?, id))?;
        let transfer = self.transfers.get_mut(&key).expect("it is under way");
        let end = match (answer, &mut transfer.cargo) {
            (DepotAnswer::Taken(_, end), Cargo::Feeds(_)) => Some(end),
            (DepotAnswer::Piece(_, start, piece), Cargo::Answer(filling)) => {
                filling.add(start, &piece).ok().map(|()| start + piece.bytes().len())
            }
            _ => None,
        };
        if let Some(end) = end.filter(|end| (transfer.arrived..=transfer.asked).contains(end)) {
            self.window.note_arrived(end - transfer.arrived, now);
            (transfer.arrived, transfer.heard_at) = (end, now);
            if end < transfer.bytes {
                return None;
            }
        } else {
            account.note_parcel_lost(call, transfer.began.unwrap_or(transfer.heard_at)..now);
            transfer.heard_at = now;
            transfer.cargo = if transfer.is_of_feeds() { Cargo::LostFeeds } else { Cargo::LostAnswer };
        }
        self.stop(key);
        self.under_way.range(keys_of(call)).next().is_none().then_some(call)
    }

    /// How the parcels stand that make up a call's answer.
    pub fn collection(&self, call: CallId, ids: impl Iterator<Item = ParcelId>) -> Collection {
        let mut tensors = Vec::new();
        for id in ids {
            match self.transfers.get(&(call, id)).map(|transfer| &transfer.cargo) {
                Some(Cargo::Answer(filling)) => match filling.contents() {
                    Some(contents) => tensors.extend_from_slice(contents),
                    None => return Collection::UnderWay,
                },
                _ => return Collection::Lost,
            }
        }
        Collection::Whole(tensors)
    }

    /// Forgets a call's parcels.
    pub fn end(&mut self, call: CallId) {
        while let Some((&key, _)) = self.transfers.range(keys_of(call)).next() {
            self.stop(key);
            self.transfers.remove(&key);
            self.calls.remove(&key.1);
        }
    }

    /// Forgets every parcel, since they have ended with the link to the leader.
    pub fn clear(&mut self) {
        while let Some((&(call, _), _)) = self.transfers.first_key_value() {
            self.end(call);
        }
        self.collected.clear();
        self.forwarded.clear();
        self.depots.close_all(&mut self.outputs);
    }

    /// Has the parcels of a link that has failed go on by way of the leader.
    pub fn link_failed(&mut self, now: Duration, link: LinkId, account: &mut Account) {
        let mut silent_since = self.depots.give_up(now, link, &mut self.outputs);
        for (&key, transfer) in self.transfers.iter_mut().filter(|(_, it)| it.link == Some(link)) {
            silent_since
                .take()
                .into_iter()
                .for_each(|since| account.charge(Scope::From(key.0), Cause::Silence, since..now));
            self.window.note_given_up(transfer.asked - transfer.arrived);
            (transfer.link, transfer.asked) = (None, transfer.arrived);
            self.unasked.insert(key);
        }
    }

    /// Rule: the leader cannot see a parcel that gets nowhere, so the client charges its call for that.
    pub fn tick(&mut self, now: Duration, account: &mut Account) {
        for link in self.depots.tick(now, &mut self.outputs) {
            self.link_failed(now, link, account);
        }
        let is_awaited = |it: &Transfer| {
            matches!(it.cargo, Cargo::LostFeeds) || it.link.is_none() && it.asked > it.arrived
        };
        let mut overdue =
            self.transfers.iter().filter(|(_, it)| is_awaited(it) && now >= it.heard_at + OVERDUE);
        if let Some((&(call, _), transfer)) = overdue.next() {
            account.charge(Scope::From(call), Cause::Silence, transfer.heard_at..now);
        }
        self.send(now);
    }

    /// Sends or asks for as many pieces as there is room for.
    pub fn send(&mut self, now: Duration) {
        while let Some(key @ (_, id)) = self.next_to_send()
            && let Some(room) = self.window.room(now, self.piece_bytes)
        {
            let transfer = self.transfers.get_mut(&key).expect("it is under way");
            let most = match transfer.link {
                Some(_) => room,
                None if self.window.in_flight() >= FORWARDED_BYTES => return,
                None => room.min(FORWARDED_PIECE_BYTES),
            };
            let start = transfer.asked;
            let bytes = parcel::piece_bytes(&transfer.layouts, start, most);
            let request = match &transfer.cargo {
                Cargo::Feeds(tensors) => DepotRequest::Put(
                    id,
                    start,
                    parcel::piece_of(tensors, start, bytes).expect("some is left"),
                ),
                _ => DepotRequest::Get(id, start, bytes),
            };
            match transfer.link {
                Some(link) => self.depots.ask(now, link, request, &mut self.outputs),
                None => self.forwarded.push(request),
            }
            if start == transfer.arrived {
                transfer.heard_at = now;
            }
            transfer.began.get_or_insert(now);
            transfer.asked += bytes;
            self.window.note_sent(bytes);
            if transfer.asked == transfer.bytes {
                self.unasked.remove(&key);
            }
        }
    }

    fn next_to_send(&self) -> Option<Key> {
        let has_room =
            |key: &&Key| self.transfers[*key].asked - self.transfers[*key].arrived < BUSY_LINK_BYTES;
        self.unasked.iter().find(has_room).or(self.unasked.first()).copied()
    }

    /// What it has to ask of the leader. The answers do not matter.
    pub fn take_requests(&mut self) -> Vec<Request> {
        let collected = self.collected.chunks(MOST_COLLECTED).map(|ids| Request::Collected(ids.into()));
        let requests = self.forwarded.drain(..).map(Request::Forward).chain(collected).collect();
        self.collected.clear();
        requests
    }

    fn stop(&mut self, key: Key) {
        if !self.under_way.remove(&key) {
            return;
        }
        self.unasked.remove(&key);
        let transfer = self.transfers.get_mut(&key).expect("it was under way");
        self.window.note_given_up(transfer.asked - transfer.arrived);
        transfer.asked = transfer.arrived;
        transfer.link.take().into_iter().for_each(|link| self.depots.release(link));
        // The leader discards feeds itself, once their step has ended.
        self.collected.extend((!transfer.is_of_feeds()).then_some(key.1));
    }
}

impl Transfer {
    fn is_of_feeds(&self) -> bool {
        matches!(self.cargo, Cargo::Feeds(_) | Cargo::LostFeeds)
    }
}
