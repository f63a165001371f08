//! Bounds the memory of the requests, other than steps, that wait in a workspace. They can wait for ever, behind a step
//! that never ends.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use stepwise_protocol::Rows;
use stepwise_protocol::client::{Error, Request};
use stepwise_protocol::keeps::Keep;

/// The most memory that a workspace's waiting requests, other than steps, may take together.
const MOST_BYTES: usize = 8 << 20;
/// The memory that a waiting request counts for, beside the names in it.
const REQUEST_BYTES: usize = 512;
/// The memory that each name in a waiting request counts for, beside its text.
const NAME_BYTES: usize = 32;

/// The bytes that a workspace's waiting requests take.
#[derive(Debug, Default)]
pub struct BarrierRoom(Arc<AtomicUsize>);

/// One request's part of that, which is given back when this is dropped.
#[derive(Debug)]
pub struct BarrierPermit {
    taken: Arc<AtomicUsize>,
    bytes: usize,
}

impl BarrierRoom {
    pub fn admit(&self, request: &Request) -> Result<BarrierPermit, Error> {
        let size = |name: &String| NAME_BYTES + name.len();
        let sizes = |shards: &[(String, u32)]| shards.iter().map(|(name, _)| size(name)).sum::<usize>();
        let bytes = REQUEST_BYTES
            + match request {
                Request::Restore(name)
                | Request::DropVariable(name)
                | Request::ReleaseCheckpoint(name)
                | Request::CheckCheckpoint(name)
                | Request::SaveKept { keep: Keep::Name(name), .. } => size(name),
                Request::NameCheckpoint { checkpoint, name, .. } => size(checkpoint) + size(name),
                Request::RestoreOnto(name, shards) => size(name) + sizes(shards),
                Request::Replace(id, pairs) => {
                    size(id) + pairs.iter().map(|(a, b)| size(a) + size(b)).sum::<usize>()
                }
                Request::Reshard(shards) => sizes(shards),
                Request::Share(users) => users.iter().map(size).sum(),
                Request::PinRows(wanted) => wanted.iter().map(|(name, _)| size(name)).sum(),
                Request::Peek(name, layout, rows) => {
                    let ids = if let Rows::Listed(ids) = rows { ids.bytes().len() } else { 0 };
                    size(name) + size_of_val(&layout.shape[..]) + ids
                }
                _ => 0,
            };
        if bytes > MOST_BYTES {
            return Err(Error::Invalid("the request has too many names, or a name is too long".into()));
        }
        if self.0.load(Relaxed) + bytes > MOST_BYTES {
            return Err(Error::Overloaded("too many of the workspace's requests are waiting".into()));
        }
        self.0.fetch_add(bytes, Relaxed);
        Ok(BarrierPermit { taken: self.0.clone(), bytes })
    }
}

impl Drop for BarrierPermit {
    fn drop(&mut self) {
        self.taken.fetch_sub(self.bytes, Relaxed);
    }
}
