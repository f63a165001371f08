//! An update's terms as prepared kernels over one tile of rows.

use std::ops::Range;

use smallvec::SmallVec;
use stepwise_graph::TensorType;
use stepwise_graph::ops::{Known, Prepared};
use stepwise_shard::{RowWrite, Shard};
use stepwise_tensor::kernels::prepared::Kernel;
use stepwise_tensor::{DType, Form, Result, Tensor};

use super::{RowUpdate, Term, unless_it_panics};
use crate::exchange::Sums;

/// About how much of each shard one tile of a fused update holds.
const TILE_BYTES: usize = 4 << 10;
/// The most rows in a tile, however narrow they are.
const MOST_TILE_ROWS: usize = 128;
/// An update is not fused if any of its terms takes more than this for one tile.
const MOST_CELL_BYTES: usize = 64 << 10;

pub(super) struct Formula {
    tile_rows: usize,
    /// What each input is for a tile.
    inputs: Vec<Value>,
    sums: Option<DType>,
    /// Each fills a cell of the scratch with so many bytes.
    steps: Vec<(Step, Cell)>,
    /// For each write, its cell and whether it adds.
    results: Vec<(Cell, bool)>,
    cells: usize,
    cell_bytes: usize,
}

#[derive(Clone)]
struct Value {
    form: Form,
    /// Otherwise it is the same for every row.
    has_rows: bool,
}

#[derive(Clone, Copy)]
struct Cell {
    index: usize,
    bytes: usize,
}

enum Step {
    Input(usize),
    Sums,
    Old(usize),
    Call(Kernel, SmallVec<[Cell; 2]>),
}

impl Value {
    fn rows(dtype: DType, rows: usize, row: &[usize]) -> Self {
        Self { form: Form { dtype, shape: [rows].iter().chain(row).copied().collect() }, has_rows: true }
    }
}

impl Formula {
    pub fn new(
        update: &RowUpdate,
        given: &[Tensor],
        sums: Option<&Sums>,
        shards: &[&mut Shard],
    ) -> Option<Self> {
        let widest = shards.iter().map(|shard| shard.value().row_bytes()).max()?;
        let tile_rows = TILE_BYTES.checked_div(widest)?.clamp(2, MOST_TILE_ROWS);
        let tile_of = |x: &Tensor| Value::rows(x.dtype(), tile_rows, x.row_shape());
        let input = |x: &Tensor| match x.shape().first() == Some(&given[0].len()) {
            true => tile_of(x),
            false => Value { form: Form::of(x), has_rows: false },
        };
        let inputs: Vec<Value> = given.iter().map(input).collect();
        let last_readers = last_readers(update);
        // For each cell, the last term that reads what it holds.
        let mut wanted_until: Vec<usize> = Vec::new();
        let (mut terms, mut steps): (Vec<(Value, Cell)>, _) = (Vec::new(), Vec::new());
        for (at, term) in update.terms.iter().enumerate() {
            let (value, step) = match *term {
                Term::Input(position) => (inputs[position].clone(), Step::Input(position)),
                Term::Sums => (Value::rows(sums?.dtype(), tile_rows, sums?.row()), Step::Sums),
                Term::Old(write) => (tile_of(shards[write].value()), Step::Old(write)),
                Term::Compute(ref pure, ref operands) => {
                    let (values, cells): (Vec<_>, SmallVec<_>) =
                        operands.iter().map(|&it| terms[it].clone()).unzip();
                    match prepare(pure, &values, tile_rows)? {
                        (value, Prepared::Call(kernel)) => (value, Step::Call(kernel, cells)),
                        (value, Prepared::View) => {
                            wanted_until[cells[0].index] = wanted_until[cells[0].index].max(last_readers[at]);
                            terms.push((value, cells[0]));
                            continue;
                        }
                    }
                }
            };
            let bytes = Tensor::bytes_for(value.form.dtype, &value.form.shape).ok();
            let bytes = bytes.filter(|bytes| (1..=MOST_CELL_BYTES).contains(bytes))?;
            let index = wanted_until.iter().position(|&reader| reader < at).unwrap_or(wanted_until.len());
            wanted_until.resize(wanted_until.len().max(index + 1), 0);
            wanted_until[index] = last_readers[at];
            steps.push((step, Cell { index, bytes }));
            terms.push((value, Cell { index, bytes }));
        }
        let result = |(&(_, term, adds), shard): (&(_, usize, bool), &&mut Shard)| {
            let (value, cell) = &terms[term];
            (value.has_rows && value.form == tile_of(shard.value()).form).then_some((*cell, adds))
        };
        let results = update.writes.iter().zip(shards).map(result).collect::<Option<_>>()?;
        // An odd number of lines, so that the cells do not compete for the same sets of the cache.
        let cell_bytes = (terms.iter().map(|(_, cell)| cell.bytes).max()?.div_ceil(64) | 1) * 64;
        let (sums, cells) = (sums.map(Sums::dtype), wanted_until.len());
        Some(Self { tile_rows, inputs, sums, steps, results, cells, cell_bytes })
    }

    pub fn has_rows(&self, input: usize) -> bool {
        self.inputs[input].has_rows
    }

    /// Whether it was prepared for inputs like these.
    pub fn takes(&self, given: &[Tensor], sums: Option<&Sums>) -> bool {
        let fits = |(Value { form, has_rows }, x): (&Value, &Tensor)| match has_rows {
            true => {
                form.dtype == x.dtype()
                    && x.shape().iter().eq([given[0].len()].iter().chain(&form.shape[1..]))
            }
            false => form.fits(x),
        };
        self.sums == sums.map(Sums::dtype) && self.inputs.iter().zip(given).all(fits)
    }

    /// Writes tiles until a kernel refuses one, and says how many rows they had.
    pub fn run(&self, given: &[Tensor], sums: Option<&Sums>, writes: &mut [RowWrite]) -> Result<usize> {
        let mut scratch = Tensor::scratch(DType::Bool, &[self.cells * self.cell_bytes])?;
        let mut cells: SmallVec<[&mut [u8]; 8]> = scratch.bytes_mut().chunks_mut(self.cell_bytes).collect();
        let count = given[0].len();
        writes.iter().for_each(|write| write.prefetch(0..self.tile_rows));
        for start in (0..count).step_by(self.tile_rows) {
            let tile = start..count.min(start + self.tile_rows);
            if self.run_tile(tile, given, sums, writes, &mut cells).is_none() {
                return Ok(start);
            }
        }
        Ok(count)
    }

    fn run_tile(
        &self,
        tile: Range<usize>,
        given: &[Tensor],
        sums: Option<&Sums>,
        writes: &mut [RowWrite],
        cells: &mut [&mut [u8]],
    ) -> Option<()> {
        let is_full = tile.len() == self.tile_rows;
        let used = |cell: &Cell| if is_full { cell.bytes } else { cell.bytes / self.tile_rows * tile.len() };
        // The next tile is fetched a little before each step, so that its misses overlap this one's arithmetic.
        let (share, mut fetched) = (self.tile_rows.div_ceil(self.steps.len()), tile.end);
        for (step, cell) in &self.steps {
            let coming = fetched..(fetched + share).min(tile.end + self.tile_rows);
            fetched = coming.end;
            writes.iter().for_each(|write| write.prefetch(coming.clone()));
            let whole = std::mem::take(&mut cells[cell.index]);
            let out = &mut whole[..cell.bytes];
            match *step {
                Step::Input(at) if !self.has_rows(at) => out.copy_from_slice(given[at].bytes()),
                Step::Input(at) => load(out, used(cell), |rows| {
                    rows.copy_from_slice(
                        &given[at].bytes()[tile.start * given[at].row_bytes()..][..rows.len()],
                    )
                }),
                Step::Sums => {
                    load(out, used(cell), |rows| sums.expect("it takes sums").fill(tile.clone(), rows))
                }
                Step::Old(write) => load(out, used(cell), |rows| writes[write].read(rows)),
                Step::Call(ref kernel, ref operands) => {
                    let operands = operands.iter().map(|it| &cells[it.index][..it.bytes]);
                    unless_it_panics(|| kernel(out, &SmallVec::<[&[u8]; 3]>::from_iter(operands)).ok())?;
                }
            }
            cells[cell.index] = whole;
        }
        for (write, (cell, adds)) in writes.iter_mut().zip(&self.results) {
            write.write(&cells[cell.index][..used(cell)], *adds);
        }
        Some(())
    }
}

/// Fills the `used` bytes of a tile. The last tile repeats its rows until it is full, so that kernels see only real values.
#[inline]
fn load(tile: &mut [u8], mut used: usize, fill: impl FnOnce(&mut [u8])) {
    fill(&mut tile[..used]);
    while used < tile.len() {
        tile.copy_within(..used.min(tile.len() - used), used);
        used *= 2;
    }
}

/// For each term, the last that reads it. The writes come after them all.
fn last_readers(update: &RowUpdate) -> Vec<usize> {
    let mut last = Vec::from_iter(0..update.terms.len());
    for (reader, term) in update.terms.iter().enumerate() {
        if let Term::Compute(_, operands) = term {
            operands.iter().for_each(|&operand| last[operand] = reader);
        }
    }
    update.writes.iter().for_each(|&(_, term, _)| last[term] = usize::MAX);
    last
}

/// An operation's result and kernel for a tile, if each row of that depends on no other row.
fn prepare(pure: &stepwise_graph::Pure, operands: &[Value], tile_rows: usize) -> Option<(Value, Prepared)> {
    let types = Vec::from_iter(operands.iter().map(|it| TensorType::fixed(it.form.dtype, &it.form.shape)));
    let types = Vec::from_iter(&types);
    let [output] = &pure.infer(&types).ok()?[..] else { return None };
    let form = Form {
        dtype: output.dtype,
        shape: output.dims.iter().map(|dim| dim.known()).collect::<Option<_>>()?,
    };
    let (rank, has_rows) =
        (types.iter().map(|ty| ty.dims.len()).max()?, operands.iter().any(|it| it.has_rows));
    let is_rowwise = || {
        operands.iter().all(|it| it.has_rows == (it.form.shape.len() == rank))
            && pure.is_rowwise(&types)
            && form.shape.first() == Some(&tile_rows)
    };
    (!has_rows || is_rowwise()).then_some(())?;
    let known = Vec::from_iter(operands.iter().map(|it| Known { form: &it.form, value: None }));
    let prepared = pure.prepare(&known, &form)?;
    Some((Value { form, has_rows }, prepared))
}
