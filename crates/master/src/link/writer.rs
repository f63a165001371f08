//! Writes what the coordinator sends, and gives up on a peer that takes none of it.

use std::time::Duration;

use serde::Serialize;
use stepwise_transport::{Error, LaneSender};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

/// A peer is dropped if it takes none of what is waiting for this long.
pub(super) const STALL: Duration = Duration::from_secs(30);
/// How often a write that is getting nowhere looks at its peer.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// How long a connection that is being closed may take over its last words.
const FAREWELL: Duration = Duration::from_secs(2);

/// `note_backlog` is told how much waits to be written, and may give up on the peer. `is_taking` says whether the peer has had more of
/// what is in flight. A link that has just become thin can take so long over that, that the socket has no room for a whole [`STALL`].
pub(super) async fn write<T: Serialize + Send + 'static>(
    mut sender: LaneSender<T>,
    mut outbox: mpsc::UnboundedReceiver<T>,
    mut note_backlog: impl FnMut(usize) -> Result<(), Error>,
    mut is_taking: impl FnMut() -> bool,
) -> Result<(), Error> {
    let mut messages = Vec::new();
    // Whether the socket has yet to take something, and since when it has taken nothing.
    let mut waiting_since = None;
    loop {
        let before = sender.written_bytes();
        note_backlog(sender.queued_bytes())?;
        let mut open = true;
        tokio::select! {
            biased;
            flushed = timeout(LOOK_EVERY, sender.flush()), if waiting_since.is_some() => {
                if let Ok(flushed) = flushed {
                    flushed?;
                    waiting_since = None;
                }
            }
            count = outbox.recv_many(&mut messages, usize::MAX) => open = count > 0,
        }
        if !open {
            return timeout(FAREWELL, sender.flush()).await.unwrap_or(Ok(()));
        }
        match &mut waiting_since {
            Some(since) if sender.written_bytes() > before => *since = Instant::now(),
            Some(since) if since.elapsed() >= LOOK_EVERY && is_taking() => *since = Instant::now(),
            Some(since) if since.elapsed() > STALL => return Err(Error::TimedOut),
            _ => {}
        }
        for message in messages.drain(..) {
            note_backlog(sender.queued_bytes())?;
            sender.queue(message)?;
            waiting_since.get_or_insert_with(Instant::now);
        }
    }
}
