//! The rows of one version of a shard: one tensor, or a [layer](super::layer) over a base.

use std::ops::Range;

use stepwise_tensor::{DType, Result, Tensor, TensorError, copy_row, ensure};

use super::layer::{Base, FirstRows, Origin, Overlay, Shelf, View, Volume};
use super::past::Overwritten;
use super::wanted::{self, Wanted};

/// How much is copied at a time between values that are not tensors.
const MOVED_BYTES: usize = 1 << 20;
/// The rows that a layer stores are listed for this many ids at a time.
const LISTED_IDS: usize = 1 << 20;

/// Rows that are counted from zero.
pub struct Value(Form);

enum Form {
    Whole(Tensor),
    Layered(Box<Layered>),
}

struct Layered {
    dtype: DType,
    shape: Vec<usize>,
    is_elastic: bool,
    layer: Layer,
}

enum Layer {
    InMemory(Overlay),
    OnDisk(View),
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

/// How many rows a shape has, and the bytes of each.
fn extent(dtype: DType, shape: &[usize]) -> Result<(usize, usize)> {
    Tensor::bytes_for(dtype, shape)?;
    ensure!(!shape.is_empty(), "a scalar has no rows");
    Ok((shape[0], Tensor::bytes_for(dtype, &shape[1..])?))
}

impl Value {
    /// One that keeps its written rows on a disk, with the busy ones in memory. The others are `first`, or else zeroes.
    pub fn on_disk(
        (volume, origin): (&Volume, Origin),
        dtype: DType,
        shape: &[usize],
        first: Option<FirstRows>,
    ) -> Result<Self> {
        let base = first.map_or(Ok(Base::None), |first| Base::first(first, dtype))?;
        Ok(Self::layered(
            dtype,
            shape,
            Layer::OnDisk(View::new(volume, origin, base, dtype, extent(dtype, shape)?)?),
        ))
    }

    /// One that has room for all its rows, but touches only as much of that as has been written. It becomes a tensor once many have been, or
    /// when a step uses them all.
    pub fn packed(dtype: DType, shape: &[usize], first: FirstRows) -> Result<Self> {
        ensure!(extent(dtype, shape)?.0 < 1 << 31, "it has too many rows to be packed");
        let overlay = Overlay::within(Base::first(first, dtype)?, Tensor::private(dtype, shape)?)?;
        Ok(Self::layered(dtype, shape, Layer::InMemory(overlay)))
    }

    /// One that has room only for the rows that are written, in memory or on a disk. See [`stepwise_graph::Variable::is_elastic`].
    pub fn elastic(
        disk: Option<(&Volume, Origin)>,
        dtype: DType,
        shape: &[usize],
        first: FirstRows,
    ) -> Result<Self> {
        let (base, extent) = (Base::first(first, dtype)?, extent(dtype, shape)?);
        let layer = match disk {
            Some((volume, origin)) => Layer::OnDisk(View::new(volume, origin, base, dtype, extent)?),
            None => Layer::InMemory(Overlay::growing(base, dtype, extent)?),
        };
        Ok(Self(Form::Layered(Box::new(Layered { dtype, shape: shape.into(), is_elastic: true, layer }))))
    }

    /// One that leaves this tensor as it is, and keeps its writes beside it.
    pub(super) fn over(tensor: Tensor) -> Result<Self> {
        let (dtype, shape) = (tensor.dtype(), tensor.shape());
        let overlay = Overlay::growing(Base::Borrowed(tensor.clone()), dtype, extent(dtype, shape)?)?;
        Ok(Self::layered(dtype, shape, Layer::InMemory(overlay)))
    }

    fn layered(dtype: DType, shape: &[usize], layer: Layer) -> Self {
        Self(Form::Layered(Box::new(Layered { dtype, shape: shape.into(), is_elastic: false, layer })))
    }

    /// Another of its kind, with this layer and so many rows.
    fn with_layer(&self, layer: Layer, rows: usize) -> Self {
        let (dtype, shape, is_elastic) =
            (self.dtype(), [&[rows], self.row_shape()].concat(), self.is_elastic());
        Self(Form::Layered(Box::new(Layered { dtype, shape, is_elastic, layer })))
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

    /// The memory that it takes, or that is kept for it.
    pub fn memory_bytes(&self) -> usize {
        match self.layer() {
            Some(Layer::OnDisk(view)) => view.memory_bytes(),
            Some(Layer::InMemory(overlay)) if self.is_elastic() => overlay.memory_bytes(),
            Some(Layer::InMemory(overlay)) if !overlay.can_unpack() => overlay.memory_bytes() + self.size(),
            _ => self.size(),
        }
    }

    /// The same, but one on disk counts what its cache has yet to fill.
    pub(super) fn allowed_bytes(&self) -> usize {
        match self.layer() {
            Some(Layer::OnDisk(view)) => view.memory_bytes().max(view.allowed_bytes().min(self.size())),
            _ => self.memory_bytes(),
        }
    }

    /// How many rows it stores, or has room kept for.
    pub fn stored(&self) -> usize {
        match self.layer() {
            Some(Layer::OnDisk(view)) => view.stored(),
            Some(Layer::InMemory(overlay)) if self.is_elastic() => overlay.stored(),
            _ => self.rows(),
        }
    }

    /// Those among these, in order and some at a time.
    pub(super) fn stored_rows(&self, rows: Range<usize>) -> impl Iterator<Item = Vec<usize>> {
        rows.clone().step_by(LISTED_IDS).map(move |start| {
            let some = start..rows.end.min(start + LISTED_IDS);
            match self.layer() {
                Some(Layer::OnDisk(view)) => view.stored_rows(some),
                Some(Layer::InMemory(overlay)) if self.is_elastic() => overlay.stored_rows(some).collect(),
                _ => some.collect(),
            }
        })
    }

    /// Whether it keeps only its busy rows in memory.
    #[inline]
    pub fn is_on_disk(&self) -> bool {
        matches!(self.layer(), Some(Layer::OnDisk(_)))
    }

    /// Whether it was made by [`Self::elastic`].
    #[inline]
    pub fn is_elastic(&self) -> bool {
        matches!(&self.0, Form::Layered(it) if it.is_elastic)
    }

    /// Whether it can never become one tensor.
    #[inline]
    pub fn stays_layered(&self) -> bool {
        self.is_on_disk() || self.is_elastic()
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
    fn layer(&self) -> Option<&Layer> {
        if let Form::Layered(it) = &self.0 { Some(&it.layer) } else { None }
    }

    #[inline]
    fn layer_mut(&mut self) -> Option<&mut Layer> {
        if let Form::Layered(it) = &mut self.0 { Some(&mut it.layer) } else { None }
    }

    #[inline]
    fn overlay_mut(&mut self) -> Option<&mut Overlay> {
        if let Layer::InMemory(overlay) = self.layer_mut()? { Some(overlay) } else { None }
    }

    /// A tensor of its type and shape, with arbitrary contents.
    pub fn room_for_all(&self) -> Result<Tensor> {
        Tensor::scratch(self.dtype(), self.shape()).map_err(|error| match error {
            TensorError::TooLarge(bytes) if self.stays_layered() => TensorError::Invalid(format!(
                "a shard of {bytes} bytes is larger than its task's memory. A step can look up and scatter its \
                 rows, and search them with the table's top_k, but cannot use them all at once"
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

    /// Makes it one tensor, if the readers of the one beneath its layer have gone, or it has been unpacked.
    #[inline]
    pub(super) fn settle(&mut self) {
        if self.overlay_mut().is_some_and(Overlay::is_settled) {
            self.flatten().expect("it needs no copy");
        }
    }

    /// Does about so many bytes of making it one tensor, if it is [packed](Self::packed). False if there was nothing to do.
    #[inline]
    pub(super) fn unpack(&mut self, bytes: usize) -> Result<bool> {
        let width = self.layer().map_or(0, |_| self.row_bytes());
        let Some(overlay) = self.overlay_mut().filter(|it| it.can_unpack()) else { return Ok(false) };
        overlay.unpack(bytes.div_ceil(width))?;
        self.settle();
        Ok(true)
    }

    /// Makes it one tensor, unless it [stays layered](Self::stays_layered). That is a copy if the one beneath its layer is still shared.
    pub(super) fn flatten(&mut self) -> Result<()> {
        if let Some(tensor) = self.overlay_mut().map(Overlay::merge).transpose()?.flatten() {
            *self = tensor.into();
        }
        Ok(())
    }

    /// Fails if there is no room to change its rows, in memory or on disk.
    pub fn prepare_to_write(&mut self) -> Result<()> {
        match self.layer() {
            Some(Layer::InMemory(overlay)) => overlay.check_room(1),
            Some(Layer::OnDisk(view)) => view.cache().check_room(),
            None => self.tensor_mut().map_or(Ok(()), Tensor::make_exclusive),
        }
    }

    /// Begins to bring rows from its disk, if it has one.
    pub(super) fn read_ahead(&self, rows: &[usize]) {
        if let Some(Layer::OnDisk(view)) = self.layer() {
            view.read_ahead(rows);
        }
    }

    /// The same for the next [`Self::copy`] of these rows, which leaves them there.
    pub(super) fn expect_copy(&self, rows: impl Iterator<Item = usize>) {
        if let Some(Layer::OnDisk(view)) = self.layer() {
            view.expect_copy(&Vec::from_iter(rows));
        }
    }

    /// Copies a step's rows into `out`.
    #[inline]
    pub(super) fn gather(&self, rows: &[usize], out: &mut [u8]) -> Result<()> {
        match &self.0 {
            Form::Whole(tensor) => wanted::gather(tensor, rows, out),
            Form::Layered(it) => it.layer.copy(rows, out, true)?,
        }
        Ok(())
    }

    /// Copies rows into `out`, without taking that for a sign that they are busy.
    pub(super) fn copy(&self, wanted: &Wanted, out: &mut [u8]) -> Result<()> {
        match (&self.0, wanted) {
            (Form::Whole(tensor), _) => wanted.copy(tensor, out),
            (Form::Layered(it), Wanted::Ascending(rows)) => it.layer.copy(rows, out, false)?,
            (Form::Layered(it), Wanted::Range(rows)) => {
                let count = (4 * MOVED_BYTES).div_ceil(self.row_bytes().max(64));
                for (start, out) in rows.clone().step_by(count).zip(out.chunks_mut(count * self.row_bytes()))
                {
                    it.layer.copy(&Vec::from_iter(start..rows.end.min(start + count)), out, false)?;
                }
            }
        }
        Ok(())
    }

    /// Assigns or adds a `given` row for each of `rows` of its layer, and copies their `old` values out. On error no row changes.
    pub(super) fn write_layer(
        &mut self,
        rows: &[usize],
        given: &[u8],
        add: bool,
        old: &mut [u8],
    ) -> Result<()> {
        match self.layer_mut().expect("it is not one tensor") {
            Layer::InMemory(overlay) => overlay.write(rows, given, add, old),
            Layer::OnDisk(view) => view.write(rows, given, add, old),
        }
    }

    /// Assigns rows, in order. It cannot fail, so the caller of any but an undo must [prepare](Self::prepare_to_write) first.
    pub fn put<'a>(&mut self, rows: impl Iterator<Item = (usize, &'a [u8])>) {
        match &mut self.0 {
            Form::Whole(tensor) => {
                let held = tensor.bytes_mut();
                rows.for_each(|(row, value)| copy_row(&mut held[row * value.len()..][..value.len()], value));
            }
            Form::Layered(it) => match &mut it.layer {
                Layer::InMemory(overlay) => overlay.put(rows),
                Layer::OnDisk(view) => view.put(rows),
            },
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
            Overwritten::Shelved { shelf, undone } => _ = self.unshelve(shelf, *undone, usize::MAX),
            Overwritten::Whole(old) => *self = old.clone().into(),
            Overwritten::Rows { rows, bytes, stored } => {
                let width = self.row_bytes();
                self.put(
                    rows.iter().enumerate().rev().map(|(at, &row)| (row, &bytes[at * width..][..width])),
                );
                if let Some((overlay, stored)) = self.overlay_mut().zip(*stored) {
                    overlay.free_since(stored, rows);
                }
            }
        }
    }

    /// Puts back about so many bytes of a shelf's rows, from `start` on. Gives the rows that it has gone through.
    pub(super) fn unshelve(&mut self, shelf: &Shelf, start: usize, bytes: usize) -> Range<usize> {
        let width = self.row_bytes().max(1);
        let (most, mut end, mut moved) = (bytes.min(MOVED_BYTES).div_ceil(width), start, 0);
        while end < self.rows() && moved < bytes {
            let (rows, next) = shelf.next_rows(end, most);
            let mut values = vec![0; rows.len() * self.row_bytes()];
            if let (Some(&first), Some(_)) = (rows.first(), shelf.next_row()) {
                shelf.put_back_in(&Wanted::Range(first..first + rows.len()), &mut values);
                self.put_range(first, &values);
            } else {
                shelf.put_back_in(&Wanted::Ascending(&rows), &mut values);
                self.put(rows.iter().copied().zip(values.chunks_exact(width)));
            }
            (end, moved) = (next, moved + rows.len() * width);
        }
        start..end
    }

    /// Its bytes, if it is one tensor.
    pub fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        self.tensor_mut().map(Tensor::bytes_mut)
    }

    /// Has a write fail that would take it past so much memory, if it is elastic and has no disk.
    pub(super) fn limit_growth(&mut self, bytes: usize) {
        let is_elastic = self.is_elastic();
        self.overlay_mut().filter(|_| is_elastic).into_iter().for_each(|it| it.allowed_bytes = bytes);
    }

    /// Cuts it into consecutive portions with these numbers of rows.
    pub fn into_portions(mut self, lengths: &[usize]) -> Result<Vec<Self>> {
        if !self.overlay_mut().is_some_and(|it| it.is_wholly_packed()) {
            self.flatten()?;
        }
        if let Form::Whole(tensor) = self.0 {
            return Ok(tensor.into_portions(lengths)?.into_iter().map(Self::from).collect());
        }
        let (mut end, mut portions) = (self.rows(), Vec::new());
        for &length in lengths.iter().rev() {
            end -= length;
            portions.push(if let Some(Layer::OnDisk(view)) = self.layer_mut() {
                let last = view.split_off(end);
                self.with_layer(Layer::OnDisk(last), length)
            } else {
                let mut portion = self.blank_like(end as isize, length)?;
                portion.take_rows(0, &self, end..end + length)?;
                portion
            });
        }
        portions.reverse();
        Ok(portions)
    }

    /// Joins several that follow each other in a variable. Each is let go as soon as it is copied.
    pub fn join(mut runs: Vec<Self>) -> Result<Self> {
        runs.dedup_by(|next, last| last.absorb(next));
        if runs.len() == 1 {
            return Ok(runs.remove(0));
        }
        let starts = runs.iter().scan(0, |end, run| Some(std::mem::replace(end, *end + run.rows())));
        let (starts, rows): (Vec<_>, usize) = (starts.collect(), runs.iter().map(Self::rows).sum());
        let all_packed = runs.iter_mut().all(|run| run.overlay_mut().is_some_and(|it| it.is_wholly_packed()));
        let layered = runs.iter().zip(&starts).filter(|(run, _)| run.stays_layered() || all_packed);
        let has_base =
            |run: &Self| !matches!(run.layer(), Some(Layer::OnDisk(View { base: Base::None, .. })));
        let mut joined = match layered.max_by_key(|(run, _)| has_base(run)) {
            Some((model, &start)) => model.blank_like(-(start as isize), rows)?,
            None => Tensor::private(runs[0].dtype(), &[&[rows], runs[0].row_shape()].concat())?.into(),
        };
        runs.into_iter()
            .zip(starts)
            .try_for_each(|(run, start)| joined.take_rows(start, &run, 0..run.rows()))?;
        Ok(joined)
    }

    /// Takes the rows of the one that follows it, if that moves none.
    fn absorb(&mut self, next: &mut Self) -> bool {
        let rows = next.rows();
        let (Form::Layered(own), Some(Layer::OnDisk(next))) = (&mut self.0, next.layer_mut()) else {
            return false;
        };
        let is_joined = if let Layer::OnDisk(view) = &mut own.layer { view.absorb(next) } else { false };
        own.shape[0] += if is_joined { rows } else { 0 };
        is_joined
    }

    /// One of its kind with no row written, for so many rows of the variable from this `offset` on.
    fn blank_like(&self, offset: isize, rows: usize) -> Result<Self> {
        let layer = match self.layer().expect("it is not one tensor") {
            Layer::OnDisk(view) => Layer::OnDisk(view.blank(offset, rows)?),
            Layer::InMemory(it) if it.can_unpack() => {
                let room = Tensor::private(self.dtype(), &[&[rows], self.row_shape()].concat())?;
                Layer::InMemory(Overlay::within(it.base.shifted(offset), room)?)
            }
            Layer::InMemory(it) => Layer::InMemory(Overlay::growing(
                it.base.shifted(offset),
                self.dtype(),
                (rows, self.row_bytes()),
            )?),
        };
        Ok(self.with_layer(layer, rows))
    }

    /// Copies some of another's rows to those from `start` on, but for any that both have from the variable's first value.
    fn take_rows(&mut self, start: usize, from: &Self, rows: Range<usize>) -> Result<()> {
        let width = self.row_bytes();
        if let Some(tensor) = from.tensor() {
            self.put_range(start, &tensor.bytes()[rows.start * width..rows.end * width]);
            return Ok(());
        }
        if let Some(all) = self.bytes_mut() {
            return from.copy(&Wanted::Range(rows.clone()), &mut all[start * width..][..rows.len() * width]);
        }
        let wanted: Box<dyn Iterator<Item = Vec<usize>>> = match from.layer() {
            Some(Layer::InMemory(it)) if it.can_unpack() && !self.is_on_disk() => {
                Box::new(std::iter::once(it.stored_rows(rows.clone()).collect()))
            }
            _ => Box::new(from.stored_rows(rows.clone())),
        };
        for listed in wanted {
            for some in listed.chunks(MOVED_BYTES.div_ceil(width)) {
                let mut values = vec![0; some.len() * width];
                from.copy(&Wanted::Ascending(some), &mut values)?;
                self.prepare_to_write()?;
                self.put(some.iter().map(|row| start + row - rows.start).zip(values.chunks_exact(width)));
            }
        }
        Ok(())
    }

    /// Panics unless its parts agree. It may go through all its rows.
    pub fn assert_invariants(&self) {
        match self.layer() {
            Some(Layer::InMemory(overlay)) => overlay.assert_invariants(),
            Some(Layer::OnDisk(view)) => view.cache().assert_invariants(),
            None => {}
        }
    }
}

impl Layer {
    fn copy(&self, rows: &[usize], out: &mut [u8], is_use: bool) -> Result<()> {
        match self {
            Self::InMemory(overlay) => overlay.gather(rows, out).map(drop),
            Self::OnDisk(view) => view.copy(rows, out, is_use),
        }
    }
}
