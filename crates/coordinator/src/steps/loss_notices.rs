//! Bounds the work of telling the calls that a rollback ends which steps it undid.
//!
//! Each `StepsLost` lists every key that was lost, and thousands of calls may be waiting. A leader that copied a long list for
//! each of them at once would be deposed before it had finished, and the next would begin the same rollback. So after a
//! point the calls get `Unavailable`, and hear of the loss when they are made again, at their user's pace.

use stepwise_protocol::client::{Error, Loss, SessionId};

/// One rollback lists no more losses once it has listed this many bytes of them. That takes some tens of milliseconds.
const MOST_LISTED_BYTES: usize = 64 << 20;
/// What a listed key costs beside its text.
const KEY_OVERHEAD_BYTES: usize = 64;

/// What one rollback has told its callers so far.
#[derive(Default)]
pub struct LossNotices {
    listed_bytes: usize,
    /// The last session's error, and its size.
    last: Option<(SessionId, Error, usize)>,
}

impl LossNotices {
    /// The error for one more of a session's calls, or `None` if `check` finds that the session has no loss to hear of.
    pub fn next(&mut self, session: SessionId, check: impl FnOnce() -> Result<(), Error>) -> Option<Error> {
        if self.listed_bytes >= MOST_LISTED_BYTES {
            return Some(Error::Unavailable(
                "the workspace has rolled back; the next call says how far".into(),
            ));
        }
        if self.last.as_ref().is_none_or(|(last, ..)| *last != session) {
            let error = check().err()?;
            let bytes =
                if let Error::StepsLost(losses) = &error { losses.iter().map(bytes_of).sum() } else { 0 };
            self.last = Some((session, error, bytes));
        }
        let (_, error, bytes) = self.last.as_ref()?;
        self.listed_bytes += bytes;
        Some(error.clone())
    }
}

fn bytes_of(loss: &Loss) -> usize {
    let keys = loss.steps.iter().map(|(_, key)| key).chain(&loss.keys_to_redo);
    keys.map(|key| key.len() + KEY_OVERHEAD_BYTES).sum()
}
