//! Tensors over bytes that another process has lent.
#![allow(unsafe_code)]

use std::sync::Arc;

use crate::buffer::Buffer;
use crate::{DType, Result, Tensor};

/// A borrowed tensor of this size is counted by itself, and so only for as long as it lives.
const LEAST_SEPARATE_BYTES: usize = 256 << 10;

/// Makes the tensors of one message. The small ones have one count of references and one charge between them.
pub struct Loan {
    token: Arc<dyn Send + Sync>,
    small: Arc<Buffer>,
}

impl Loan {
    /// Each of its tensors holds `token`.
    pub fn new(token: Arc<dyn Send + Sync>) -> Self {
        Self { small: Arc::new(Buffer::borrowed(token.clone())), token }
    }

    /// A tensor over the start of `bytes`, without a copy.
    ///
    /// # Safety
    /// They must stay in place and unchanged until the token is dropped.
    #[inline]
    pub unsafe fn tensor(&mut self, dtype: DType, shape: &[usize], bytes: &[u8]) -> Result<Tensor> {
        let buffer = match bytes.len() {
            ..LEAST_SEPARATE_BYTES => self.small.clone(),
            _ => Arc::new(Buffer::borrowed(self.token.clone())),
        };
        buffer.note_borrowed(bytes.len());
        // SAFETY: the buffer holds the token, and is not writable.
        unsafe { Tensor::within(buffer, bytes.into(), dtype, shape) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;
    use crate::account::Account;

    impl Account for AtomicUsize {
        fn admit(&self, _: usize) -> Result<()> {
            Ok(())
        }

        fn charge(&self, bytes: usize) {
            self.fetch_add(bytes, Relaxed);
        }

        fn refund(&self, bytes: usize) {
            self.fetch_sub(bytes, Relaxed);
        }
    }

    #[test]
    fn borrowed_bytes_are_charged_once_and_held_but_never_written() {
        let (bytes, token, total) = (vec![0; 1 << 20], Arc::new(()), Arc::new(AtomicUsize::new(0)));
        let mut loan = Loan::new(token.clone());
        // SAFETY: the bytes outlive all the tensors.
        let borrow = |length| unsafe { loan.tensor(DType::Bool, &[length], &bytes[..length]) }.unwrap();
        let mut tensors = [1000, 1 << 20, 5000].map(borrow).to_vec();
        drop(loan);
        Tensor::charge_all_to(&tensors, &(total.clone() as Arc<dyn Account>));
        assert_eq!(total.load(Relaxed), (1 << 20) + 6000);
        tensors[1].bytes_mut()[0] = 1;
        assert_eq!((bytes[0], total.load(Relaxed), Arc::strong_count(&token)), (0, 6000, 2));
        drop(tensors);
        assert_eq!((total.load(Relaxed), Arc::strong_count(&token)), (0, 1));
    }
}
