//! Counting tensors' memory against whoever it is for.
//!
//! A thread names an [`Account`] with [`charging`], and each tensor that it then makes is charged to that account
//! until the last reference goes. What an account allows is its own business.

use std::cell::{Cell, RefCell};
use std::sync::{Arc, Mutex, PoisonError};

use crate::Result;
pub use crate::spill::DiskSpace;

/// Smaller tensors are most of all tensors, and too many to count. So a few are drawn at random, and each of those counts for the rest.
pub(crate) const LEAST_COUNTED_BYTES: usize = 4 << 10;
/// What a small tensor counts for if it is drawn. Its chance is its size over this.
const SAMPLE_BYTES: usize = 32 << 10;

/// Scratch space below this size is not counted, since a thread has only one kernel's at a time.
const LEAST_COUNTED_SCRATCH_BYTES: usize = 256 << 10;

/// A running total of bytes.
pub trait Account: Send + Sync {
    /// Says whether a tensor of this size may be made.
    fn admit(&self, bytes: usize) -> Result<()>;
    /// Whether so many bytes are free, for something that can be done without. A no counts as no refusal.
    fn has_room_for(&self, bytes: usize) -> bool {
        self.admit(bytes).is_ok()
    }
    /// Says whether a tensor of this size, which it has admitted, may also go on a disk that has this much space.
    fn admit_to_disk(&self, _bytes: usize, _space: DiskSpace) -> Result<()> {
        Ok(())
    }
    /// Adds to the total.
    fn charge(&self, bytes: usize);
    /// Takes away what was charged.
    fn refund(&self, bytes: usize);
    /// The account for tensors that are spilled to disk, if those are counted.
    fn disk(&self) -> Option<Arc<dyn Account>> {
        None
    }
}

thread_local! {
    static CURRENT: RefCell<Option<Arc<dyn Account>>> = const { RefCell::new(None) };
    static RANDOM: Cell<u64> = const { Cell::new(0) };
}

/// What a tensor of this size counts for, which on average is its size.
#[inline]
fn counted(bytes: usize) -> usize {
    if bytes >= LEAST_COUNTED_BYTES {
        return bytes;
    }
    // This is Knuth's linear congruential generator, whose high bits are the good ones.
    let random = RANDOM.get().wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
    RANDOM.set(random);
    if (random >> 40) as usize % SAMPLE_BYTES < bytes { SAMPLE_BYTES } else { 0 }
}

/// Gives the thread its earlier account back when it is dropped.
#[must_use]
pub struct Charging(Option<Arc<dyn Account>>);

/// Charges this thread's new tensors to `account`, until the result is dropped.
pub fn charging(account: Arc<dyn Account>) -> Charging {
    Charging(CURRENT.replace(Some(account)))
}

impl Drop for Charging {
    fn drop(&mut self) {
        CURRENT.set(self.0.take());
    }
}

/// The account that this thread's new tensors are charged to, for other threads that work for it.
pub fn current() -> Option<Arc<dyn Account>> {
    CURRENT.with_borrow(Clone::clone)
}

/// The thread's account for the disk, if it has one. Fails unless that admits so many bytes.
fn disk_account_for(bytes: usize) -> Result<Option<Arc<dyn Account>>> {
    let account = CURRENT.with_borrow(|account| account.as_ref()?.disk());
    if let Some(account) = &account {
        account.admit(bytes)?;
        crate::spill::disk_space().map_or(Ok(()), |space| account.admit_to_disk(bytes, space))?;
    }
    Ok(account)
}

/// Memory outside any tensor, which is charged to the account of the thread that first asks for some, until this is dropped.
#[derive(Default)]
pub struct Reservation {
    account: Option<Arc<dyn Account>>,
    bytes: usize,
}

impl Reservation {
    /// Reserves so many bytes, if the thread's account admits them.
    pub fn of(bytes: usize) -> Result<Self> {
        let mut reservation = Self::default();
        reservation.add(bytes).map(|()| reservation)
    }

    /// Reserves so many bytes of the thread's account's share of the disk.
    pub fn on_disk(bytes: usize) -> Result<Self> {
        let account = disk_account_for(bytes)?;
        account.iter().for_each(|account| account.charge(bytes));
        Ok(Self { account, bytes })
    }

    /// Reserves a kernel's scratch space.
    ///
    /// Rule: memory whose size a user chooses is a tensor, or else is reserved before it is allocated.
    #[inline]
    pub fn for_scratch(bytes: usize) -> Result<Self> {
        if bytes < LEAST_COUNTED_SCRATCH_BYTES { Ok(Self::default()) } else { Self::of(bytes) }
    }

    /// Makes it cover `bytes` in all. It takes an eighth more, so that one which grows little by little seldom has to ask.
    #[inline]
    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        if bytes <= self.bytes {
            return Ok(());
        }
        self.add(bytes.saturating_add(bytes / 8) - self.bytes)
    }

    /// What it covers.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Gives back all but `bytes`.
    pub fn shrink_to(&mut self, bytes: usize) {
        let spare = self.bytes.saturating_sub(bytes);
        self.account.iter().for_each(|account| account.refund(spare));
        self.bytes -= spare;
    }

    fn add(&mut self, more: usize) -> Result<()> {
        if more == 0 {
            return Ok(());
        }
        if self.bytes == 0 {
            self.account = current();
        }
        if let Some(account) = &self.account {
            account.admit(more)?;
            account.charge(more);
        }
        self.bytes += more;
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.account.iter().for_each(|account| account.refund(self.bytes));
    }
}

/// What one buffer owes, and to which account.
#[derive(Default)]
pub(crate) struct Charge(Mutex<Option<(Arc<dyn Account>, usize)>>);

impl Charge {
    /// For a buffer that this thread is about to make.
    #[inline]
    pub(crate) fn for_new(bytes: usize) -> Result<Self> {
        let bytes = counted(bytes);
        if bytes == 0 {
            return Ok(Self::default());
        }
        Self::to(current(), bytes)
    }

    /// The same, for a buffer on disk.
    pub(crate) fn for_spilled(bytes: usize) -> Result<Self> {
        Self::to(disk_account_for(bytes)?, bytes)
    }

    #[inline]
    fn to(account: Option<Arc<dyn Account>>, bytes: usize) -> Result<Self> {
        let Some(account) = account else { return Ok(Self::default()) };
        account.admit(bytes)?;
        account.charge(bytes);
        Ok(Self(Mutex::new(Some((account, bytes)))))
    }

    pub(crate) fn transfer(&self, account: &Arc<dyn Account>, bytes: usize) {
        let debt = Some(counted(bytes)).filter(|&bytes| bytes > 0).map(|bytes| (account.clone(), bytes));
        debt.iter().for_each(|(account, bytes)| account.charge(*bytes));
        let earlier = std::mem::replace(&mut *self.0.lock().unwrap_or_else(PoisonError::into_inner), debt);
        if let Some((account, bytes)) = earlier {
            account.refund(bytes);
        }
    }
}

impl Drop for Charge {
    #[inline]
    fn drop(&mut self) {
        if let Some((account, bytes)) = self.0.get_mut().unwrap_or_else(PoisonError::into_inner) {
            account.refund(*bytes);
        }
    }
}
