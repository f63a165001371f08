//! Reading examples from files.
//!
//! The operation or its inputs name the files and their exact contents, so a batch is a function of those inputs alone and
//! is planned like any other. Only the reading is not done here: whoever runs the graph lends it a reader.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stepwise_tensor::{DType, Result, Tensor, TensorError, ensure, kernels};

use super::Outputs;
use super::operation::{Inputs, Operation, leading};
use crate::{Dim, TensorType};

/// Each so many of a dataset's files and columns count as an operation, wherever a limit counts those in branches and loops.
const FILES_AN_OPERATION: usize = 16;

/// `(position, lane)` to each column's values, and after a bag's values its int64 lengths.
///
/// A third input, if there is one, chooses the files that the position is counted in. It has a bit for each, in int64 words.
/// If the dataset has no files, it is *followed*, and that input is a queue of [`Segment`]s.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReadBatch {
    /// What to read.
    pub dataset: Arc<Dataset>,
}

/// Some columns of some Parquet files, and the order to go through them in.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dataset {
    /// An absolute path or an `s3://` URL, with no credentials.
    pub folder: String,
    /// The files, in order of name.
    pub files: Vec<DataFile>,
    /// What to take from each.
    pub columns: Vec<Column>,
    /// How many readers share each batch. Each has its own stretch of the rows.
    pub lanes: u32,
    /// The most rows that a lane gives at once.
    pub batch_rows: u32,
    /// Whether an epoch leaves out the rows that would not fill a batch.
    pub drop_remainder: bool,
    /// How many consecutive rows a lane reads, holds and shuffles together.
    pub window_rows: u32,
    /// How an epoch goes through the rows.
    pub sequence: Sequence,
}

/// The order of an epoch's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sequence {
    /// Each lane goes through its own stretch of the files, in order.
    Stretches,
    /// The same, with the files, the windows and each window's rows shuffled by this seed.
    Shuffled(u64),
    /// The lanes take windows in turn, so that they go through the files together. A seed shuffles only each window's rows.
    Time(Option<u64>),
}

/// A file as it was when the graph was built. One that no longer matches is not read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DataFile {
    /// Its path in the folder.
    pub name: String,
    /// How many examples it holds.
    pub rows: u64,
    /// A hash of its size and its footer.
    pub footer: u64,
    /// A hash of its time of modification or its ETag, unless that is not to be compared.
    pub stamp: Option<u64>,
}

/// One column, and what it becomes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Column {
    /// Its name in the files. A field of a struct is `outer.inner`. One that ends in `=` is sought only among the folders' names.
    pub name: String,
    /// The type of the tensor.
    pub dtype: DType,
    /// What each row holds.
    pub cell: Cell,
    /// What each value becomes.
    pub reading: Reading,
    /// What stands for a null, as the little-endian bits of a `dtype`. With none, a null is an error.
    /// A file that lacks the column has only nulls in it.
    pub default: Option<u64>,
}

/// What a value becomes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reading {
    /// The number that it is.
    Number,
    /// Its hash, modulo this.
    Hashed(u64),
    /// `first` plus its hash modulo `count`.
    Ids {
        /// The least id.
        first: u64,
        /// How many ids there are.
        count: u64,
        /// What it is hashed as. With none, that is whatever the file has.
        form: Option<IdForm>,
    },
    /// An integer's 64 bits, or else a hash of the text.
    Key,
    /// A time, in units of so many nanoseconds, rounded down.
    Time(u64),
}

/// One of the two ways to write an id, which hash differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum IdForm {
    /// Text that spells an integer is hashed as that integer.
    Integer,
    /// An integer is hashed as its decimal digits.
    Text,
}

/// Which batch a step asks for.
#[derive(Clone, Copy, Debug)]
pub struct BatchAddress<'a> {
    /// How many batches come before it.
    pub position: u64,
    /// Whose share it is.
    pub lane: u32,
    /// The files that the position is counted in.
    pub files: Files<'a>,
    /// The segment after those, if they are a segment and the queue has another.
    pub next: Option<Segment<'a>>,
}

/// The files that a position is counted in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Files<'a> {
    /// The dataset's own.
    All,
    /// A bit for each of those.
    Chosen(&'a [i64]),
    /// Those that a followed dataset took in together.
    Segment(Segment<'a>),
}

/// Some files that are read once, as an epoch of them would be. In a queue it is `first`, `end`, the length of `files`, and those.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Segment<'a> {
    /// The position of its first batch.
    pub first: u64,
    /// That after its last.
    pub end: u64,
    /// A JSON list of [`DataFile`]s, in little-endian words.
    pub files: &'a [i64],
}

impl<'a> Segment<'a> {
    /// Those in a queue, as far as it is well formed.
    fn all(mut queue: &'a [i64]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let (&[first, end, length], rest) = queue.split_first_chunk()?;
            let files;
            (files, queue) = rest.split_at_checked(length.try_into().ok()?)?;
            Some(Self { first: first.try_into().ok()?, end: end.try_into().ok()?, files })
        })
    }
}

/// What one row of a column holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Cell {
    /// One value.
    Scalar,
    /// A list of exactly this many.
    Vector(u32),
    /// A list of any length.
    Bag,
    /// A list of any length, which is cut or padded to one length.
    Padded(Padding),
}

/// How lists are brought to one length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Padding {
    /// How many values each row gets.
    pub length: u32,
    /// What fills a short list, as the little-endian bits of the column's type.
    pub fill: u64,
    /// Whether a long list keeps its last values, and not its first.
    pub keeps_last: bool,
    /// Whether the fill goes before a short list's values, and not after them.
    pub fills_front: bool,
}

impl Dataset {
    /// The rows in all the files.
    pub fn rows(&self) -> u64 {
        self.files.iter().fold(0, |rows, file| rows.saturating_add(file.rows))
    }

    /// The batches in an epoch.
    pub fn batches(&self) -> u64 {
        if self.drop_remainder {
            self.rows() / self.whole_batch()
        } else {
            self.rows().div_ceil(self.whole_batch())
        }
    }

    /// Whether every lane gives `batch_rows` every time.
    pub fn is_even(&self) -> bool {
        self.drop_remainder || self.rows().is_multiple_of(self.whole_batch())
    }

    /// The same with only the files whose bits are set.
    pub fn only(&self, chosen: &[i64]) -> Result<Self> {
        let is_chosen = |at: usize| chosen.get(at / 64).is_some_and(|word| word >> (at % 64) & 1 == 1);
        let files = self.files.iter().enumerate().filter(|&(at, _)| is_chosen(at));
        self.with(files.map(|(_, file)| file.clone()).collect())
    }

    /// The same with other files.
    pub fn with(&self, files: Vec<DataFile>) -> Result<Self> {
        let part = Self { files, folder: self.folder.clone(), columns: self.columns.clone(), ..*self };
        part.check_rows().map(|()| part)
    }

    /// The memory that this description takes. Each replica's instruction has a copy.
    pub(super) fn bytes(&self) -> u64 {
        let names = self.files.iter().map(|file| &file.name).chain(self.columns.iter().map(|it| &it.name));
        let text: usize = names.chain([&self.folder]).map(String::len).sum();
        (size_of_val(&self.files[..]) + size_of_val(&self.columns[..]) + text) as u64
    }

    /// How many operations would take as long to decode.
    pub(super) fn operations(&self) -> u64 {
        ((self.files.len() + self.columns.len()) / FILES_AN_OPERATION) as u64
    }

    fn whole_batch(&self) -> u64 {
        u64::from(self.lanes) * u64::from(self.batch_rows)
    }

    fn check_rows(&self) -> Result<()> {
        ensure!(self.rows() < 1 << 62 && self.batches() > 0, "{} rows make no batch", self.rows());
        Ok(())
    }

    fn check(&self) -> Result<()> {
        ensure!(self.whole_batch() > 0, "a batch needs at least one row in each of at least one lane");
        ensure!(self.window_rows >= self.batch_rows, "a window must hold a lane's batch");
        ensure!(!self.columns.is_empty(), "it needs at least one column");
        for Column { name, dtype, cell, reading, default } in &self.columns {
            let most = if *dtype == DType::I32 { 1 << 31 } else { 1 << 63 };
            let fits =
                |first: u64, count| dtype.is_integer() && count > 0 && first.saturating_add(count) <= most;
            let is_sound = match *reading {
                Reading::Number => true,
                Reading::Hashed(count) => fits(0, count),
                Reading::Ids { first, count, .. } => fits(first, count),
                Reading::Key => *dtype == DType::I64,
                Reading::Time(unit) => *dtype == DType::I64 && unit > 0,
            };
            ensure!(is_sound, "the values of column '{name}' do not fit {dtype}");
            ensure!(*dtype != DType::Bool || *default <= Some(1), "column '{name}' has a bad default");
            let fill = if let Cell::Padded(padding) = cell { padding.fill } else { 0 };
            ensure!(*dtype != DType::Bool || fill <= 1, "column '{name}' has a bad fill");
        }
        Ok(())
    }
}

impl ReadBatch {
    /// The batch that the operation's inputs name.
    pub fn address<'a>(&self, inputs: &'a [Tensor]) -> Result<BatchAddress<'a>> {
        let ([position, lane], rest) = leading(inputs)?;
        let (position, lane) = (kernels::integer_scalar(position)?, kernels::integer_scalar(lane)?);
        ensure!(position >= 0, "a position cannot be {position}");
        ensure!((0..i64::from(self.dataset.lanes)).contains(&lane), "there is no lane {lane}");
        ensure!(rest.iter().all(|chosen| chosen.dtype() == DType::I64), "files are chosen by int64 words");
        let position = position as u64;
        let (files, next) = match rest.first().map(|words| words.values::<i64>()) {
            None => (Files::All, None),
            Some(queue) if self.dataset.files.is_empty() => {
                let mut segments = Segment::all(queue).skip_while(|it| it.end <= position);
                let own = segments.next().filter(|it| it.first <= position);
                let absent = || TensorError::Invalid(format!("no file that was taken has batch {position}"));
                (Files::Segment(own.ok_or_else(absent)?), segments.next())
            }
            Some(bits) => (Files::Chosen(bits), None),
        };
        Ok(BatchAddress { position, lane: lane as u32, files, next })
    }
}

impl Operation for ReadBatch {
    fn infer(&self, mut inputs: Inputs<'_>) -> Result<Vec<TensorType>> {
        let chooses = inputs.exactly::<3>().is_ok_and(|[.., chosen]| chosen.dtype == DType::I64);
        if !chooses {
            inputs.exactly::<2>()?;
        }
        inputs.take_shape(&[None, None])?;
        let dataset = &self.dataset;
        dataset.check()?;
        if !(chooses && dataset.files.is_empty()) {
            dataset.check_rows()?;
        }
        let is_even = if chooses { dataset.drop_remainder } else { dataset.is_even() };
        let rows = if is_even { Dim::Known(dataset.batch_rows as usize) } else { Dim::Unknown };
        let types = dataset.columns.iter().flat_map(|&Column { dtype, cell, .. }| match cell {
            Cell::Scalar => vec![TensorType { dtype, dims: vec![rows] }],
            Cell::Vector(length) | Cell::Padded(Padding { length, .. }) => {
                vec![TensorType { dtype, dims: vec![rows, Dim::Known(length as usize)] }]
            }
            Cell::Bag => vec![
                TensorType { dtype, dims: vec![Dim::Unknown] },
                TensorType { dtype: DType::I64, dims: vec![rows] },
            ],
        });
        Ok(types.collect())
    }

    fn eval(&self, _: &mut [Tensor]) -> Result<Outputs> {
        Err(TensorError::Invalid(
            "data cannot be read here; take the batch outside any branch or loop".into(),
        ))
    }

    fn can_fail(&self) -> bool {
        true
    }
}
