pub(crate) mod import;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stepwise_tensor::kernels::random::Stream;
use stepwise_tensor::{DType, Result, Tensor, TensorError};

use crate::{Import, TensorType};

/// A variable's first value. Each element depends only on its position in the whole variable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Initializer {
    /// A scalar for every element, or the whole value.
    Value(Tensor),
    /// Uniform in `low..high`.
    Uniform {
        /// The least value.
        low: f64,
        /// The bound on values.
        high: f64,
        /// Selects the stream.
        seed: u64,
        /// A row that is zero instead, as an embedding table's padding row is.
        zero_row: Option<usize>,
    },
    /// Normally distributed.
    Normal {
        /// The mean.
        mean: f64,
        /// The standard deviation.
        std: f64,
        /// Selects the stream.
        seed: u64,
        /// A row that is zero instead, as an embedding table's padding row is.
        zero_row: Option<usize>,
    },
    /// Copied from elsewhere. Whoever creates the variable does that, and so no variable that exists has this.
    Import(Box<Import>),
}

impl Initializer {
    /// Some rows of the first value of a variable with this type and whole shape, in memory of their own.
    /// A scalar variable gives shape `[1]`.
    pub fn rows(&self, dtype: DType, shape: &[usize], rows: Range<usize>) -> Result<Tensor> {
        self.check(dtype, shape)?;
        let mut part = if shape.is_empty() { vec![1] } else { shape.to_vec() };
        if rows.start > rows.end || rows.end > part[0] {
            return Err(TensorError::Mismatch(format!("shape {shape:?} has no rows {rows:?}")));
        }
        part[0] = rows.len();
        let mut tensor = Tensor::private(dtype, &part)?;
        if !self.is_zero() {
            self.overwrite(&mut tensor, rows.start)?;
        }
        Ok(tensor)
    }

    /// Makes a tensor that [`Self::rows`] gave hold as many other rows, from this one on.
    pub fn overwrite(&self, tensor: &mut Tensor, first_row: usize) -> Result<()> {
        let rows = first_row..first_row + tensor.rows();
        let first = first_row * tensor.row_shape().iter().product::<usize>();
        match *self {
            Self::Import(ref import) => {
                return Err(TensorError::Invalid(format!("{} has not been read", import.source)));
            }
            Self::Value(ref value) if value.shape().is_empty() => repeat(value.bytes(), tensor.bytes_mut()),
            Self::Value(ref value) => {
                tensor.bytes_mut().copy_from_slice(value.slice_rows(rows.clone()).bytes())
            }
            Self::Uniform { low, high, seed, .. } => {
                draw(tensor, first, |part, at| Stream::new(seed).fill_uniform(part, at, low, high))?
            }
            Self::Normal { mean, std, seed, .. } => {
                draw(tensor, first, |part, at| Stream::new(seed).fill_normal(part, at, mean, std))?
            }
        }
        if let Some(row) = self.zero_row().filter(|row| rows.contains(row)) {
            let width = tensor.bytes().len() / rows.len();
            tensor.bytes_mut()[(row - rows.start) * width..][..width].fill(0);
        }
        Ok(())
    }

    fn zero_row(&self) -> Option<usize> {
        match *self {
            Self::Uniform { zero_row, .. } | Self::Normal { zero_row, .. } => zero_row,
            Self::Value(_) | Self::Import(_) => None,
        }
    }

    /// Whether this asks for other values than a variable `started_as`. Zero, the default, asks for nothing, and
    /// an import cannot be compared.
    pub fn conflicts_with(&self, started_as: &Self) -> bool {
        !self.is_zero() && !matches!(self, Self::Import(_)) && self != started_as
    }

    /// Whether it is a distribution, and so is small however large its variable is.
    pub fn is_random(&self) -> bool {
        matches!(self, Self::Uniform { .. } | Self::Normal { .. })
    }

    /// Whether fresh memory holds it already. Pages that are never written cost nothing.
    pub fn is_zero(&self) -> bool {
        matches!(self, Self::Value(value) if value.shape().is_empty() && value.bytes().iter().all(|&byte| byte == 0))
    }

    pub(crate) fn check(&self, dtype: DType, shape: &[usize]) -> Result<()> {
        let problem = match *self {
            Self::Import(ref import) => return import.check(dtype, shape),
            Self::Value(ref value)
                if value.dtype() == dtype && (value.shape().is_empty() || value.shape() == shape) =>
            {
                return Ok(());
            }
            Self::Value(ref value) => {
                format!("{} cannot start as {}", TensorType::fixed(dtype, shape), TensorType::of(value))
            }
            _ if !dtype.widened().is_float() => {
                format!("a random initializer needs a float type, not {dtype}")
            }
            Self::Uniform { low, high, .. } if low <= high && (high - low).is_finite() => return Ok(()),
            Self::Uniform { low, high, .. } => format!("{low} to {high} is not a finite range"),
            Self::Normal { mean, std, .. } if mean.is_finite() && std.is_finite() && std >= 0.0 => {
                return Ok(());
            }
            Self::Normal { mean, std, .. } => {
                format!("no normal distribution has mean {mean} and deviation {std}")
            }
        };
        Err(TensorError::Mismatch(problem))
    }
}

/// Has `fill` write the elements from position `first` on. A 16-bit type gets those of float32, rounded a few at a time.
fn draw(tensor: &mut Tensor, first: usize, fill: impl Fn(&mut Tensor, u64) -> Result<()>) -> Result<()> {
    const AT_A_TIME: usize = 4096;
    let dtype = tensor.dtype();
    if dtype == dtype.widened() {
        return fill(tensor, first as u64);
    }
    for (index, target) in tensor.bytes_mut().chunks_mut(AT_A_TIME * dtype.size()).enumerate() {
        let mut wide = Tensor::private(dtype.widened(), &[target.len() / dtype.size()])?;
        fill(&mut wide, (first + index * AT_A_TIME) as u64)?;
        target.copy_from_slice(stepwise_tensor::kernels::cast(&wide, dtype)?.bytes());
    }
    Ok(())
}

/// Fills `target` with copies of `element`, doubling the filled part so that each copy is a long one.
pub(crate) fn repeat(element: &[u8], target: &mut [u8]) {
    let mut filled = element.len().min(target.len());
    target[..filled].copy_from_slice(&element[..filled]);
    while filled < target.len() {
        let more = filled.min(target.len() - filled);
        target.copy_within(..more, filled);
        filled += more;
    }
}
