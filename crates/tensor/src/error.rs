/// Why a tensor could not be made or computed. Always the fault of the data, never of the process.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TensorError {
    /// Shapes or types that do not fit the operation.
    #[error("{0}")]
    Mismatch(String),
    /// An index outside its axis.
    #[error("index {index} is out of range for {size} rows")]
    OutOfRange {
        /// The offending index.
        index: i64,
        /// The length of the axis.
        size: usize,
    },
    /// A value that the operation refuses, such as a false check.
    #[error("{0}")]
    Invalid(String),
    /// More memory than this process may give to one tensor.
    #[error("a tensor of {0} bytes does not fit in memory")]
    TooLarge(usize),
    /// More memory than its user may have just now.
    #[error("it does not fit in memory: {0}")]
    NoRoom(String),
    /// The failure of one operation inside a loop or a branch, and where that is.
    #[error("{0}: {1}")]
    Inside(String, Box<Self>),
}

impl TensorError {
    /// The error itself, wherever it arose.
    pub fn innermost(&self) -> &Self {
        if let Self::Inside(_, cause) = self { cause.innermost() } else { self }
    }
}

/// The result of anything that makes a tensor.
pub type Result<T> = std::result::Result<T, TensorError>;

/// A [`TensorError::Mismatch`] with a formatted message.
#[macro_export]
macro_rules! mismatch {
    ($($message:tt)+) => { $crate::TensorError::Mismatch(format!($($message)+)) };
}

/// Returns a [`TensorError::Mismatch`] unless a condition holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::mismatch!($($message)+));
        }
    };
}
