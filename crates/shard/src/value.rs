//! The rows of one version of a shard: one tensor, or a [layer](super::layer) over a base.

use std::cell::RefCell;
use std::ops::Range;

use stepwise_tensor::{DType, Result, Tensor, TensorError, copy_row, ensure};

use super::disk::Volume;
use super::layer::{Base, FirstRows, Layer};
use super::past::{self, Overwritten, Wanted};

/// How much is copied at a time between values that are on disk.
const MOVED_BYTES: usize = 1 << 20;

/// Rows that are counted from zero.
pub struct Value(Form);

enum Form {
    Whole(Tensor),
    Layered(Box<Layered>),
}

struct Layered {
    dtype: DType,
    shape: Vec<usize>,
    /// A read changes which of its rows are in memory.
    layer: RefCell<Layer>,
}

impl From<Tensor> for Value {
    fn from(tensor: Tensor) -> Self {
        Self(Form::Whole(tensor))
    }
}

impl Default for Value {
    fn default() -> Self {
        Tensor::scalar(0u8).into()
    }
}

impl Value {
    /// One that keeps its written rows on a disk, with the busy ones in memory. The others are `first`, or else zeroes.
    pub fn on_disk(volume: &Volume, dtype: DType, shape: &[usize], first: Option<FirstRows>) -> Result<Self> {
        Tensor::bytes_for(dtype, shape)?;
        // An initializer that fails would do so for any row.
        first.as_ref().map(|it| it.init.rows(dtype, &it.shape, 0..0)).transpose()?;
        Self::layered(first.map_or(Base::None, Base::First), dtype, shape, Some(volume))
    }

    /// One that leaves this tensor as it is, and keeps its writes beside it.
    pub(super) fn over(tensor: Tensor) -> Result<Self> {
        Self::layered(Base::Borrowed(tensor.clone()), tensor.dtype(), tensor.shape(), None)
    }

    fn layered(base: Base, dtype: DType, shape: &[usize], volume: Option<&Volume>) -> Result<Self> {
        ensure!(!shape.is_empty(), "a scalar has no rows");
        let size = (shape[0], Tensor::bytes_for(dtype, &shape[1..])?);
        let layer = RefCell::new(Layer::new(base, dtype, size, volume)?);
        Ok(Self(Form::Layered(Box::new(Layered { dtype, shape: shape.into(), layer }))))
    }

    /// The type of the elements.
    #[inline]
    pub fn dtype(&self) -> DType {
        match &self.0 {
            Form::Whole(tensor) => tensor.dtype(),
            Form::Layered(it) => it.dtype,
        }
    }

    /// The length of each axis.
    #[inline]
    pub fn shape(&self) -> &[usize] {
        match &self.0 {
            Form::Whole(tensor) => tensor.shape(),
            Form::Layered(it) => &it.shape,
        }
    }

    /// The length of the first axis. A scalar counts as one row.
    #[inline]
    pub fn rows(&self) -> usize {
        self.shape().first().copied().unwrap_or(1)
    }

    /// The shape of one row.
    #[inline]
    pub fn row_shape(&self) -> &[usize] {
        self.shape().get(1..).unwrap_or_default()
    }

    /// The bytes in one row.
    #[inline]
    pub fn row_bytes(&self) -> usize {
        self.row_shape().iter().product::<usize>() * self.dtype().size()
    }

    /// The bytes in all its rows, wherever they are.
    #[inline]
    pub fn size(&self) -> usize {
        self.tensor().map_or_else(|| self.rows() * self.row_bytes(), |tensor| tensor.bytes().len())
    }

    /// The memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        let own = self.layer().map_or(0, |layer| layer.borrow().memory_bytes());
        own + if self.is_on_disk() { 0 } else { self.size() }
    }

    /// The size of the rows that it stores.
    pub fn stored_bytes(&self) -> usize {
        self.layer().filter(|_| self.is_on_disk()).map_or(self.size(), |it| it.borrow().written_bytes())
    }

    /// Whether it keeps only its busy rows in memory.
    #[inline]
    pub fn is_on_disk(&self) -> bool {
        self.layer().is_some_and(|layer| layer.borrow().volume().is_some())
    }

    /// Its tensor, if it is just one. A [`Packing`](super::Packing) always is.
    #[inline]
    pub fn tensor(&self) -> Option<&Tensor> {
        if let Form::Whole(tensor) = &self.0 { Some(tensor) } else { None }
    }

    #[inline]
    pub(super) fn tensor_mut(&mut self) -> Option<&mut Tensor> {
        if let Form::Whole(tensor) = &mut self.0 { Some(tensor) } else { None }
    }

    #[inline]
    fn layer(&self) -> Option<&RefCell<Layer>> {
        if let Form::Layered(it) = &self.0 { Some(&it.layer) } else { None }
    }

    #[inline]
    pub(super) fn layer_mut(&mut self) -> Option<&mut Layer> {
        if let Form::Layered(it) = &mut self.0 { Some(it.layer.get_mut()) } else { None }
    }

    /// A tensor of its type and shape, with arbitrary contents.
    pub fn room_for_all(&self) -> Result<Tensor> {
        Tensor::scratch(self.dtype(), self.shape()).map_err(|error| match error {
            TensorError::TooLarge(bytes) if self.is_on_disk() => TensorError::Invalid(format!(
                "a shard of {bytes} bytes is on disk, and is larger than its task's memory. A step can look up and \
                 scatter its rows, but cannot use them all at once"
            )),
            error => error,
        })
    }

    /// All its rows as a tensor, which is a copy unless it is just one.
    pub fn to_tensor(&self) -> Result<Tensor> {
        if let Some(tensor) = self.tensor() {
            return Ok(tensor.clone());
        }
        let mut tensor = self.room_for_all()?;
        self.copy(&Wanted::Range(0..self.rows()), tensor.bytes_mut())?;
        Ok(tensor)
    }

    /// Makes it one tensor again, if the readers of the one beneath its layer have gone.
    #[inline]
    pub(super) fn settle(&mut self) {
        if let Some(Layer { base: Base::Borrowed(tensor), .. }) = self.layer_mut()
            && tensor.is_exclusive()
        {
            self.flatten().expect("it needs no copy");
        }
    }

    /// Makes it one tensor, unless it is on disk. That is a copy if the one beneath its layer is still shared.
    pub(super) fn flatten(&mut self) -> Result<()> {
        if let Some(tensor) = self.layer_mut().map(Layer::merge).transpose()?.flatten() {
            *self = tensor.into();
        }
        Ok(())
    }

    /// Fails if there is no room to change its rows, in memory or on disk.
    pub fn prepare_to_write(&mut self) -> Result<()> {
        match &mut self.0 {
            Form::Whole(tensor) => tensor.make_exclusive(),
            Form::Layered(it) => it.layer.get_mut().check_room(),
        }
    }

    /// Copies a step's rows into `out`.
    #[inline]
    pub(super) fn gather(&self, rows: &[usize], out: &mut [u8]) -> Result<()> {
        match &self.0 {
            Form::Whole(tensor) => past::gather(tensor, rows, out),
            Form::Layered(it) => it.layer.borrow_mut().gather(rows, out)?,
        }
        Ok(())
    }

    /// Copies rows into `out`, without taking that for a sign that they are busy.
    pub(super) fn copy(&self, wanted: &Wanted, out: &mut [u8]) -> Result<()> {
        match (&self.0, wanted) {
            (Form::Whole(tensor), _) => wanted.copy(tensor, out),
            (Form::Layered(it), Wanted::Range(rows)) => it.layer.borrow_mut().copy(rows.clone(), out)?,
            (Form::Layered(it), Wanted::Ascending(rows)) => {
                it.layer.borrow_mut().copy(rows.iter().copied(), out)?
            }
        }
        Ok(())
    }

    /// Assigns rows, in order. It cannot fail, so the caller of any but an undo must [prepare](Self::prepare_to_write) first.
    pub fn put<'a>(&mut self, rows: impl Iterator<Item = (usize, &'a [u8])>) {
        match &mut self.0 {
            Form::Whole(tensor) => {
                let held = tensor.bytes_mut();
                rows.for_each(|(row, value)| copy_row(&mut held[row * value.len()..][..value.len()], value));
            }
            Form::Layered(it) => it.layer.get_mut().put(rows),
        }
    }

    /// The same for consecutive rows.
    pub fn put_range(&mut self, first: usize, values: &[u8]) {
        let width = self.row_bytes();
        match self.tensor_mut() {
            Some(tensor) => tensor.bytes_mut()[first * width..][..values.len()].copy_from_slice(values),
            None => self.put((first..).zip(values.chunks_exact(width))),
        }
    }

    /// Puts back what an update replaced.
    pub(super) fn undo(&mut self, overwritten: &Overwritten) {
        match overwritten {
            Overwritten::Spilled { old, .. } => {
                self.put_range(0, &old.bytes()[..overwritten.spilled_bytes()])
            }
            Overwritten::Whole(old) => *self = old.clone().into(),
            Overwritten::Rows { rows, bytes } => {
                let width = self.row_bytes();
                self.put(
                    rows.iter().enumerate().rev().map(|(at, &row)| (row, &bytes[at * width..][..width])),
                );
            }
        }
    }

    /// Its bytes, if it is one tensor.
    pub fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        self.tensor_mut().map(Tensor::bytes_mut)
    }

    /// Has `change` work on the bytes of consecutive rows.
    pub(super) fn edit(&mut self, rows: Range<usize>, change: impl FnOnce(&mut [u8])) -> Result<()> {
        let width = self.row_bytes();
        if let Some(held) = self.bytes_mut() {
            change(&mut held[rows.start * width..rows.end * width]);
            return Ok(());
        }
        let mut copy = Tensor::scratch(self.dtype(), &[&[rows.len()], self.row_shape()].concat())?;
        self.copy(&Wanted::Range(rows.clone()), copy.bytes_mut())?;
        change(copy.bytes_mut());
        self.put_range(rows.start, copy.bytes());
        Ok(())
    }

    /// Has it take no more memory than this, if it is on disk.
    pub(super) fn keep_within(&mut self, bytes: usize) {
        self.layer_mut().into_iter().for_each(|layer| layer.keep_within(bytes));
    }

    /// Cuts it into consecutive portions with these numbers of rows.
    pub fn into_portions(mut self, lengths: &[usize]) -> Result<Vec<Self>> {
        self.flatten()?;
        if let Form::Whole(tensor) = self.0 {
            return Ok(tensor.into_portions(lengths)?.into_iter().map(Self::from).collect());
        }
        let mut start = 0;
        let portion = |&length: &usize| {
            let mut portion = self.blank_like(start as isize, length)?;
            portion.take_rows(0, &self, start..start + length)?;
            start += length;
            Ok(portion)
        };
        lengths.iter().map(portion).collect()
    }

    /// Joins several that follow each other in a variable. Each is let go as soon as it is copied.
    pub fn join(runs: Vec<Self>) -> Result<Self> {
        let starts = runs.iter().scan(0, |end, run| Some(std::mem::replace(end, *end + run.rows())));
        let (starts, rows): (Vec<_>, usize) = (starts.collect(), runs.iter().map(Self::rows).sum());
        let on_disk = runs.iter().zip(&starts).filter(|(run, _)| run.is_on_disk());
        let mut joined = match on_disk.max_by_key(|(run, _)| run.first_rows().is_some()) {
            Some((model, &start)) => model.blank_like(-(start as isize), rows)?,
            None => Tensor::private(runs[0].dtype(), &[&[rows], runs[0].row_shape()].concat())?.into(),
        };
        runs.into_iter()
            .zip(starts)
            .try_for_each(|(run, start)| joined.take_rows(start, &run, 0..run.rows()))?;
        Ok(joined)
    }

    fn first_rows(&self) -> Option<FirstRows> {
        if let Base::First(first) = &self.layer()?.borrow().base { Some(first.clone()) } else { None }
    }

    /// One on the same disk with no row written, for so many rows of the variable from this `offset` on.
    fn blank_like(&self, offset: isize, rows: usize) -> Result<Self> {
        let volume = self.layer().and_then(|it| it.borrow().volume().cloned()).expect("it is on disk");
        let first =
            self.first_rows().map(|it| FirstRows { start: it.start.wrapping_add_signed(offset), ..it });
        Self::on_disk(&volume, self.dtype(), &[&[rows], self.row_shape()].concat(), first)
    }

    /// Copies some of another's rows to those from `start` on, but for any that both have from the variable's first value.
    fn take_rows(&mut self, start: usize, from: &Self, rows: Range<usize>) -> Result<()> {
        let width = self.row_bytes();
        if let Some(tensor) = from.tensor() {
            self.put_range(start, &tensor.bytes()[rows.start * width..rows.end * width]);
            return Ok(());
        }
        let mut wanted = match from.layer().filter(|_| from.is_on_disk()) {
            Some(layer) => layer.borrow().written_rows(),
            None => rows.clone().map(|row| row as u32).collect(),
        };
        wanted.retain(|&row| rows.contains(&(row as usize)));
        for some in wanted.chunks(MOVED_BYTES.div_ceil(width)) {
            let (some, mut values) =
                (Vec::from_iter(some.iter().map(|&row| row as usize)), vec![0; some.len() * width]);
            from.copy(&Wanted::Ascending(&some), &mut values)?;
            self.prepare_to_write()?;
            self.put(some.iter().map(|row| start + row - rows.start).zip(values.chunks_exact(width)));
        }
        Ok(())
    }

    /// Panics unless its parts agree. It may go through all its rows.
    pub fn assert_invariants(&self) {
        self.layer().inspect(|layer| layer.borrow().assert_invariants());
    }
}
