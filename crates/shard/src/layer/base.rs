//! Where a layer gets the rows that have not been written.

use std::ops::Range;

use stepwise_graph::Initializer;
use stepwise_tensor::{DType, Result, Tensor, copy_row};

/// How some consecutive rows of a variable begin.
#[derive(Clone)]
pub struct FirstRows {
    /// The variable's initializer.
    pub init: Initializer,
    /// The variable's whole shape.
    pub shape: Vec<usize>,
    /// The id of the first of these rows.
    pub start: usize,
}

#[derive(Clone)]
pub(crate) enum Base {
    /// Rows that are all about to be written. Until then they read as zeroes.
    None,
    /// Every row is this one.
    Constant(Tensor),
    Drawn(FirstRows, DType),
    Borrowed(Tensor),
}

/// Makes a base's rows, with no allocation for a single one.
pub(super) struct Maker<'a> {
    base: &'a Base,
    row: Option<Tensor>,
}

impl Base {
    pub fn first(first: FirstRows, dtype: DType) -> Result<Self> {
        // An initializer that fails would do so for any row.
        let row = first.init.rows(dtype, &first.shape, 0..1)?;
        Ok(match &first.init {
            Initializer::Value(value) if value.shape().is_empty() => Self::Constant(row),
            _ => Self::Drawn(first, dtype),
        })
    }

    /// The same, with its rows counted from this one.
    pub fn shifted(&self, offset: isize) -> Self {
        match self {
            Self::Drawn(first, dtype) => Self::Drawn(
                FirstRows { start: first.start.wrapping_add_signed(offset), ..first.clone() },
                *dtype,
            ),
            Self::Borrowed(_) => unreachable!("its layer is merged into it first"),
            same => same.clone(),
        }
    }

    pub(super) fn maker(&self) -> Maker<'_> {
        Maker { base: self, row: None }
    }
}

impl Maker<'_> {
    #[inline]
    pub fn fill(&mut self, rows: Range<usize>, out: &mut [u8]) -> Result<()> {
        match self.base {
            _ if rows.is_empty() => {}
            Base::None => out.fill(0),
            Base::Constant(row) => {
                out.chunks_exact_mut(row.bytes().len()).for_each(|to| copy_row(to, row.bytes()))
            }
            Base::Drawn(FirstRows { init, shape, start }, dtype) => match &mut self.row {
                Some(row) if rows.len() == 1 => {
                    init.overwrite(row, start + rows.start)?;
                    copy_row(out, row.bytes());
                }
                kept => {
                    let made = init.rows(*dtype, shape, start + rows.start..start + rows.end)?;
                    out.copy_from_slice(made.bytes());
                    *kept = (rows.len() == 1).then_some(made).or(kept.take());
                }
            },
            Base::Borrowed(tensor) => {
                out.copy_from_slice(&tensor.bytes()[rows.start * tensor.row_bytes()..][..out.len()]);
            }
        }
        Ok(())
    }

    /// Puts each row at its position in `out`. Those that follow each other in both are made together.
    pub fn fill_each(&mut self, wanted: &[(usize, usize)], width: usize, out: &mut [u8]) -> Result<()> {
        wanted.chunk_by(|last, next| (last.0 + 1, last.1 + 1) == *next).try_for_each(|run| {
            let (at, row) = run[0];
            self.fill(row..row + run.len(), &mut out[at * width..][..run.len() * width])
        })
    }
}
