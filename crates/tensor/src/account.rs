//! Counting tensors' memory against whoever it is for.
//!
//! A thread names an [`Account`] with [`charging`], and each tensor that it then makes is charged to that account
//! until the last reference goes. What an account allows is its own business.

use std::cell::RefCell;
use std::sync::{Arc, Mutex, PoisonError};

use crate::Result;

/// Smaller tensors are not counted. They are most of all tensors, and little of the memory.
pub const LEAST_COUNTED_BYTES: usize = 4 << 10;

/// A running total of bytes.
pub trait Account: Send + Sync {
    /// Says whether a tensor of this size may be made.
    fn admit(&self, bytes: usize) -> Result<()>;
    /// Adds to the total.
    fn charge(&self, bytes: usize);
    /// Takes away what was charged.
    fn refund(&self, bytes: usize);
}

thread_local! {
    static CURRENT: RefCell<Option<Arc<dyn Account>>> = const { RefCell::new(None) };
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

/// What one buffer owes, and to which account.
#[derive(Default)]
pub(crate) struct Charge(Mutex<Option<(Arc<dyn Account>, usize)>>);

impl Charge {
    /// For a buffer that this thread is about to make.
    #[inline]
    pub(crate) fn for_new(bytes: usize) -> Result<Self> {
        if bytes < LEAST_COUNTED_BYTES {
            return Ok(Self::default());
        }
        let Some(account) = CURRENT.with_borrow(Clone::clone) else { return Ok(Self::default()) };
        account.admit(bytes)?;
        account.charge(bytes);
        Ok(Self(Mutex::new(Some((account, bytes)))))
    }

    pub(crate) fn transfer(&self, account: Arc<dyn Account>, bytes: usize) {
        account.charge(bytes);
        let earlier = self.0.lock().unwrap_or_else(PoisonError::into_inner).replace((account, bytes));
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
