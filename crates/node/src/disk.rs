//! A task's disk for rows: files with direct I/O, and one thread that keeps many requests in flight.
//!
//! It uses Linux's native asynchronous I/O, which is as quick here as io_uring, and which containers allow by default.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io};

use rustc_hash::FxHashMap;
use rustix::fs::{FallocateFlags, Mode, OFlags};
use stepwise_fabric::local::RegionPool;
use stepwise_graph::TaskKind;
use stepwise_program::TaskSpec;
use stepwise_shard::{Disk, File, Request};

/// Direct I/O goes in whole pages of this size, which every disk takes.
const PAGE_BYTES: usize = 4096;
/// How many transfers a task has at its disk at once.
const DEPTH: usize = 128;
/// The size of most of them, at most.
const TRANSFER_BYTES: usize = 16 << 10;
/// So many more may be large, for loads and saves. Each transfer costs the kernel as much as copying 100 KB.
const LARGE_TRANSFERS: usize = 8;
/// The size of those.
const LARGE_TRANSFER_BYTES: usize = 256 << 10;
/// How many transfers of both sizes a task has at its disk at once.
const SLOTS: usize = DEPTH + LARGE_TRANSFERS;
/// A file grows by a sixteenth of its size at a time, or by this much if that is more.
const LEAST_GROWTH_BYTES: u64 = 4 << 20;
/// Rows take up to this many times their size on disk, with their checksums and the garbage among them.
const BYTES_A_ROW_BYTE: u64 = 2;

/// How often a busy task with a disk asks the kernel how much memory it has.
const MEASURE_EVERY: Duration = Duration::from_millis(10);

/// It spends at most one part in this many of its time on giving back the allocator's free pages.
const PARTS_FOR_PURGES: u32 = 50;

/// The tasks as the leader is to see them: each parameter task has room for its share of the machine's part of what is free in `folder`, too.
pub(super) fn with_room_on(
    folder: &Path,
    own_part: f64,
    mut tasks: Vec<TaskSpec>,
) -> io::Result<Vec<TaskSpec>> {
    fs::create_dir_all(folder)?;
    DirectDisk::open(folder.into())?.create()?.write(0, Arc::new(vec![0; PAGE_BYTES])).wait()?;
    let space = rustix::fs::statvfs(folder)?;
    let holders = Vec::from_iter(tasks.iter_mut().filter(|task| task.kind == TaskKind::Parameter));
    let share = ((space.f_bavail * space.f_frsize) as f64 * own_part) as u64
        / BYTES_A_ROW_BYTE
        / holders.len().max(1) as u64;
    for task in holders {
        let room =
            share.clamp(task.memory_bytes, task.memory_bytes.saturating_mul(TaskSpec::MOST_DISK_A_MEMORY));
        (task.disk_bytes, task.memory_bytes) = (room - task.memory_bytes, room);
    }
    Ok(tasks)
}

/// Measures a task's own memory as the kernel counts it, so that the rows that it caches can give way to all else.
pub(super) struct Gauge {
    statm: fs::File,
    pool: RegionPool,
    due: Instant,
    purge_due: Instant,
}

impl Gauge {
    pub(super) fn new(pool: RegionPool) -> io::Result<Self> {
        Ok(Self {
            statm: fs::File::open("/proc/self/statm")?,
            pool,
            due: Instant::now(),
            purge_due: Instant::now(),
        })
    }

    /// What it has, if a measurement is due. If that is over `crowded_bytes`, the allocator is first asked to give back its free pages.
    pub(super) fn measure(&mut self, crowded_bytes: impl FnOnce() -> usize, purge: fn()) -> Option<usize> {
        let now = Some(Instant::now()).filter(|&now| now >= self.due)?;
        self.due = now + MEASURE_EVERY;
        let bytes = self.read()?;
        if bytes <= crowded_bytes() || now < self.purge_due {
            return Some(bytes);
        }
        purge();
        self.purge_due = now + now.elapsed() * PARTS_FOR_PURGES;
        self.read()
    }

    /// Its anonymous pages and its own region.
    fn read(&self) -> Option<usize> {
        let mut text = [0; 160];
        let length = self.statm.read_at(&mut text, 0).ok()?;
        let mut pages =
            str::from_utf8(&text[..length]).ok()?.split(' ').skip(1).flat_map(str::parse::<usize>);
        let (resident, shared) = (pages.next()?, pages.next()?);
        Some(resident.saturating_sub(shared) * rustix::param::page_size() + self.pool.resident_bytes())
    }
}

pub(super) struct DirectDisk {
    folder: PathBuf,
    jobs: mpsc::Sender<Job>,
}

struct DirectFile {
    /// It is here until this is dropped.
    file: Option<Arc<fs::File>>,
    length: Cell<u64>,
    jobs: mpsc::Sender<Job>,
}

type Outcome = io::Result<Vec<u8>>;

struct Answer(mpsc::Receiver<Outcome>, Option<Outcome>);

/// One read or write.
struct Job {
    file: Arc<fs::File>,
    /// What has yet to be asked of the disk, last first.
    spans: Vec<Range<u64>>,
    /// How many bytes of the spans have been, and in how many transfers that have not ended.
    asked: usize,
    in_flight: usize,
    written: Option<Arc<Vec<u8>>>,
    is_ahead: bool,
    /// What to add to the file first. A write beyond a file's end would hold the thread up until it had ended.
    growth: Range<u64>,
    outcome: Outcome,
    answer: mpsc::Sender<Outcome>,
}

impl DirectDisk {
    pub(super) fn open(folder: PathBuf) -> io::Result<Self> {
        let ((jobs, queue), engine) = (mpsc::channel(), Engine::new()?);
        std::thread::Builder::new().name("disk".into()).spawn(move || engine.run(&queue))?;
        Ok(Self { folder, jobs })
    }
}

impl Disk for DirectDisk {
    fn page_bytes(&self) -> usize {
        PAGE_BYTES
    }

    fn create(&self) -> io::Result<Box<dyn File>> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::DIRECT | OFlags::CLOEXEC;
        let file = rustix::fs::open(&self.folder, flags, Mode::RUSR | Mode::WUSR)?;
        Ok(Box::new(DirectFile {
            file: Some(Arc::new(file.into())),
            length: Cell::new(0),
            jobs: self.jobs.clone(),
        }))
    }
}

impl DirectFile {
    fn begin(
        &self,
        mut spans: Vec<Range<u64>>,
        written: Option<Arc<Vec<u8>>>,
        is_ahead: bool,
    ) -> Box<dyn Request> {
        let read_bytes = if written.is_some() { 0 } else { spans.iter().map(|it| it.end - it.start).sum() };
        let ((answer, outcome), file) =
            (mpsc::channel(), self.file.clone().expect("it has not been dropped"));
        let (length, end) = (self.length.get(), written.as_ref().map_or(0, |_| spans[0].end));
        if end > length {
            self.length.set(end + LEAST_GROWTH_BYTES.max(end / 16).next_multiple_of(PAGE_BYTES as u64));
        }
        spans.reverse();
        let job = Job {
            file,
            spans,
            asked: 0,
            in_flight: 0,
            written,
            is_ahead,
            growth: length..self.length.get(),
            outcome: Ok(vec![0; read_bytes as usize]),
            answer,
        };
        // If the thread has gone, the job is dropped, and the answer says so.
        drop(self.jobs.send(job));
        Box::new(Answer(outcome, None))
    }
}

impl File for DirectFile {
    fn read(&self, spans: Vec<Range<u64>>, is_ahead: bool) -> Box<dyn Request> {
        self.begin(spans, None, is_ahead)
    }

    fn write(&self, offset: u64, bytes: Arc<Vec<u8>>) -> Box<dyn Request> {
        let span = offset..offset + bytes.len() as u64;
        self.begin(vec![span], Some(bytes), false)
    }
}

impl Drop for DirectFile {
    /// Freeing a file takes about 0.2 s for each GiB. If the system refuses a thread, it is freed here.
    fn drop(&mut self) {
        let file = self.file.take();
        drop(std::thread::Builder::new().name("free-rows".into()).spawn(move || drop(file)));
    }
}

impl Request for Answer {
    fn is_done(&mut self) -> bool {
        self.1 = self.1.take().or_else(|| self.0.try_recv().ok());
        self.1.is_some()
    }

    fn wait(self: Box<Self>) -> Outcome {
        self.1.or_else(|| self.0.recv().ok()).unwrap_or_else(|| Err(io::Error::other("its thread has ended")))
    }
}

/// The kernel's `struct io_event`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Event {
    slot: u64,
    request: u64,
    result: i64,
    unused: i64,
}

/// One transfer, between the disk and its own part of the engine's buffer.
#[derive(Default)]
struct Slot {
    job: usize,
    pages: Range<u64>,
    /// The parts of those that the job wants, and where in its bytes the first goes.
    pieces: Vec<Range<u64>>,
    position: usize,
}

struct Engine {
    context: libc::c_ulong,
    buffer: memmap2::MmapMut,
    slots: Vec<Slot>,
    /// The small slots, and the large.
    free: [Vec<usize>; 2],
    jobs: FxHashMap<usize, Job>,
    last_job: usize,
    /// The jobs that have more to ask: those that are waited for, and then the reads ahead.
    queues: [VecDeque<usize>; 2],
}

/// Where a slot's part of the buffer begins. The large slots come last.
fn start_of(slot: usize) -> usize {
    slot.min(DEPTH) * TRANSFER_BYTES + slot.saturating_sub(DEPTH) * LARGE_TRANSFER_BYTES
}

impl Job {
    /// Whether its next spans lie close enough together to fill several small transfers.
    fn is_dense(&self) -> bool {
        let mut spans = self.spans.iter().rev();
        let Some(Range { start, mut end }) = spans.next().cloned() else { return false };
        let is_long = |end: u64| end - start >= 3 * TRANSFER_BYTES as u64;
        while let Some(next) = spans.next().filter(|it| !is_long(end) && it.start < end + PAGE_BYTES as u64) {
            end = end.max(next.end);
        }
        is_long(end)
    }
}

/// Makes a system call again if a signal interrupts it.
fn uninterrupted(call: impl Fn() -> libc::c_long) -> io::Result<usize> {
    loop {
        match usize::try_from(call()).map_err(|_| io::Error::last_os_error()) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            outcome => return outcome,
        }
    }
}

impl Engine {
    fn new() -> io::Result<Self> {
        let mut context: libc::c_ulong = 0;
        let place = &raw mut context;
        // SAFETY: the kernel writes only the context.
        uninterrupted(|| unsafe { libc::syscall(libc::SYS_io_setup, SLOTS, place) })?;
        let (buffer, slots) =
            (memmap2::MmapMut::map_anon(start_of(SLOTS))?, (0..SLOTS).map(|_| Slot::default()));
        let (jobs, last_job, queues) = Default::default();
        Ok(Self {
            context,
            buffer,
            slots: slots.collect(),
            free: [0..DEPTH, DEPTH..SLOTS].map(Vec::from_iter),
            jobs,
            last_job,
            queues,
        })
    }

    fn run(mut self, queue: &mpsc::Receiver<Job>) {
        while let Ok(job) = queue.recv() {
            self.add(job);
            while !self.jobs.is_empty() {
                queue.try_iter().for_each(|job| self.add(job));
                self.submit();
                self.reap();
            }
        }
    }

    fn add(&mut self, job: Job) {
        assert!(!job.spans.is_empty(), "a request is for some bytes");
        if let Range { start, end } = job.growth
            && start < end
        {
            // If there is no room, the write says so.
            let _ = rustix::fs::fallocate(&job.file, FallocateFlags::empty(), start, end - start);
        }
        self.last_job += 1;
        self.queues[usize::from(job.is_ahead)].push_back(self.last_job);
        self.jobs.insert(self.last_job, job);
    }

    /// Fills a free slot with the next transfer, if there are both.
    fn prepare(&mut self) -> Option<libc::iocb> {
        let queue = self.queues.iter_mut().find(|queue| !queue.is_empty())?;
        let (job, page) = (self.jobs.get_mut(&queue[0])?, PAGE_BYTES as u64);
        let number = self.free[usize::from(job.is_dense())].pop()?;
        let slot = &mut self.slots[number];
        let first = job.spans.last()?.start / page * page;
        (slot.job, slot.position, slot.pages) = (queue[0], job.asked, first..first);
        slot.pieces.clear();
        let limit = first + (start_of(number + 1) - start_of(number)) as u64;
        while let Some(span) =
            job.spans.pop_if(|it| (first..limit.min(slot.pages.end + 2 * page)).contains(&it.start))
        {
            let end = span.end.min(limit);
            slot.pieces.push(span.start..end);
            slot.pages.end = slot.pages.end.max(end.next_multiple_of(page));
            job.asked += (end - span.start) as usize;
            job.spans.extend((end < span.end).then_some(end..span.end));
        }
        job.in_flight += 1;
        queue.pop_front_if(|_| job.spans.is_empty());
        let bytes = &mut self.buffer[start_of(number)..][..(slot.pages.end - first) as usize];
        job.written.iter().for_each(|all| bytes.copy_from_slice(&all[slot.position..job.asked]));
        // SAFETY: it is plain numbers, of which zero is the default.
        let mut request: libc::iocb = unsafe { std::mem::zeroed() };
        (request.aio_data, request.aio_lio_opcode) = (number as u64, job.written.is_some().into());
        (request.aio_fildes, request.aio_offset) = (job.file.as_raw_fd() as u32, first as i64);
        (request.aio_buf, request.aio_nbytes) = (bytes.as_mut_ptr() as u64, bytes.len() as u64);
        Some(request)
    }

    fn submit(&mut self) {
        let requests = Vec::from_iter(std::iter::from_fn(|| self.prepare()));
        let (pointers, mut sent) = (Vec::from_iter(requests.iter().map(std::ptr::from_ref)), 0);
        while let rest @ [_, ..] = &pointers[sent..] {
            // SAFETY: each request is for its slot's part of the buffer, which nothing else touches until it has ended, and
            // its job keeps its file open. The buffer outlives every request, since `run` returns only when none is left.
            match uninterrupted(|| unsafe {
                libc::syscall(libc::SYS_io_submit, self.context, rest.len(), rest.as_ptr())
            }) {
                Ok(count) => sent += count,
                Err(error) => {
                    self.end(requests[sent].aio_data as usize, Err(error));
                    sent += 1;
                }
            }
        }
    }

    /// Waits for some of the transfers that are in flight.
    fn reap(&mut self) {
        let mut events = [Event::default(); SLOTS];
        let in_flight = SLOTS - self.free.iter().map(Vec::len).sum::<usize>();
        let (least, room, no_timeout) = (in_flight.div_ceil(4), events.as_mut_ptr(), std::ptr::null::<u8>());
        // SAFETY: the kernel writes at most so many events.
        let count = uninterrupted(|| unsafe {
            libc::syscall(libc::SYS_io_getevents, self.context, least, SLOTS, room, no_timeout)
        });
        for &Event { slot, result, .. } in &events[..count.expect("the context and the events are sound")] {
            self.end(
                slot as usize,
                u64::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result as i32)),
            );
        }
    }

    fn end(&mut self, number: usize, moved: io::Result<u64>) {
        let Slot { job: key, ref pages, ref pieces, mut position } = self.slots[number];
        let job = self.jobs.get_mut(&key).expect("a job outlasts its transfers");
        match (moved, &mut job.outcome) {
            (Err(error), _) => job.outcome = Err(error),
            (Ok(bytes), _) if bytes < pages.end - pages.start => {
                let kind =
                    job.written.as_ref().map_or(io::ErrorKind::UnexpectedEof, |_| io::ErrorKind::StorageFull);
                job.outcome = Err(kind.into());
            }
            (Ok(_), Ok(out)) if job.written.is_none() => {
                for piece in pieces {
                    let (start, length) =
                        ((piece.start - pages.start) as usize, (piece.end - piece.start) as usize);
                    out[position..][..length]
                        .copy_from_slice(&self.buffer[start_of(number) + start..][..length]);
                    position += length;
                }
            }
            _ => {}
        }
        job.in_flight -= 1;
        self.free[usize::from(number >= DEPTH)].push(number);
        if job.in_flight == 0
            && job.spans.is_empty()
            && let Some(job) = self.jobs.remove(&key)
        {
            drop(job.answer.send(job.outcome));
        }
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        // SAFETY: it waits for any request that is in flight, and the buffer goes only after that.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.context) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_give_any_spans_of_what_was_written() {
        let folder = tempfile::tempdir_in(env!("CARGO_MANIFEST_DIR")).unwrap();
        let file = DirectDisk::open(folder.path().into()).unwrap().create().unwrap();
        let contents =
            |turn: usize| Arc::new(Vec::from_iter((0..4 << 20).map(|at: usize| (at % 251 + turn) as u8)));
        let repeated = [7..20_000, 7..20_000, 16_380..16_390, 100_000..3_000_001];
        let spans = Vec::from_iter(
            repeated.into_iter().chain((0..900).map(|n| 3_100_000 + n * n..3_100_136 + n * n)),
        );
        for turn in 0..3 {
            let all = contents(turn);
            let expected =
                Vec::from_iter(spans.iter().map(|it| &all[it.start as usize..it.end as usize])).concat();
            file.write(0, all).wait().unwrap();
            let reads = [true, true, false].map(|is_ahead| file.read(spans.clone(), is_ahead));
            assert!(reads.into_iter().all(|read| read.wait().unwrap() == expected));
        }
        assert!(file.read(vec![0..1, 9 << 20..10 << 20], false).wait().is_err());
        assert!(file.write(1, contents(0)).wait().is_err());
    }
}
