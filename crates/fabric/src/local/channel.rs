//! Messages between an agent and one task, with tensors lent by address.
#![allow(unsafe_code)]

use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Memory, Pool, Shape, Tensor};

use super::pool::LEAST_SHARED_BYTES;
use super::{RegionPool, Segment};
use crate::{Payload, load, malformed, unload};

type LoanId = u64;

/// The loans that this end has finished with. They go back with the next write, and never cause a wake-up.
type Returns = Mutex<Vec<LoanId>>;

#[derive(Serialize, Deserialize)]
enum Entry<M> {
    Message(M, LoanId, Vec<Handle>),
    Returned(Vec<LoanId>),
}

#[derive(Serialize, Deserialize)]
enum Handle {
    Copied(Tensor),
    Lent(DType, Shape, usize),
}

/// One end of a conversation over a pair of pipes. Whoever holds it does the reading and writing.
///
/// Dropping it takes back all that it lent, so the other end must be dead by then.
pub struct Channel {
    pool: RegionPool,
    lent: FxHashMap<LoanId, Vec<Tensor>>,
    last_loan: LoanId,
    returns: Arc<Returns>,
    outgoing: Vec<u8>,
    /// How much of `outgoing` the pipe has taken.
    written: usize,
    incoming: Vec<u8>,
    unread: Range<usize>,
}

/// The first size of the buffer that a pipe between an agent and a task is read into. It grows for larger messages.
const READ_BYTES: usize = 16 << 10;

impl Channel {
    /// An end for the process that owns `pool`.
    pub fn new(pool: RegionPool) -> Self {
        let (lent, returns) = Default::default();
        Self {
            pool,
            lent,
            last_loan: 0,
            returns,
            outgoing: vec![],
            written: 0,
            incoming: vec![0; READ_BYTES],
            unread: 0..0,
        }
    }

    /// Adds a message to the next flush.
    pub fn queue(&mut self, mut message: impl Payload) {
        let mut lent = Vec::new();
        let handle = |tensor: Tensor| match self.shared(&tensor) {
            None => Handle::Copied(tensor),
            Some((offset, copy)) => {
                let handle = Handle::Lent(tensor.dtype(), Shape::from_slice(tensor.shape()), offset);
                lent.push(copy.unwrap_or(tensor));
                handle
            }
        };
        let handles = unload(&mut message).into_iter().map(handle).collect();
        if !lent.is_empty() {
            self.last_loan += 1;
            self.lent.insert(self.last_loan, lent);
        }
        append_sized(&mut self.outgoing, &Entry::Message(message, self.last_loan, handles));
    }

    /// Where a tensor worth lending lies in the segment, and the copy that had to be made to put it there.
    fn shared(&self, tensor: &Tensor) -> Option<(usize, Option<Tensor>)> {
        let (bytes, segment) = (tensor.bytes(), self.pool.segment());
        if bytes.len() < LEAST_SHARED_BYTES {
            return None;
        }
        if let Some(offset) = segment.offset_of(bytes).filter(|&offset| segment.may_lend(offset)) {
            return Some((offset, None));
        }
        let mut copy = Tensor::over(tensor.dtype(), tensor.shape(), self.pool.allocate(bytes.len())?).ok()?;
        copy.bytes_mut().copy_from_slice(bytes);
        Some((segment.offset_of(copy.bytes())?, Some(copy)))
    }

    /// Writes what is queued and hands back finished loans, as far as `pipe` will take them.
    pub fn flush(&mut self, pipe: &mut impl Write) -> io::Result<()> {
        let returned = std::mem::take(&mut *self.returns.lock().unwrap_or_else(PoisonError::into_inner));
        if !returned.is_empty() {
            append_sized(&mut self.outgoing, &Entry::<()>::Returned(returned));
        }
        let outcome = loop {
            if self.written == self.outgoing.len() {
                break Ok(());
            }
            match pipe.write(&self.outgoing[self.written..]) {
                Ok(bytes) => self.written += bytes,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break Ok(()),
                Err(error) => break Err(error),
            }
        };
        // Moving the rest up after every write would take quadratic time over a long message.
        if 2 * self.written >= self.outgoing.len() {
            self.outgoing.drain(..std::mem::take(&mut self.written));
        }
        if self.outgoing.is_empty() {
            self.outgoing.shrink_to(4 * READ_BYTES);
        }
        outcome
    }

    /// Reads from `pipe` once. True if there may be more to read.
    pub fn fill(&mut self, pipe: &mut impl Read) -> io::Result<bool> {
        if self.unread.start > 0 {
            self.incoming.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
        }
        if self.unread.end == self.incoming.len() {
            self.incoming.resize(2 * self.unread.end, 0);
        } else if self.unread.is_empty() && self.incoming.len() > 16 * READ_BYTES {
            self.incoming = vec![0; READ_BYTES];
        }
        match pipe.read(&mut self.incoming[self.unread.end..]) {
            Ok(0) => Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(bytes) => {
                self.unread.end += bytes;
                Ok(self.unread.end == self.incoming.len() || bytes >= 4096)
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(true),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// The next message among those read so far.
    pub fn receive<M: Payload>(&mut self) -> io::Result<Option<M>> {
        while let Some((length, rest)) = self.incoming[self.unread.clone()].split_first_chunk()
            && let Some(encoded) = rest.get(..usize::from_le_bytes(*length))
        {
            self.unread.start += length.len() + encoded.len();
            match postcard::from_bytes(encoded).map_err(malformed)? {
                Entry::Returned(loans) => loans.iter().for_each(|loan| drop(self.lent.remove(loan))),
                Entry::Message(message, loan, handles) => {
                    return Ok(Some(load(message, self.borrow(loan, handles)?)));
                }
            }
        }
        Ok(None)
    }

    fn borrow(&self, id: LoanId, handles: Vec<Handle>) -> io::Result<Vec<Tensor>> {
        let (segment, mut loan) = (self.pool.segment(), None);
        let tensor = |handle| match handle {
            Handle::Copied(tensor) => Ok(tensor),
            Handle::Lent(dtype, shape, offset) => {
                let bytes = Tensor::bytes_for(dtype, &shape).map_err(malformed)?;
                if !segment.contains(offset, bytes) {
                    return Err(malformed("a tensor lies outside the shared memory"));
                }
                let new = || Arc::new(Loan { id, segment: segment.clone(), returns: self.returns.clone() });
                let borrowed =
                    Borrowed { loan: loan.get_or_insert_with(new).clone(), span: offset..offset + bytes };
                Tensor::over(dtype, &shape, Box::new(borrowed)).map_err(malformed)
            }
        };
        handles.into_iter().map(tensor).collect()
    }

    /// Takes back all that was lent to an end that has died.
    pub fn take_back(&mut self) {
        self.lent.clear();
    }

    /// Whether any tensor from the other end is still in use, here or lent onward.
    pub fn is_borrowing(&self) -> bool {
        Arc::strong_count(&self.returns) > 1
    }
}

/// Appends a length and then the encoded value. A tensor of any size may be in it, if the region had no room for that.
fn append_sized(out: &mut Vec<u8>, value: &impl Serialize) {
    const LENGTH_BYTES: usize = size_of::<usize>();
    let start = out.len();
    out.extend([0; LENGTH_BYTES]);
    postcard::to_io(value, &mut *out).expect("writing to memory cannot fail");
    let (length, encoded) = out[start..].split_at_mut(LENGTH_BYTES);
    length.copy_from_slice(&encoded.len().to_le_bytes());
}

struct Loan {
    id: LoanId,
    segment: Arc<Segment>,
    returns: Arc<Returns>,
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.returns.lock().unwrap_or_else(PoisonError::into_inner).push(self.id);
    }
}

struct Borrowed {
    loan: Arc<Loan>,
    span: Range<usize>,
}

impl Memory for Borrowed {
    fn bytes(&self) -> &[u8] {
        // SAFETY: the span was checked on arrival, and the lender leaves it alone until the loan is returned.
        // If the lender dies, its region is kept for as long as `is_borrowing`.
        unsafe { self.loan.segment.bytes(&self.span) }
    }

    fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Parcel;

    fn pass(from: &mut Channel, to: &mut Channel) -> Option<Parcel> {
        let mut pipe = Vec::new();
        from.flush(&mut pipe).unwrap();
        to.fill(&mut &pipe[..]).unwrap();
        to.receive().unwrap()
    }

    #[test]
    fn a_lent_tensor_is_kept_until_it_is_returned() {
        let segment = Segment::create(2).unwrap();
        let mut task = Channel::new(RegionPool::new(Segment::open(segment.layout(), 1).unwrap()));
        let mut agent = Channel::new(RegionPool::new(segment));
        let sent = Parcel::of_lengths(1, &[0, 3, 100_000]);
        task.queue(sent.clone());
        let received = pass(&mut task, &mut agent).unwrap();

        // This would take the same block, if the loan did not hold it.
        task.queue(Parcel(2, vec![Tensor::zeros(DType::I32, &[100_000]).unwrap()]));
        pass(&mut task, &mut agent).unwrap();
        assert_eq!(received, sent);
        assert!(agent.is_borrowing());

        drop(received);
        assert_eq!(pass(&mut agent, &mut task), None);
        assert!(task.lent.is_empty() && !agent.is_borrowing());
    }

    #[test]
    fn what_a_task_passed_on_outlives_its_death() {
        let segment = Segment::create(2).unwrap();
        let mut task = Channel::new(RegionPool::new(Segment::open(segment.layout(), 1).unwrap()));
        let mut agent = Channel::new(RegionPool::new(segment));
        let sent = Parcel::of_lengths(1, &[100_000]);
        agent.queue(sent.clone());
        let borrowed = pass(&mut agent, &mut task).unwrap();
        task.queue(borrowed);
        let passed_on = pass(&mut task, &mut agent).unwrap();
        agent.take_back();
        // This takes the block that the task had borrowed.
        agent.queue(Parcel(2, vec![Tensor::zeros(DType::I32, &[100_000]).unwrap()]));
        assert!(passed_on == sent);
    }
}
