//! Completes the answers whose tensors are in parcels.

use std::time::Duration;

use stepwise_protocol::client::{CallId, Error, Reply, Request};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::deadline::{Cause, Scope};
use stepwise_protocol::parcel::{self, DepotAnswer, Parcel};

use super::courier::Collection;
use super::{LinkId, Outcome, Session};

impl Session {
    /// Takes in a depot's answer.
    pub fn depot_answered(&mut self, now: Duration, from: LinkId, answer: DepotAnswer) {
        self.take_piece(now, Some(from), answer);
    }

    pub(super) fn take_piece(&mut self, now: Duration, from: Option<LinkId>, answer: DepotAnswer) {
        if let Some(call) = self.courier.received(now, from, answer, &mut self.account)
            && let Some(reply) = self.incomplete.remove(&call)
        {
            self.answer(now, call, Ok(reply));
        }
        self.courier.send(now);
    }

    pub(super) fn hear_of_parcel(&mut self, now: Duration, call: CallId, parcel: Parcel) {
        match self.calls.absent_feeds(call) {
            Some(feeds) => self.courier.begin(now, call, parcel, feeds, &mut self.account),
            None => self.courier.decline(&parcel),
        }
        self.courier.send(now);
    }

    /// Gives a call the leader's answer, once any parcels that this names have been collected.
    ///
    /// Rule: only the parcels that the answer names make it up. Others may be of attempts that were undone.
    pub(super) fn answer(&mut self, now: Duration, call: CallId, outcome: Outcome) {
        let collection = match &outcome {
            Ok(Reply::CommittedWithParcel(.., id)) => self.courier.collection(call, [*id].into_iter()),
            Ok(Reply::RowParcels(_, parts)) => self.courier.collection(call, parts.iter().map(|it| it.1)),
            _ => Collection::Whole(Vec::new()),
        };
        let outcome = match (outcome, collection) {
            (Ok(reply), Collection::UnderWay) => return drop(self.incomplete.insert(call, reply)),
            (Ok(Reply::CommittedWithParcel(step, items, _)), Collection::Whole(contents)) => {
                Ok(Reply::Committed(step, parcel::join(items, contents)))
            }
            (Ok(Reply::CommittedWithParcel(step, ..)), _) => Err(Error::ResultExpired(step)),
            (Ok(Reply::RowParcels(layout, parts)), Collection::Whole(contents)) => {
                let Some(Request::Read(.., rows) | Request::Peek(.., rows)) = self.calls.request(call) else {
                    return;
                };
                let parts = Vec::from_iter(parts.into_iter().map(|(first_row, _)| first_row).zip(contents));
                rows.assemble(&layout, &parts)
                    .map(Reply::Rows)
                    .map_err(|it| Error::Overloaded(it.to_string()))
            }
            (Ok(Reply::RowParcels(..)), _) => {
                Probe::RowsReadAgain.hit();
                self.courier.end(call);
                return self.calls.repeat(call);
            }
            (Err(error), _) if error == Error::snapshot_gone() => self.start_read_again(now, call, error),
            (outcome, _) => outcome,
        };
        self.courier.end(call);
        self.calls.answer(call, outcome);
    }

    /// What a reader is told when the leader has let its snapshot go. That is a setback, so it cannot happen for ever.
    fn start_read_again(&mut self, now: Duration, call: CallId, refusal: Error) -> Outcome {
        match self.calls.request(call) {
            Some(&Request::Read(snapshot, ..)) => {
                if self.calls.lose_snapshot(snapshot, now) {
                    self.account.charge(Scope::From(call), Cause::LongAttempt, now..now);
                }
                Err(Error::NotLeader(None))
            }
            Some(Request::Peek(..)) => Ok(Reply::Done),
            _ => Err(refusal),
        }
    }

    /// Follows the loss of the link to the leader. Reads are sent again like any unanswered call.
    pub(super) fn lose_parcels(&mut self) {
        self.courier.clear();
        for (call, reply) in std::mem::take(&mut self.incomplete) {
            if let Reply::CommittedWithParcel(step, ..) = reply {
                self.calls.answer(call, Err(Error::ResultExpired(step)));
            }
        }
    }
}
