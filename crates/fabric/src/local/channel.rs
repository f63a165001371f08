//! Messages between an agent and one task, with tensors lent by address.
//!
//! The stream is a series of entries. Each starts with three words: its length, a loan, and a number of tensors. Each tensor is then a
//! word for its type and rank, its shape, and its offset in the segment or else its bytes. The rest is the message. An entry with no loan
//! and [`RETURNS`] for that number only lists loans that are handed back.
#![allow(unsafe_code)]

use std::io;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use stepwise_tensor::{DType, Memory, Pool, Shape, Tensor, prefetch_near};

use super::pool::LEAST_SHARED_BYTES;
use super::ring::Rings;
use super::{RegionPool, Segment};
use crate::{Payload, load, malformed, unload};

/// The size of every number in the stream between an agent and a task.
const WORD_BYTES: usize = size_of::<usize>();
/// Stands for the number of tensors in an entry that hands loans back.
const RETURNS: usize = usize::MAX;
/// Stands for the offset of a tensor whose bytes follow.
const COPIED: usize = usize::MAX;
/// A buffer between an agent and a task is cut back to this size when it is empty.
const MOST_IDLE_BYTES: usize = 64 << 10;
/// Loans that are handed back with no message are worth a wake-up once they come to this many bytes.
const LEAST_URGENT_RETURN_BYTES: usize = 1 << 20;

/// The loans that this end has finished with. They go back with the next flush.
#[derive(Default)]
struct Returns {
    loans: Vec<usize>,
    bytes: usize,
}

/// What every borrowed tensor of a channel refers to.
struct Borrower {
    segment: Arc<Segment>,
    returns: Mutex<Returns>,
}

impl Borrower {
    fn returns(&self) -> MutexGuard<'_, Returns> {
        self.returns.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One end of a conversation. It never waits and wakes nobody: that is for [`super::AgentSignals`] and [`super::TaskSignals`].
///
/// Dropping it takes back all that it lent, so the other end must be dead by then.
pub struct Channel {
    pool: RegionPool,
    rings: Rings,
    /// A loan is known by its place here.
    lent: Vec<Vec<Tensor>>,
    free_loans: Vec<usize>,
    borrower: Arc<Borrower>,
    outgoing: Vec<u8>,
    /// How much of `outgoing` the ring has taken.
    written: usize,
    is_blocked: bool,
    incoming: Vec<u8>,
    /// How much of `incoming` has been received.
    received: usize,
}

impl Channel {
    /// An agent's end, for the task that is about to start in this empty region.
    pub fn to_task(pool: RegionPool, region: usize) -> io::Result<Self> {
        Ok(Self::new(Rings::to_task(&pool, region)?, pool))
    }

    /// A task's end, given the [`Self::address`] of its agent's.
    pub fn to_agent(pool: RegionPool, address: usize) -> Self {
        Self::new(Rings::to_agent(pool.segment().clone(), address), pool)
    }

    fn new(rings: Rings, pool: RegionPool) -> Self {
        let (lent, free_loans, returns, outgoing, incoming) = Default::default();
        let borrower = Arc::new(Borrower { segment: pool.segment().clone(), returns });
        Self {
            pool,
            rings,
            lent,
            free_loans,
            borrower,
            outgoing,
            written: 0,
            is_blocked: false,
            incoming,
            received: 0,
        }
    }

    /// Starts to fetch the memory that any message needs, for a process that has just woken.
    pub fn prefetch(&self) {
        prefetch_near(self.incoming.as_ptr());
        prefetch_near(self.lent.as_ptr());
        prefetch_near(self.free_loans.as_ptr());
        prefetch_near(Arc::as_ptr(&self.borrower));
        self.pool.prefetch();
    }

    /// Where this end is in the segment.
    pub fn address(&self) -> usize {
        self.rings.offset()
    }

    /// Adds a message to the next flush.
    pub fn queue(&mut self, mut message: impl Payload) {
        let mut tensors = unload(&mut message);
        let (start, loan) = (self.outgoing.len(), self.free_loans.last().copied().unwrap_or(self.lent.len()));
        put(&mut self.outgoing, &[0, loan, tensors.len()]);
        tensors.retain_mut(|tensor| {
            put(&mut self.outgoing, &[tensor.shape().len() << u8::BITS | tensor.dtype() as usize]);
            put(&mut self.outgoing, tensor.shape());
            let offset = share(&self.pool, tensor);
            put(&mut self.outgoing, &[offset.unwrap_or(COPIED)]);
            if offset.is_none() {
                // It may be of any size, if the region had no room for it.
                self.outgoing.extend_from_slice(tensor.bytes());
            }
            offset.is_some()
        });
        if !tensors.is_empty() {
            match self.free_loans.pop() {
                Some(_) => self.lent[loan] = tensors,
                None => self.lent.push(tensors),
            }
        }
        postcard::serialize_with_flavor(&message, Appender(&mut self.outgoing))
            .expect("messages can be encoded");
        let length = self.outgoing.len() - start - WORD_BYTES;
        self.outgoing[start..][..WORD_BYTES].copy_from_slice(&length.to_ne_bytes());
    }

    /// Writes what is queued and hands back finished loans, as far as there is room. True if the other end should be woken for that.
    #[must_use]
    pub fn flush(&mut self) -> bool {
        let mut returns = self.borrower.returns();
        let is_news = !self.outgoing.is_empty() || returns.bytes >= LEAST_URGENT_RETURN_BYTES;
        if !returns.loans.is_empty() {
            put(&mut self.outgoing, &[(2 + returns.loans.len()) * WORD_BYTES, 0, RETURNS]);
            put(&mut self.outgoing, &returns.loans);
            returns.loans.clear();
            returns.bytes = 0;
        }
        drop(returns);
        if self.outgoing.is_empty() {
            return false;
        }
        let taken = self.rings.write(&self.outgoing[self.written..]);
        self.written += taken;
        drop_front(&mut self.outgoing, &mut self.written);
        self.is_blocked = !self.outgoing.is_empty();
        taken > 0 && is_news || self.is_blocked
    }

    /// Whether so much is to be handed back that the other end may be waiting for it.
    pub fn has_large_returns(&self) -> bool {
        self.borrower.returns().bytes >= LEAST_URGENT_RETURN_BYTES
    }

    /// Whether the last flush left something for which there was no room.
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// Whether [`Self::fill`] or [`Self::flush`] would move any message.
    pub fn can_progress(&self) -> bool {
        self.rings.unread_bytes() > 0 || self.is_blocked() && self.rings.has_room()
    }

    /// Whether the other end has yet to read something that has been flushed.
    pub fn has_untaken(&self) -> bool {
        self.rings.untaken_bytes() > 0
    }

    /// Takes in all that has come. True if the other end has more to write, and must be woken for the room that this has made.
    #[must_use]
    pub fn fill(&mut self) -> bool {
        self.rings.read(&mut self.incoming)
    }

    /// The next message among those taken in so far.
    pub fn receive<M: Payload>(&mut self) -> io::Result<Option<M>> {
        while let Some((length, rest)) = self.incoming[self.received..].split_first_chunk()
            && let Some(mut entry) = rest.get(..usize::from_ne_bytes(*length))
        {
            self.received += WORD_BYTES + entry.len();
            let (loan, count) = (take(&mut entry)?, take(&mut entry)?);
            if count != RETURNS {
                let tensors = self.borrow(loan, count, &mut entry)?;
                return Ok(Some(load(postcard::from_bytes(entry).map_err(malformed)?, tensors)));
            }
            while !entry.is_empty() {
                let loan = take(&mut entry)?;
                let lent = self.lent.get_mut(loan).map(std::mem::take).filter(|lent| !lent.is_empty());
                lent.ok_or_else(|| malformed("what was handed back had not been lent"))?;
                self.free_loans.push(loan);
            }
        }
        drop_front(&mut self.incoming, &mut self.received);
        Ok(None)
    }

    fn borrow(&self, id: usize, count: usize, entry: &mut &[u8]) -> io::Result<Vec<Tensor>> {
        let (mut tensors, mut loan) = (Vec::with_capacity(count.min(entry.len())), None);
        for _ in 0..count {
            let form = take(entry)?;
            let dtype = DType::ALL.into_iter().find(|&dtype| dtype as u8 == form as u8);
            let (dtype, mut shape) = (dtype.ok_or_else(|| malformed("a tensor has no type"))?, Shape::new());
            for _ in 0..form >> u8::BITS {
                shape.push(take(entry)?);
            }
            let (offset, bytes) = (take(entry)?, Tensor::bytes_for(dtype, &shape).map_err(malformed)?);
            let tensor = if offset == COPIED {
                Tensor::from_bytes(dtype, &shape, entry.split_off(..bytes).ok_or_else(cut_short)?)
            } else if self.borrower.segment.contains(offset, bytes) {
                let new = || Arc::new(Loan { id, bytes: 0.into(), borrower: self.borrower.clone() });
                let loan = loan.get_or_insert_with(new).clone();
                loan.bytes.store(loan.bytes.load(Relaxed) + bytes, Relaxed);
                Tensor::over(dtype, &shape, Box::new(Borrowed { loan, span: offset..offset + bytes }))
            } else {
                return Err(malformed("a tensor lies outside the shared memory"));
            };
            tensors.push(tensor.map_err(malformed)?);
        }
        Ok(tensors)
    }

    /// Takes back all that was lent to an end that has died.
    pub fn take_back(&mut self) {
        self.lent.clear();
        self.free_loans.clear();
    }

    /// Whether any tensor from the other end is still in use, here or lent onward.
    pub fn is_borrowing(&self) -> bool {
        Arc::strong_count(&self.borrower) > 1
    }
}

/// Where a tensor worth lending lies in the segment. It is replaced by a copy if it must be, to put it there.
fn share(pool: &RegionPool, tensor: &mut Tensor) -> Option<usize> {
    let (bytes, segment) = (tensor.bytes(), pool.segment());
    if bytes.len() < LEAST_SHARED_BYTES {
        return None;
    }
    if let Some(offset) = segment.offset_of(bytes).filter(|&offset| segment.may_lend(offset)) {
        return Some(offset);
    }
    let mut copy = Tensor::over(tensor.dtype(), tensor.shape(), pool.allocate(bytes.len())?).ok()?;
    copy.bytes_mut().copy_from_slice(bytes);
    *tensor = copy;
    segment.offset_of(tensor.bytes())
}

#[inline]
fn put(out: &mut Vec<u8>, words: &[usize]) {
    words.iter().for_each(|word| out.extend_from_slice(&word.to_ne_bytes()));
}

#[inline]
fn take(entry: &mut &[u8]) -> io::Result<usize> {
    let (word, rest) = entry.split_first_chunk().ok_or_else(cut_short)?;
    *entry = rest;
    Ok(usize::from_ne_bytes(*word))
}

#[cold]
fn cut_short() -> io::Error {
    malformed("a message is cut short")
}

/// Drops what is `done` of a buffer once that is half of it. Moving the rest up every time would take quadratic time over a long message.
fn drop_front(buffer: &mut Vec<u8>, done: &mut usize) {
    if *done == buffer.len() {
        buffer.clear();
        buffer.shrink_to(MOST_IDLE_BYTES);
        *done = 0;
    } else if 2 * *done >= buffer.len() {
        buffer.drain(..std::mem::take(done));
    }
}

/// Has postcard write at the end of a buffer.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Most numbers are one byte, which is not worth a call.
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// The lent tensors of one message.
struct Loan {
    id: usize,
    bytes: AtomicUsize,
    borrower: Arc<Borrower>,
}

impl Drop for Loan {
    fn drop(&mut self) {
        let mut returns = self.borrower.returns();
        returns.loans.push(self.id);
        returns.bytes += *self.bytes.get_mut();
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
        unsafe { self.loan.borrower.segment.bytes(&self.span) }
    }

    fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        None
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Parcel;

    fn agent_and_task() -> (Channel, Channel) {
        let segment = Segment::create(2).unwrap();
        let of_task = RegionPool::new(segment.for_region(1));
        let agent = Channel::to_task(RegionPool::new(segment), 1).unwrap();
        let task = Channel::to_agent(of_task, agent.address());
        (agent, task)
    }

    fn pass(from: &mut Channel, to: &mut Channel) -> Option<Parcel> {
        let _ = (from.flush(), to.fill());
        to.receive().unwrap()
    }

    #[test]
    fn a_lent_tensor_is_kept_until_it_is_returned() {
        let (mut agent, mut task) = agent_and_task();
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
        assert!(task.lent.iter().all(Vec::is_empty) && !agent.is_borrowing());
    }

    #[test]
    fn what_a_task_passed_on_outlives_its_death() {
        let (mut agent, mut task) = agent_and_task();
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

    #[test]
    fn half_a_message_from_a_dead_task_is_never_heard_and_its_region_serves_the_next() {
        let (mut agent, mut task) = agent_and_task();
        let long = |label| Parcel::of_lengths(label, &[&[100_000], &[99; 200][..]].concat());
        task.queue(long(1));
        assert!(pass(&mut task, &mut agent).is_none() && task.is_blocked() && !agent.is_borrowing());

        let segment = agent.pool.segment();
        segment.clear(1);
        let mut agent = Channel::to_task(agent.pool.clone(), 1).unwrap();
        let mut task = Channel::to_agent(RegionPool::new(segment.for_region(1)), agent.address());
        task.queue(long(2));
        assert!(Vec::from_iter((0..10).filter_map(|_| pass(&mut task, &mut agent))) == [long(2)]);
    }

    #[test]
    fn only_a_large_return_is_worth_a_wake_up() {
        let (mut agent, mut task) = agent_and_task();
        let is_worth_it = [1000, LEAST_URGENT_RETURN_BYTES].map(|length| {
            agent.queue(Parcel::of_lengths(1, &[length]));
            drop(pass(&mut agent, &mut task));
            task.flush()
        });
        assert_eq!(is_worth_it, [false, true]);
    }

    proptest! {
        /// Each end acts only when the other has said that it must be woken.
        #[test]
        fn messages_longer_than_the_ring_arrive_whole_and_in_order(counts in prop::collection::vec(0..300usize, 1..8)) {
            let (mut agent, mut task) = agent_and_task();
            let sent: Vec<_> = (0..).zip(counts).map(|(label, count)| Parcel::of_lengths(label, &vec![99; count])).collect();
            sent.iter().cloned().for_each(|parcel| agent.queue(parcel));
            let (mut received, mut is_writer_woken) = (Vec::<Parcel>::new(), true);
            while is_writer_woken && agent.flush() {
                is_writer_woken = task.fill();
                received.extend(std::iter::from_fn(|| task.receive().unwrap()));
            }
            prop_assert!(received == sent && !agent.can_progress() && !task.can_progress());
        }
    }
}
