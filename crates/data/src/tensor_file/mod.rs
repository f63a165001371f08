//! Rows of one tensor in a safetensors file. Everything here blocks.

mod entries;

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use serde::Deserialize;
use stepwise_graph::Fit;
use stepwise_tensor::{DType, Tensor};

use self::entries::Entries;
use crate::object::Object;
use crate::watchdog::blocking;
use crate::{DataError, Result, Roots};

/// The size of the number that begins a safetensors file, and gives the length of its header.
const LENGTH_BYTES: u64 = size_of::<u64>() as u64;
/// The longest header of a safetensors file that is read.
const MOST_HEADER_BYTES: u64 = 32 << 20;
/// The headers of safetensors files that a task is reading for one user take about this much at most. Those that it keeps take as much again.
const HEADER_ROOM_BYTES: usize = 6 << 20;
/// A read of a header looks for room this many times before it is given back.
const LOOKS_FOR_ROOM: usize = 200;
/// The pause between two looks for room for a header.
const PAUSE_FOR_ROOM: Duration = Duration::from_millis(10);
/// At most this many of one user's reads wait for room for a header on a task. Each holds one of the threads that all users' loads share.
const MOST_WAITING_FOR_ROOM: usize = 64;
/// A wait for room for a header counts as progress for this long after the room has changed hands.
const HANDOVER_LASTS: Duration = Duration::from_secs(4);
/// A tensor is read from a safetensors file in pieces of this size.
const READ_BYTES: usize = 64 << 20;
const FOREIGN: &str = "it is not a safetensors file";

/// A request for some rows of a tensor, which are to go into a variable.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TensorRead {
    /// An absolute path, or an `s3://` URL.
    pub path: String,
    /// The tensor's name in the file.
    pub tensor: String,
    /// The variable's type.
    pub dtype: DType,
    /// The variable's whole shape, which the tensor must fit in.
    pub shape: Vec<usize>,
    /// The rows that are wanted. A scalar is row 0. Asking for none, of a variable that has some, only shows that the file answers.
    pub rows: Range<usize>,
    /// How the tensor must fit in the variable.
    pub fit: Fit,
    /// Whether a file that lacks the tensor gives no rows, and not an error.
    pub is_optional: bool,
}

/// What a [`TensorRead`] gave.
#[derive(Clone, Debug, PartialEq)]
pub struct TensorRows {
    /// Those of the rows that the tensor has. A scalar has shape `[1]` here.
    pub values: Tensor,
    /// Differs if the file has been written or replaced.
    pub stamp: u64,
}

/// One file's header, which the reads of one warm start share. It grows with the number of tensors, and so do they.
#[derive(Default)]
pub struct HeaderCache {
    last: Mutex<Option<Header>>,
    room: Arc<HeaderRoom>,
}

/// The memory that one user's headers take. Even a tiny tensor may be in a file whose header is large.
#[derive(Default)]
pub struct HeaderRoom {
    reading_bytes: Arc<AtomicUsize>,
    kept_bytes: Arc<AtomicUsize>,
    waiting_reads: Arc<AtomicUsize>,
    /// When a read that had found the room empty last gave its rows. That stops if a read hangs in the room, or if all fail.
    changed_hands_at: Mutex<Option<Instant>>,
}

/// Part of one of a [`HeaderRoom`]'s counts, until it is dropped.
struct Share {
    count: Arc<AtomicUsize>,
    amount: usize,
    /// Whether there was no other when it was taken.
    was_alone: bool,
}

/// Where a tensor is in its file.
struct Found {
    /// It has none if it is optional and the file lacks it.
    entry: Option<Entry>,
    data_start: u64,
    /// Whether the header was read for it, in a room that had been empty.
    had_empty_room: bool,
}

struct Header {
    /// That of the file which it was read from.
    stamp: u64,
    memory: Share,
    entries: Entries,
    /// Where the data that the entries refer to starts.
    data_start: u64,
}

#[derive(Deserialize)]
struct Entry {
    dtype: String,
    shape: Vec<usize>,
    data_offsets: (u64, u64),
}

impl TensorRead {
    /// Reads the rows, if `roots` allow it.
    pub fn perform(self, roots: &Arc<Roots>, header: Arc<HeaderCache>) -> Result<TensorRows> {
        let folder = self.path.rsplit_once('/').map_or("", |(folder, _)| folder).to_string();
        roots.watch(&folder, move |roots| self.open_and_read(roots, &header))
    }

    fn open_and_read(&self, roots: &Roots, header: &HeaderCache) -> Result<TensorRows> {
        let object = roots.open(&self.path)?;
        let failure = |why: String| match object.outage.get() {
            Some(outage) => DataError::unreachable(&self.path, outage),
            None => DataError::file(&self.path, why),
        };
        if self.rows.is_empty() && self.shape.first() != Some(&0) {
            Header::length(&object).map_err(failure)?;
            return Ok(TensorRows { values: self.no_rows()?, stamp: stamp_of(&object) });
        }
        let Some(found) = header.find(&object, self).map_err(failure)? else {
            return Err(header.room.refusal(&self.path, Instant::now()));
        };
        let values = match found.entry {
            Some(entry) => self.read_from(&object, entry, found.data_start).map_err(failure)?,
            None => self.no_rows()?,
        };
        if found.had_empty_room {
            *header.room.changed_hands_at() = Some(Instant::now());
        }
        Ok(TensorRows { values, stamp: stamp_of(&object) })
    }

    fn no_rows(&self) -> Result<Tensor> {
        Ok(Tensor::zeros(self.dtype, &[&[0], self.shape.get(1..).unwrap_or_default()].concat())?)
    }

    fn read_from(
        &self,
        object: &Object,
        entry: Entry,
        data_start: u64,
    ) -> std::result::Result<Tensor, String> {
        let name = &self.tensor;
        let stored = match entry.dtype.as_str() {
            "BOOL" => DType::Bool,
            "I32" => DType::I32,
            "I64" => DType::I64,
            "F16" => DType::F16,
            "BF16" => DType::BF16,
            "F32" => DType::F32,
            "F64" => DType::F64,
            other => return Err(format!("'{name}' holds {other}, and the variable {}", self.dtype)),
        };
        let ends = [stored, self.dtype];
        let is_converted =
            ends != ends.map(DType::widened) && ends.iter().all(|end| end.widened().is_float());
        let dtype = if is_converted { self.dtype } else { stored };
        self.fit
            .check((dtype, &entry.shape), (self.dtype, &self.shape))
            .map_err(|why| format!("'{name}' {why}"))?;
        let (start, end) = entry.data_offsets;
        let bytes = Tensor::bytes_for(stored, &entry.shape).map_err(|error| error.to_string())?;
        if end.checked_sub(start) != Some(bytes as u64) || end > object.bytes - data_start {
            return Err(format!("'{name}' does not fit its place, so the file is damaged or cut short"));
        }
        let mut shape = if entry.shape.is_empty() { vec![1] } else { entry.shape };
        let rows = self.rows.start.min(shape[0])..self.rows.end.min(shape[0]);
        shape[0] = rows.len();
        let mut values = Tensor::private(dtype, &shape).map_err(|error| error.to_string())?;
        let mut offset =
            data_start + start + (rows.start * values.row_bytes() / dtype.size() * stored.size()) as u64;
        for chunk in
            values.bytes_mut().chunks_mut(READ_BYTES / stored.size().max(dtype.size()) * dtype.size())
        {
            let end = offset + (chunk.len() / dtype.size() * stored.size()) as u64;
            let read = object.read(offset..end).map_err(|error| error.to_string())?;
            match stored == dtype {
                true => chunk.copy_from_slice(&read),
                false => {
                    convert((stored, &read), (dtype, chunk)).map_err(|error| format!("'{name}' {error}"))?
                }
            }
            offset = end;
        }
        if dtype == DType::Bool {
            values.bytes_mut().iter_mut().for_each(|byte| *byte = u8::from(*byte != 0));
        }
        match object.has_changed() {
            Ok(false) => Ok(values),
            Ok(true) => Err("it changed while it was being read".into()),
            Err(error) => Err(error.to_string()),
        }
    }
}

/// Casts floats a few at a time, and refuses any that would become infinite.
fn convert((from, source): (DType, &[u8]), (to, target): (DType, &mut [u8])) -> stepwise_tensor::Result<()> {
    use stepwise_tensor::kernels::cast;
    const AT_A_TIME: usize = 4096;
    let infinities = |x: &Tensor| {
        cast(x, DType::F64).map(|wide| wide.values::<f64>().iter().filter(|x| x.is_infinite()).count())
    };
    for (source, target) in
        source.chunks(AT_A_TIME * from.size()).zip(target.chunks_mut(AT_A_TIME * to.size()))
    {
        let mut values = Tensor::private(from, &[source.len() / from.size()])?;
        values.bytes_mut().copy_from_slice(source);
        let converted = cast(&values, to)?;
        let fits = to.is_float() || infinities(&converted)? == infinities(&values)?;
        stepwise_tensor::ensure!(fits, "has a value that is too large for {to}");
        target.copy_from_slice(converted.bytes());
    }
    Ok(())
}

impl HeaderCache {
    /// An empty one, for a user who has this room.
    pub fn within(room: Arc<HeaderRoom>) -> Self {
        Self { last: Mutex::default(), room }
    }

    /// Looks a tensor up. The header is read unless it has been kept. `None` if there is no room for that yet.
    fn find(&self, object: &Object, read: &TensorRead) -> std::result::Result<Option<Found>, String> {
        // Whoever has the lock may be hung.
        let lock = || blocking(|| self.last.lock()).unwrap_or_else(PoisonError::into_inner);
        let look_up = |header: &Header, had_empty_room| {
            let entry = header.entries.find(object, &read.tensor)?;
            if entry.is_none() && !read.is_optional {
                return Err(header.entries.lack_of(&read.tensor));
            }
            Ok(Some(Found { entry, data_start: header.data_start, had_empty_room }))
        };
        let is_current = |header: &&Header| header.stamp == stamp_of(object);
        if let Some(header) = lock().as_ref().filter(is_current) {
            return look_up(header, false);
        }
        // Rule: nobody waits for room with the lock, since those behind would take the folder for hung, and for every user.
        let length = Header::length(object)?;
        let Some(memory) = self.room.await_reading(length, std::thread::sleep) else { return Ok(None) };
        let mut last = lock();
        if let Some(header) = last.as_ref().filter(is_current) {
            return look_up(header, false);
        }
        *last = None;
        let header = Header::read(object, length, memory)?;
        let found = look_up(&header, header.memory.was_alone);
        *last = Share::of(&self.room.kept_bytes, header.entries.bytes(), HEADER_ROOM_BYTES)
            .map(|memory| Header { memory, ..header });
        found
    }
}

impl HeaderRoom {
    /// Room to read a header whose text has this length, unless none comes free in time.
    fn await_reading(&self, length: u64, mut sleep: impl FnMut(Duration)) -> Option<Share> {
        let look = || Share::of(&self.reading_bytes, Entries::most_bytes(length), HEADER_ROOM_BYTES);
        look().or_else(|| {
            let _place = Share::of(&self.waiting_reads, 1, MOST_WAITING_FOR_ROOM)?;
            (1..LOOKS_FOR_ROOM).find_map(|_| {
                sleep(PAUSE_FOR_ROOM);
                look()
            })
        })
    }

    /// What a read of `path` is told if it has found no room.
    fn refusal(&self, path: &str, now: Instant) -> DataError {
        match *self.changed_hands_at() {
            Some(at) if now - at < HANDOVER_LASTS => DataError::Crowded(path.into()),
            _ => DataError::unreachable(path, "too many of your files' headers are being read"),
        }
    }

    fn changed_hands_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.changed_hands_at.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Share {
    /// The first may be of more than `most`.
    fn of(count: &Arc<AtomicUsize>, amount: usize, most: usize) -> Option<Self> {
        let add = |held| Some(held + amount).filter(|&wanted| held == 0 || wanted <= most);
        let held = count.fetch_update(Relaxed, Relaxed, add).ok()?;
        Some(Self { count: count.clone(), amount, was_alone: held == 0 })
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.count.fetch_sub(self.amount, Relaxed);
    }
}

impl Header {
    fn length(object: &Object) -> std::result::Result<u64, String> {
        let read = |range| object.read(range).map_err(|error| error.to_string());
        if object.bytes < LENGTH_BYTES {
            return Err(FOREIGN.into());
        }
        let length = u64::from_le_bytes(read(0..LENGTH_BYTES)?[..].try_into().map_err(|_| FOREIGN)?);
        if length > object.bytes - LENGTH_BYTES {
            return Err(FOREIGN.into());
        }
        if length > MOST_HEADER_BYTES {
            return Err(format!("its header has {length} bytes, and at most {MOST_HEADER_BYTES} are read"));
        }
        Ok(length)
    }

    fn read(object: &Object, length: u64, memory: Share) -> std::result::Result<Self, String> {
        let data_start = LENGTH_BYTES + length;
        let entries = Entries::read(object, LENGTH_BYTES..data_start)?;
        Ok(Self { stamp: stamp_of(object), memory, entries, data_start })
    }
}

fn stamp_of(object: &Object) -> u64 {
    object.stamp ^ object.bytes.rotate_left(32)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes a file with one tiny tensor, and gives a read of that.
    fn tiny_file(folder: &tempfile::TempDir) -> (TensorRead, Arc<Roots>) {
        let (root, text) =
            (folder.path().to_str().unwrap(), br#"{"t":{"dtype":"BOOL","shape":[1],"data_offsets":[0,1]}}"#);
        let path = format!("{root}/file");
        std::fs::write(&path, [&(text.len() as u64).to_le_bytes()[..], text, &[1]].concat()).unwrap();
        let roots = Arc::new(Roots::default().allow(&[root.into()]).unwrap());
        (
            TensorRead {
                path,
                tensor: "t".into(),
                dtype: DType::Bool,
                shape: vec![1],
                rows: 0..1,
                fit: Fit::Exact,
                is_optional: false,
            },
            roots,
        )
    }

    #[test]
    fn a_wait_for_room_is_excused_only_while_the_room_changes_hands() {
        let folder = tempfile::tempdir().unwrap();
        let ((read, roots), room) = (tiny_file(&folder), Arc::new(HeaderRoom::default()));
        let perform =
            |read: &TensorRead| read.clone().perform(&roots, HeaderCache::within(room.clone()).into());
        let is_excused = |now| matches!(room.refusal("file", now), DataError::Crowded(_));

        let hung = Share::of(&room.reading_bytes, 1, HEADER_ROOM_BYTES);
        perform(&read).unwrap();
        drop(hung);
        perform(&TensorRead { dtype: DType::I64, ..read.clone() }).unwrap_err();
        let began = Instant::now();
        assert!(!is_excused(began));

        perform(&read).unwrap();
        assert!(is_excused(began) && !is_excused(Instant::now() + HANDOVER_LASTS));
    }

    #[test]
    fn only_so_many_of_a_users_reads_hold_threads_while_they_wait_for_room() {
        /// Begins another read while each waits, and gives how many then wait.
        fn waiting(room: &HeaderRoom, reads: usize) -> usize {
            let mut count = 0;
            let sleep = |_| count = if count > 0 { count } else { 1 + waiting(room, reads - 1) };
            assert!(reads == 0 || room.await_reading(100, sleep).is_none());
            count
        }
        let room = HeaderRoom::default();
        let _others = Share::of(&room.reading_bytes, HEADER_ROOM_BYTES, HEADER_ROOM_BYTES);
        assert_eq!([waiting(&room, 100), waiting(&room, 3)], [MOST_WAITING_FOR_ROOM, 3]);
    }

    #[test]
    fn reads_that_wait_for_room_for_a_header_do_not_take_their_folder_for_hung() {
        let folder = tempfile::tempdir().unwrap();
        let (read, roots) = tiny_file(&folder);
        let header = Arc::new(HeaderCache::default());
        let perform = || read.clone().perform(&roots, header.clone());

        let others = Share::of(&header.room.reading_bytes, HEADER_ROOM_BYTES, HEADER_ROOM_BYTES);
        std::thread::scope(|scope| {
            for reader in Vec::from_iter((0..12).map(|_| scope.spawn(perform))) {
                let error = reader.join().unwrap().unwrap_err();
                assert!(error.is_transient() && error.to_string().contains("too many"), "{error}");
            }
        });
        let check = TensorRead { rows: 0..0, ..read.clone() }.perform(&roots, header.clone());
        assert_eq!(check.unwrap().values.shape(), [0], "it needs no room");
        drop(others);
        assert_eq!(perform().unwrap().values.bytes(), [1]);
    }
}
