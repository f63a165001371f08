//! Reads rows of a checkpoint's variables, from as few of its parts as it can.
//!
//! A row's value is that in the newest part which has it, or else its initializer's. So two checkpoints of one variable can differ
//! only in the rows of the parts that they do not share.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use futures_util::{StreamExt, TryStreamExt, stream};
use stepwise_checkpoint::{Outline, Store};
use stepwise_graph::Variable;
use stepwise_ledger::catalog::SavedVariable;
use stepwise_ledger::layers::Layers;
use stepwise_protocol::control::Recipe;
use stepwise_protocol::{Part, Piece, Rows};
use stepwise_tensor::Tensor;
use tokio::runtime::Runtime;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};

use crate::{Error, Result};

/// How many parts are read at once for one file of an export.
const PARTS_IN_FLIGHT: usize = 4;
/// A delta asks for the first so many bytes of the parts that it needs at its start.
const EARLY_BYTES: u64 = 256 << 20;
/// A delta has so many of those early requests for parts under way at once.
const EARLY_PARTS_IN_FLIGHT: usize = 16;
/// Rows that no part has are made by their initializer, in slices of about this size.
const INITIALIZED_BYTES: usize = 1 << 20;
/// Two such rows are made together if no more than this lies between them.
const INITIALIZED_GAP_BYTES: usize = 512;
/// The changed rows of a save span a whole shard, so an export holds them for long. Beyond this much it keeps them in temporary files.
const MOST_HELD_BYTES: usize = 512 << 20;

/// A part, and what has been read of it. The files that need it share it, and it goes with the last of them.
struct Shared {
    part: Part,
    piece: OnceCell<Piece>,
    outline: OnceCell<Outline>,
    room: OnceLock<OwnedSemaphorePermit>,
}

/// Hands out the parts of an export's slices.
#[derive(Default)]
pub(crate) struct Parts(HashMap<String, Arc<Shared>>);

/// What a range of a variable's rows is made of, in one checkpoint.
pub(crate) struct Stack<'a> {
    pub variable: &'a Variable,
    pub rows: Range<usize>,
    /// The ranges in which a row may be in no part.
    implicit: Vec<Range<usize>>,
    /// Oldest first.
    parts: Vec<Arc<Shared>>,
    /// Those of the whole variable, unless a save may leave a row out because it has become blank.
    layers: Option<&'a Layers>,
}

/// Parts that will be needed soon, in order.
pub(crate) struct Early(Vec<Weak<Shared>>);

impl Early {
    /// The first of those that each second stack has and the first lacks.
    pub fn of<'s>(pairs: impl Iterator<Item = (&'s Stack<'s>, &'s Stack<'s>)>) -> Self {
        let (mut seen, mut bytes) = (HashSet::new(), 0);
        let parts = pairs.flat_map(|(old, new)| new.beyond(old)).filter(|it| seen.insert(Arc::as_ptr(it)));
        let has_room = |it: &Arc<Shared>| {
            bytes += it.part.bytes;
            bytes <= EARLY_BYTES
        };
        Self(parts.take_while(has_room).map(|it| Arc::downgrade(&it)).collect())
    }
}

/// Whether values must be checked against their parts' checksums, which takes reading those whole.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Use {
    Shipping,
    /// They only show that other values have changed. Damage may make a row seem changed, which is safe, or unchanged, which is not.
    Comparing,
}

pub(crate) struct Reader<'a> {
    pub store: &'a Store,
    pub runtime: &'a Runtime,
    /// What is left of [`MOST_HELD_BYTES`].
    room: Arc<Semaphore>,
}

impl Parts {
    pub fn stack<'a>(&mut self, saved: &'a SavedVariable, rows: Range<usize>) -> Stack<'a> {
        let Recipe { source, implicit, saved: layers, .. } =
            saved.declaration.recipe_for_rows(Some(saved), rows.clone());
        let share = |part: Part| {
            let new = |_: &String| {
                Arc::new(Shared {
                    part: part.clone(),
                    piece: OnceCell::new(),
                    outline: OnceCell::new(),
                    room: OnceLock::new(),
                })
            };
            self.0.entry(part.path.clone()).or_insert_with_key(new).clone()
        };
        let parts = source.parts.into_iter().chain(layers).map(share).collect();
        let variable = &saved.declaration.variable;
        Stack { variable, rows, implicit, parts, layers: (!variable.is_sparse()).then_some(&saved.layers) }
    }
}

impl Stack<'_> {
    pub fn row_bytes(&self) -> usize {
        self.variable.row_shape().iter().product::<usize>() * self.variable.dtype.size()
    }

    /// Its parts that another lacks.
    fn beyond(&self, other: &Stack) -> Vec<Arc<Shared>> {
        let paths = HashSet::<_>::from_iter(other.parts.iter().map(|it| &it.part.path));
        self.parts.iter().filter(|it| !paths.contains(&it.part.path)).cloned().collect()
    }

    /// Whether it was saved on top of another, so that the parts which that lacks have every row that has changed.
    fn builds_on(&self, older: &Stack) -> bool {
        let top = older.layers.and_then(|it| it.iter().last());
        top.zip(self.layers).is_some_and(|(top, layers)| layers.iter().any(|it| it == top))
    }

    fn initialized(&self, rows: Range<usize>) -> Result<Tensor> {
        let Variable { name, dtype, shape, init, .. } = self.variable;
        init.rows(*dtype, shape, rows)
            .map_err(|error| Error::Damaged(format!("cannot make the rows of '{name}': {error}")))
    }
}

impl<'a> Reader<'a> {
    pub fn new(store: &'a Store, runtime: &'a Runtime) -> Self {
        Self { store, runtime, room: Arc::new(Semaphore::new(MOST_HELD_BYTES)) }
    }

    /// Writes a stack's rows over `zeros`, but for the first bytes, which are `skipped`, and any that do not fit.
    pub fn fill(&self, stack: &Stack, skipped: usize, zeros: &mut [u8]) -> Result<()> {
        let (width, first) = (stack.row_bytes(), stack.rows.start);
        let mut lay = |row: usize, values: &[u8]| {
            let place = (row - first) * width;
            let (start, end) = (place.max(skipped), (place + values.len()).min(skipped + zeros.len()));
            zeros[start - skipped..end - skipped].copy_from_slice(&values[start - place..end - place])
        };
        let stride = INITIALIZED_BYTES.div_ceil(width.max(1));
        for rows in stack.implicit.iter().filter(|_| !stack.variable.init.is_zero()) {
            for start in rows.clone().step_by(stride) {
                lay(start, stack.initialized(start..rows.end.min(start + stride))?.bytes());
            }
        }
        for Piece { rows, values } in self.pieces(stack, &stack.parts)? {
            let (held, values) = (positions(rows, &stack.rows), values.bytes());
            match rows {
                Rows::Range(_) if held.is_empty() => {}
                Rows::Range(rows) => {
                    lay(rows.start + held.start, &values[held.start * width..held.end * width])
                }
                Rows::Listed(ids) => {
                    let ids = ids.values::<i64>();
                    held.for_each(|at| lay(ids[at] as usize, &values[at * width..][..width]));
                }
            }
        }
        Ok(())
    }

    /// The ids of the rows that may differ between two stacks of the same rows of one variable. They ascend.
    pub fn suspects(&self, old: &Stack, new: &Stack) -> Result<Vec<i64>> {
        let mut parts = new.beyond(old);
        let newer = self.ids_in(new, &parts)?;
        if new.builds_on(old) || newer.len() == new.rows.len() {
            return Ok(newer);
        }
        parts.extend(old.beyond(new));
        self.ids_in(new, &parts)
    }

    /// It stops at a failure. Whoever needs that part reads it again, and reports why.
    pub fn read_early(&self, Early(parts): Early) {
        let read = async |part: Weak<Shared>| {
            if let Some(shared) = part.upgrade() {
                shared.piece.get_or_try_init(|| self.read(&shared)).await?;
            }
            Result::Ok(())
        };
        let _ = self.runtime.block_on(
            stream::iter(parts).map(read).buffer_unordered(EARLY_PARTS_IN_FLIGHT).try_collect::<()>(),
        );
    }

    /// The ids of the rows that a stack's parts have. They ascend.
    pub fn written(&self, stack: &Stack) -> Result<Vec<i64>> {
        self.ids_in(stack, &stack.parts)
    }

    fn ids_in(&self, stack: &Stack, parts: &[Arc<Shared>]) -> Result<Vec<i64>> {
        if parts.is_empty() {
            return Ok(Vec::new());
        }
        let (first, mut marks) = (stack.rows.start, vec![0u64; stack.rows.len().div_ceil(64)]);
        let mut mark = |row: usize| marks[(row - first) / 64] |= 1 << ((row - first) % 64);
        for Piece { rows, .. } in self.pieces(stack, parts)? {
            let held = positions(rows, &stack.rows);
            match rows {
                Rows::Range(rows) => held.for_each(|at| mark(rows.start + at)),
                Rows::Listed(ids) => ids.values::<i64>()[held].iter().for_each(|&id| mark(id as usize)),
            }
        }
        let mut ids = Vec::new();
        for (at, mut word) in marks.into_iter().enumerate() {
            while word != 0 {
                ids.push((first + 64 * at) as i64 + i64::from(word.trailing_zeros()));
                word &= word - 1;
            }
        }
        Ok(ids)
    }

    /// Makes `values` those of the rows with these ids, which ascend. Says whether all that it read has been checked.
    pub fn gather(&self, stack: &Stack, ids: &[i64], purpose: Use, values: &mut Vec<u8>) -> Result<bool> {
        let (width, mut is_checked) = (stack.row_bytes(), true);
        let mut is_found = vec![false; ids.len()];
        values.clear();
        values.resize(ids.len() * width, 0);
        for shared in stack.parts.iter().rev() {
            let spanned = within(ids, &shared.part.span);
            if is_found[spanned.clone()].iter().all(|&it| it) {
                continue;
            }
            let (mut wanted, mut held) = (Vec::new(), Vec::new());
            let mut pair = |rows: &Rows| {
                each_match(rows, &ids[spanned.clone()], |at, position| {
                    if !std::mem::replace(&mut is_found[spanned.start + at], true) {
                        wanted.push(spanned.start + at);
                        held.push(position);
                    }
                })
            };
            let mut put =
                |at: usize, row: &[u8]| values[at * width..][..width].copy_from_slice(&row[..width]);
            if purpose == Use::Shipping || shared.piece.initialized() {
                let piece = self.runtime.block_on(self.piece(stack, shared))?;
                pair(&piece.rows);
                wanted
                    .iter()
                    .zip(held)
                    .for_each(|(&at, position)| put(at, &piece.values.bytes()[position * width..]));
            } else {
                is_checked = false;
                let outline = shared.outline.get_or_try_init(|| self.store.outline_part(&shared.part, width));
                let outline = self.runtime.block_on(outline)?;
                pair(outline.rows());
                let rows = self.runtime.block_on(self.store.peek_rows(&shared.part, outline, &held))?;
                wanted.iter().enumerate().for_each(|(position, &at)| put(at, &rows[position * width..]));
            }
        }
        let rest: Vec<_> =
            (0..ids.len()).filter(|&at| !is_found[at] && !stack.variable.init.is_zero()).collect();
        let is_near = |&one: &usize, &next: &usize| {
            (ids[next] - ids[one] - 1) as usize * width <= INITIALIZED_GAP_BYTES
        };
        let stride = INITIALIZED_BYTES.div_ceil(width + INITIALIZED_GAP_BYTES);
        for near in rest.chunk_by(is_near).flat_map(|near| near.chunks(stride)) {
            let first = ids[near[0]] as usize;
            let made = stack.initialized(first..ids[near[near.len() - 1]] as usize + 1)?;
            for &at in near {
                values[at * width..][..width]
                    .copy_from_slice(&made.bytes()[(ids[at] as usize - first) * width..][..width]);
            }
        }
        Ok(is_checked)
    }

    fn pieces<'p>(&self, stack: &Stack, parts: &'p [Arc<Shared>]) -> Result<Vec<&'p Piece>> {
        let reads = stream::iter(parts).map(|shared| self.piece(stack, shared));
        self.runtime.block_on(reads.buffered(PARTS_IN_FLIGHT).try_collect())
    }

    async fn read(&self, shared: &Shared) -> Result<Piece> {
        let mut piece = self.store.read_part(&shared.part).await?;
        if let Rows::Listed(ids) = &mut piece.rows {
            match self.room.clone().try_acquire_many_owned(shared.part.bytes.try_into().unwrap_or(u32::MAX)) {
                Ok(room) => _ = shared.room.set(room),
                Err(_) => [ids, &mut piece.values].into_iter().try_for_each(spill)?,
            }
        }
        Ok(piece)
    }

    async fn piece<'p>(&self, stack: &Stack<'_>, shared: &'p Shared) -> Result<&'p Piece> {
        let piece = shared.piece.get_or_try_init(|| self.read(shared)).await?;
        if (piece.values.dtype(), piece.values.row_shape())
            != (stack.variable.dtype, stack.variable.row_shape())
        {
            return Err(Error::Damaged(format!(
                "the part {} does not fit '{}'",
                shared.part.path, stack.variable.name
            )));
        }
        Ok(piece)
    }
}

fn spill(tensor: &mut Tensor) -> Result<()> {
    let failure = |error| Error::File("cannot use a temporary file".into(), std::io::Error::other(error));
    let mut spilled = Tensor::spilled(tensor.dtype(), tensor.shape()).map_err(failure)?;
    spilled.bytes_mut().copy_from_slice(tensor.bytes());
    *tensor = spilled;
    Ok(())
}

/// The positions among ascending `ids` of those in a range.
fn within(ids: &[i64], range: &Range<usize>) -> Range<usize> {
    ids.partition_point(|&id| (id as usize) < range.start)
        ..ids.partition_point(|&id| (id as usize) < range.end)
}

/// The positions among a part's rows of those in a range.
fn positions(rows: &Rows, range: &Range<usize>) -> Range<usize> {
    match rows {
        Rows::Listed(ids) => within(ids.values::<i64>(), range),
        Rows::Range(rows) => {
            let position = |row: usize| row.clamp(rows.start, rows.end) - rows.start;
            position(range.start)..position(range.end)
        }
    }
}

/// Calls `found` with the position among `ids`, and then among a part's `rows`, of each row that is in both.
fn each_match(rows: &Rows, ids: &[i64], mut found: impl FnMut(usize, usize)) {
    let held = match rows {
        Rows::Range(rows) => {
            return within(ids, rows).for_each(|at| found(at, ids[at] as usize - rows.start));
        }
        Rows::Listed(held) => held.values::<i64>(),
    };
    let (mut at, mut position) = (0, 0);
    while at < ids.len() && position < held.len() {
        match ids[at].cmp(&held[position]) {
            std::cmp::Ordering::Less => at += count_below(&ids[at..], held[position]),
            std::cmp::Ordering::Greater => position += count_below(&held[position..], ids[at]),
            std::cmp::Ordering::Equal => {
                found(at, position);
                (at, position) = (at + 1, position + 1);
            }
        }
    }
}

/// A galloping search, whose time follows its answer. Either list may be far longer than the other.
fn count_below(ascending: &[i64], bound: i64) -> usize {
    let mut end = 1;
    while end < ascending.len() && ascending[end] < bound {
        end *= 2;
    }
    end / 2 + ascending[end / 2..end.min(ascending.len())].partition_point(|&id| id < bound)
}
