//! What a tensor needs of memory that is not its own.

/// Bytes that something else manages, aligned to at least 8.
pub trait Memory: Send + Sync {
    /// The contents.
    fn bytes(&self) -> &[u8];
    /// The contents, unless they are only borrowed from another process.
    fn bytes_mut(&mut self) -> Option<&mut [u8]>;
}
