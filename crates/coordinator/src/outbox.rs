//! Holds effects back until what they say is true.
//!
//! The coordinator changes its own copy of the ledger as soon as it decides, and so runs ahead of the log.
//! That is safe because whatever it says waits here until every change made before it is durable.

use std::collections::VecDeque;
use std::time::Duration;

use stepwise_ledger::change::Change;
use stepwise_ledger::{Applied, LogPosition, Record};
use stepwise_protocol::client::{CallId, Error, Reply};

use crate::io::{ConnectionId, Effect};

/// With this many records on their way, further changes gather into one.
const RECORDS_IN_FLIGHT: u64 = 2;
/// How often an idle leader checks that it still leads.
const CONFIRM_EVERY: Duration = Duration::from_secs(1);

/// Where an answer goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Caller {
    pub connection: ConnectionId,
    pub call: CallId,
}

#[derive(Debug)]
pub(super) struct Outbox {
    author: u64,
    /// Changes that are in no record yet.
    gathering: Vec<Change>,
    proposed: LogPosition,
    durable: u64,
    ready: Vec<Effect>,
    /// Each with the position of the record that it waits for.
    after_log: VecDeque<(u64, Effect)>,
    /// Waiting for the confirmation that is outstanding, and for the next.
    confirming: Vec<(u64, Effect)>,
    unconfirmed: Vec<(u64, Effect)>,
    confirmed: VecDeque<(u64, Effect)>,
    asked_at: Duration,
    asking: bool,
}

impl Outbox {
    pub fn new(log_position: LogPosition, author: u64) -> Self {
        Self {
            author,
            gathering: Vec::new(),
            proposed: log_position,
            durable: log_position.position,
            ready: Vec::new(),
            after_log: VecDeque::new(),
            confirming: Vec::new(),
            unconfirmed: Vec::new(),
            confirmed: VecDeque::new(),
            asked_at: Duration::ZERO,
            asking: false,
        }
    }

    pub fn add(&mut self, change: Change) {
        self.gathering.push(change);
    }

    /// The position of the record that holds the latest change.
    pub fn position(&self) -> u64 {
        self.proposed.position + u64::from(!self.gathering.is_empty())
    }

    pub fn is_durable(&self, position: u64) -> bool {
        position <= self.durable
    }

    /// How long a quorum has been asked in vain whether this master leads.
    pub fn doubt(&self, now: Duration) -> Duration {
        if self.asking { now - self.asked_at } else { Duration::ZERO }
    }

    /// For an effect that rests on nothing, or only on what is known to be durable.
    pub fn at_once(&mut self, effect: Effect) {
        self.ready.push(effect);
    }

    pub fn after_log(&mut self, effect: Effect) {
        if self.is_durable(self.position()) {
            self.ready.push(effect);
        } else {
            self.after_log.push_back((self.position(), effect));
        }
    }

    /// Answers once a quorum has also confirmed this leader, so that a deposed one says nothing stale.
    pub fn reply(&mut self, caller: Caller, reply: Result<Reply, Error>) {
        self.reply_as_of(self.position(), caller, reply);
    }

    /// The same, for an answer that tells of no change after the record at this [position](Self::position).
    pub fn reply_as_of(&mut self, position: u64, caller: Caller, reply: Result<Reply, Error>) {
        self.unconfirmed.push((position, Effect::Reply(caller.connection, caller.call, reply)));
    }

    pub fn refuse(&mut self, caller: Caller, error: Error) {
        self.reply(caller, Err(error));
    }

    /// Answers a request that has just made a change, whose record will be confirmation enough.
    pub fn reply_after_log(&mut self, caller: Caller, reply: Result<Reply, Error>) {
        self.after_log(Effect::Reply(caller.connection, caller.call, reply));
    }

    pub fn applied(&mut self, Applied { record, accepted }: Applied) {
        match (record.author == self.author, accepted) {
            (true, true) => self.durable = record.position,
            (false, false) => {}
            _ => self.ready.push(Effect::Resign),
        }
        self.release();
    }

    pub fn confirmed(&mut self) {
        self.asking = false;
        self.confirmed.extend(self.confirming.drain(..));
        self.release();
    }

    /// Proposes the changes gathered so far.
    pub fn cut_record(&mut self) {
        if !self.gathering.is_empty() {
            let changes = std::mem::take(&mut self.gathering);
            let record = Record { follows: self.proposed, author: self.author, changes };
            self.proposed = record.log_position();
            self.ready.push(Effect::Propose(record));
        }
    }

    pub fn take(&mut self, now: Duration) -> Vec<Effect> {
        if self.proposed.position - self.durable < RECORDS_IN_FLIGHT {
            self.cut_record();
        }
        if !self.asking && (!self.unconfirmed.is_empty() || now - self.asked_at >= CONFIRM_EVERY) {
            (self.asking, self.asked_at) = (true, now);
            self.confirming = std::mem::take(&mut self.unconfirmed);
            self.ready.push(Effect::Confirm);
        }
        std::mem::take(&mut self.ready)
    }

    fn release(&mut self) {
        for queue in [&mut self.after_log, &mut self.confirmed] {
            while let Some((_, effect)) = queue.pop_front_if(|(position, _)| *position <= self.durable) {
                self.ready.push(effect);
            }
        }
    }
}
