//! Why a request cannot go on yet, and how long it will put up with that.

use std::time::Duration;

use stepwise_protocol::client::Error;

use crate::outbox::Caller;
use crate::settings::Settings;

/// A store that is well moves less than this within a brief wait, so a longer one is no work, however many requests succeed.
pub(super) const BULK_BYTES: u64 = 1 << 20;
/// Each shard needs requests of its own, so however small it is, it is as much work for the store as this many bytes.
pub(super) const SHARD_OVERHEAD_BYTES: u64 = 4 << 10;
/// A large request reports nothing until it ends, but its driver fails it after 15 s without a sign of life. So one that has
/// not failed showed life this long ago, once the client has added its own 5 s.
pub(super) const UNREPORTED: Duration = Duration::from_secs(10);

/// A call that is getting nowhere, since when, and why.
pub(super) type Stall = (Caller, Duration, String);

#[derive(Clone, Debug)]
pub(super) enum Wait {
    /// Honest work, such as planning or loading, which may take as long as it takes.
    Busy,
    /// Something has been out of reach since this time.
    Trouble(Duration, String),
    /// The store has been slow since this time, but is answering. That is a stall, and only the call's account of those ends it.
    Slow(Duration, String),
    /// Waiting will not help.
    Hopeless(Error),
}

impl Wait {
    /// Goes through all of `checks`, since each may set work going, and gives the gravest wait among them.
    pub fn gravest(checks: impl IntoIterator<Item = Result<(), Self>>) -> Result<(), Self> {
        let waits = checks.into_iter().filter_map(Result::err);
        let gravest = waits.min_by_key(|wait| match wait {
            Self::Hopeless(_) => (0, Duration::ZERO),
            Self::Trouble(since, _) => (1, *since),
            Self::Slow(since, _) => (2, *since),
            Self::Busy => (3, Duration::ZERO),
        });
        gravest.map_or(Ok(()), Err)
    }
}

/// One request's clock. It runs from the first trouble, so that trouble which comes and goes adds up.
#[derive(Clone, Copy, Debug)]
pub(super) struct Patience {
    arrived: Duration,
    troubled: Option<Duration>,
}

impl Patience {
    pub fn new(now: Duration) -> Self {
        Self { arrived: now, troubled: None }
    }

    pub fn arrived(&self) -> Duration {
        self.arrived
    }

    pub fn waited(&self, now: Duration) -> Duration {
        now - self.arrived
    }

    /// The error to give up with, if it is time to.
    pub fn wait_or_fail(&mut self, wait: Wait, now: Duration, settings: &Settings) -> Option<Error> {
        match wait {
            Wait::Busy | Wait::Slow(..) => None,
            Wait::Hopeless(error) => Some(error),
            Wait::Trouble(since, why) => {
                let troubled = *self.troubled.get_or_insert(since.max(self.arrived));
                (now - troubled >= settings.patience).then_some(Error::Unavailable(why))
            }
        }
    }
}
