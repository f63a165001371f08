//! One reader's windows: those of the batch that it was last asked for, and the next.
//!
//! A fault takes the steps in flight back, and often brings a new plan, whose lanes are *twins* of the old one's. So a lane takes a
//! window from a twin if it can. Those that it has let go, or all if its plan has gone, stay as *spares* while memory is plentiful.
//!
//! Each segment of a followed dataset has lanes of its own. One in its last window has the next segment's fetch its first.
//!
//! Windows and batches are charged to the account of the thread that asks, which stands for one user.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, Hash};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use stepwise_graph::ops::{BatchAddress, Dataset, Files, Outputs, Segment};
use stepwise_tensor::account::{self, Account, charging};
use stepwise_tensor::cancel::CancelToken;
use twox_hash::XxHash3_64;

use crate::ahead::is_spare;
use crate::file::Footers;
use crate::order::{Order, WindowId};
use crate::window::{Window, gather};
use crate::{DataError, Result, Roots};

/// The most windows that a task loads at once for one user, while none of them is silent. Each takes two threads meanwhile.
const MOST_LOADS: usize = 32;
/// The most, however many are silent.
const MOST_LOADS_IN_SILENCE: usize = 1024;
/// How long a window of data that has been let go is kept, in case a fault makes a step want it again.
const SPARE_FOR: Duration = Duration::from_secs(10);
/// A replica keeps the windows of so many segments beside the two that it is reading, since each step in flight may have had one.
const SPARE_SEGMENTS: usize = 16;
/// The most int64 words in the list of a segment's files.
const MOST_SEGMENT_WORDS: usize = 8192;

/// Called, from another thread, whenever a window has been loaded or has failed to be, and when a load falls silent.
pub type Waker = Arc<dyn Fn() + Send + Sync>;

/// A window that may still be on its way.
#[derive(Clone, Default)]
pub struct Loading(Arc<Load>);

#[derive(Default)]
struct Load {
    outcome: OnceLock<Result<Window>>,
    /// Whether its file system or its server is keeping it waiting.
    is_silent: AtomicBool,
}

impl Loading {
    /// Blocks until it is there, or has failed.
    pub fn wait(&self) {
        self.0.outcome.wait();
    }

    fn is_running(&self) -> bool {
        self.outcome().is_none()
    }

    fn is_silent(&self) -> bool {
        self.0.is_silent.load(Relaxed)
    }

    fn outcome(&self) -> Option<&Result<Window>> {
        self.0.outcome.get()
    }
}

/// How many loads may run beside these. A silent one gives up its place and makes room for one more, so that any number of steps
/// whose files are silent soon wait out their silences side by side, and those whose files are well get past them.
fn room_beside(loads: &[Loading]) -> usize {
    let silent = loads.iter().filter(|it| it.is_silent()).count();
    (MOST_LOADS + 2 * silent).min(MOST_LOADS_IN_SILENCE).saturating_sub(loads.len())
}

/// The address of a dataset, which a `Weak` keeps from being used again; a lane; and the first position of its segment, or 0.
type LaneId = (usize, u32, u64);

/// The windows that a lane is to hold.
struct Wanted {
    needed: Vec<WindowId>,
    ahead: Option<WindowId>,
}

impl Wanted {
    fn all(&self) -> impl Iterator<Item = WindowId> {
        self.needed.iter().copied().chain(self.ahead)
    }
}

/// One lane of one dataset.
struct Lane {
    /// Weak, so that a lane ends with the last graph or plan that reads it.
    dataset: Weak<Dataset>,
    /// A hash of what chose its files.
    choice: u64,
    /// The dataset of those, unless they are all its own.
    part: Option<Arc<Dataset>>,
    account: Option<Arc<dyn Account>>,
    /// A hash of its dataset, its number and that choice. With its account, that tells its twins.
    contents: u64,
    order: Order,
    windows: BTreeMap<WindowId, Held>,
    spares: BTreeMap<WindowId, Held>,
    spared_at: Instant,
    /// Its twins share them.
    footers: Arc<Footers>,
}

/// A window of a lane, and the askers that its failure would concern.
struct Held {
    loading: Loading,
    interest: Arc<Interest>,
    /// There is none if it was fetched ahead.
    loaded_for: Option<u64>,
    /// The last that had to wait for it.
    awaited_by: Option<u64>,
}

impl Held {
    /// The same window, as if it had been fetched ahead, unless it has failed.
    fn share(&self) -> Option<Self> {
        let (loading, interest) = (self.loading.clone(), self.interest.clone());
        let is_sound = !matches!(loading.outcome(), Some(Err(_)));
        is_sound.then_some(Self { loading, interest, loaded_for: None, awaited_by: None })
    }

    /// Whether its failure is this asker's too. Any trouble from before the asker came may be over, but a hang is found only
    /// while it lasts.
    fn fails(&self, asker: u64, error: &DataError) -> bool {
        self.loaded_for == Some(asker)
            || matches!(error, DataError::Hung(_)) && self.awaited_by == Some(asker)
    }
}

/// Stops a load once no lane has its window.
struct Interest(CancelToken);

impl Drop for Interest {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

/// Every lane that one process reads.
#[derive(Default)]
pub struct Lanes {
    lanes: BTreeMap<LaneId, Lane>,
    /// The loads that may still be running, by the address of their account.
    loads: BTreeMap<Option<usize>, Vec<Loading>>,
}

impl Lanes {
    /// A batch, or else a window that it must wait for. This never blocks.
    ///
    /// `asker` is the same when a step asks again, and never another's. A step is failed only by a load that was
    /// made for it, or that hung while it waited.
    pub fn batch(
        &mut self,
        dataset: &Arc<Dataset>,
        BatchAddress { position, lane, files, next }: BatchAddress,
        asker: u64,
        roots: &Arc<Roots>,
        waker: &Waker,
    ) -> std::result::Result<Result<Outputs>, Loading> {
        let key = match self.open(dataset, lane, files) {
            Ok(key) => key,
            Err(error) => return Ok(Err(error)),
        };
        let order = &self.lanes[&key].order;
        let batch = order.batch(position);
        let needed = Vec::from_iter(batch.iter().map(|(id, _)| *id));
        let ahead = needed.last().and_then(|&last| order.after(last));
        self.fetch(key, dataset, &Wanted { needed, ahead }, asker, roots, waker);
        if let Files::Segment(_) = files {
            // If the next is malformed, its own first step says so.
            let next = next.filter(|_| ahead.is_none());
            let next = next.and_then(|next| self.open(dataset, lane, Files::Segment(next)).ok());
            if let Some(next) = next {
                let wanted = Wanted { needed: Vec::new(), ahead: self.lanes[&next].order.start() };
                self.fetch(next, dataset, &wanted, asker, roots, waker);
            }
            self.leave_segments(key, next);
        }
        let lane = &self.lanes[&key];
        let loads = self.loads.get(&lane.user()).map_or(&[][..], Vec::as_slice);
        let mut parts = Vec::new();
        for (id, places) in batch {
            let Some(held) = lane.windows.get(&id) else {
                if loads.len() >= MOST_LOADS_IN_SILENCE && loads.iter().all(Loading::is_silent) {
                    let reason = "too many of its user's reads are waiting for files that do not answer";
                    return Ok(Err(DataError::unreachable(&dataset.folder, reason)));
                }
                return Err(loads[0].clone());
            };
            match held.loading.outcome() {
                Some(Ok(window)) => parts.push((window, places)),
                Some(Err(error)) if held.fails(asker, error) => return Ok(Err(error.clone())),
                // One that failed just now has rung, and is loaded again when the step next asks.
                _ => return Err(held.loading.clone()),
            }
        }
        Ok(gather(&dataset.columns, &parts).map_err(DataError::Batch))
    }

    /// The lanes with the same rows and the same user, itself included.
    fn twins_of<'a>(&'a self, lane: &'a Lane) -> impl Iterator<Item = &'a Lane> {
        self.lanes.values().filter(|other| (other.contents, other.user()) == (lane.contents, lane.user()))
    }

    /// Makes the lane for these files, unless it is there.
    fn open(&mut self, dataset: &Arc<Dataset>, lane: u32, files: Files) -> Result<LaneId> {
        let first = if let Files::Segment(segment) = files { segment.first } else { 0 };
        let key = (Arc::as_ptr(dataset).addr(), lane, first);
        if self.lanes.get(&key).is_none_or(|it| it.choice != hash_of(files)) {
            let mut lane = Lane::new(dataset, lane, files)?;
            let footers = self.twins_of(&lane).next().map(|twin| twin.footers.clone());
            lane.footers = footers.unwrap_or_default();
            self.lanes.insert(key, lane);
        }
        Ok(key)
    }

    /// Has a lane hold these windows, as far as its user has room for more loads.
    fn fetch(
        &mut self,
        key: LaneId,
        dataset: &Arc<Dataset>,
        wanted: &Wanted,
        asker: u64,
        roots: &Arc<Roots>,
        waker: &Waker,
    ) {
        if wanted.all().next().is_none() {
            return;
        }
        self.take_spares(key, wanted);
        let lane = self.lanes.get_mut(&key).expect("it has just been opened");
        let loads = self.loads.entry(lane.user()).or_default();
        loads.retain(Loading::is_running);
        let mut room = room_beside(loads);
        lane.hold(wanted, asker, |lane, id, token| {
            room = room.checked_sub(1)?;
            let loading = load(roots, lane.part.as_ref().unwrap_or(dataset), lane, id, token, waker);
            loads.push(loading.clone());
            Some(loading)
        });
    }

    /// Makes spares of the windows of a replica's segments, but for the one that it is in and the one that it is fetching.
    fn leave_segments(&mut self, key: LaneId, next: Option<LaneId>) {
        let (all, mut spared, mut has_left) = ((key.0, key.1, 0)..=(key.0, key.1, u64::MAX), 0, false);
        let is_other = |other: &LaneId| *other != key && Some(*other) != next;
        for (_, lane) in self.lanes.range_mut(all.clone()).rev().filter(|(other, _)| is_other(other)) {
            has_left |= lane.leave();
            spared += 1;
            if spared > SPARE_SEGMENTS {
                lane.spares.clear();
            }
        }
        if has_left {
            self.shed_spares();
        }
        self.lanes.extract_if(all, |other, lane| is_other(other) && lane.spares.is_empty()).for_each(drop);
    }

    /// Gives a lane whichever of these windows it lacks, if it or a twin has them, and makes spares of its others.
    fn take_spares(&mut self, key: LaneId, wanted: &Wanted) {
        let (lane, wanted) = (&self.lanes[&key], || wanted.all());
        if lane.windows.keys().copied().eq(wanted()) {
            return;
        }
        let find = |id| {
            let found = self.twins_of(lane).flat_map(|twin| [&twin.windows, &twin.spares]);
            Some((id, found.filter_map(|windows| windows.get(&id)).find_map(Held::share)?))
        };
        let found = Vec::from_iter(wanted().filter(|id| !lane.windows.contains_key(id)).filter_map(find));
        let lane = self.lanes.get_mut(&key).expect("it was there");
        let unwanted = BTreeMap::from_iter(lane.windows.extract_if(.., |id, _| wanted().all(|it| it != *id)));
        lane.windows.extend(found);
        if !unwanted.is_empty() {
            (lane.spares, lane.spared_at) = (unwanted, Instant::now());
            self.shed_spares();
        }
    }

    /// Lets go of the spares that are old, or that might stand in their user's way.
    fn shed_spares(&mut self) {
        let mut bytes = BTreeMap::<_, usize>::new();
        for lane in self.lanes.values().filter(|lane| !lane.spares.is_empty()) {
            let windows = lane.spares.values().filter_map(|held| held.loading.outcome()?.as_ref().ok());
            *bytes.entry(lane.user()).or_default() += windows.map(Window::memory_bytes).sum::<usize>();
        }
        for lane in self.lanes.values_mut().filter(|lane| !lane.spares.is_empty()) {
            let _charging = lane.account.clone().map(charging);
            if lane.spared_at.elapsed() >= SPARE_FOR || !is_spare(bytes[&lane.user()]) {
                lane.spares.clear();
            }
        }
    }

    /// Frees the lanes that nothing can ask for any more, and the windows of a user who must give memory back.
    pub fn tidy(&mut self) {
        for lane in self.lanes.values_mut() {
            if lane.account.as_ref().is_some_and(|account| account.admit(0).is_err()) {
                lane.windows.retain(|_, held| !matches!(held.loading.outcome(), Some(Ok(_))));
                lane.footers.clear();
            }
            if lane.dataset.strong_count() == 0 {
                lane.leave();
            }
        }
        self.shed_spares();
        self.lanes.retain(|_, lane| lane.dataset.strong_count() > 0 || !lane.spares.is_empty());
        self.loads.retain(|_, loads| {
            loads.retain(Loading::is_running);
            !loads.is_empty()
        });
    }
}

impl Lane {
    fn new(dataset: &Arc<Dataset>, lane: u32, files: Files) -> Result<Self> {
        let (part, first) = match files {
            Files::All => (None, None),
            Files::Chosen(bits) => (Some(dataset.only(bits)?), None),
            Files::Segment(segment) => (Some(dataset_of(segment, dataset)?), Some(segment.first)),
        };
        Ok(Self {
            dataset: Arc::downgrade(dataset),
            account: account::current(),
            order: Order::new(part.as_ref().unwrap_or(dataset), lane, first),
            choice: hash_of(files),
            part: part.map(Arc::new),
            contents: hash_of((dataset, lane, files)),
            windows: BTreeMap::new(),
            spares: BTreeMap::new(),
            spared_at: Instant::now(),
            footers: Arc::default(),
        })
    }

    /// The address of its account.
    fn user(&self) -> Option<usize> {
        self.account.as_ref().map(|it| Arc::as_ptr(it).addr())
    }

    /// Makes spares of its windows, and says whether it had any.
    fn leave(&mut self) -> bool {
        let had_any = !self.windows.is_empty();
        if had_any {
            self.spares.append(&mut self.windows);
            self.spared_at = Instant::now();
        }
        had_any
    }

    /// Starts loading whichever of these windows it lacks, as far as `load` agrees to.
    fn hold(
        &mut self,
        wanted: &Wanted,
        asker: u64,
        mut load: impl FnMut(&Self, WindowId, CancelToken) -> Option<Loading>,
    ) {
        self.windows.retain(|id, held| match held.loading.outcome() {
            Some(Err(error)) if Some(*id) != wanted.ahead => held.fails(asker, error),
            _ => true,
        });
        for id in wanted.all() {
            let asker = (Some(id) != wanted.ahead).then_some(asker);
            if let Some(held) = self.windows.get_mut(&id) {
                held.awaited_by = asker;
                continue;
            }
            let token = CancelToken::default();
            if let Some(loading) = load(self, id, token.clone()) {
                let interest = Arc::new(Interest(token));
                self.windows.insert(id, Held { loading, interest, loaded_for: asker, awaited_by: asker });
            }
        }
    }
}

fn hash_of(value: impl Hash) -> u64 {
    BuildHasherDefault::<XxHash3_64>::default().hash_one(value)
}

/// A followed dataset, with one segment's files. Those are a client's word.
fn dataset_of(segment: Segment, followed: &Dataset) -> Result<Dataset> {
    let malformed = |why: &str| DataError::file(&followed.folder, format!("its queue is malformed: {why}"));
    if segment.files.len() > MOST_SEGMENT_WORDS {
        return Err(malformed("a segment has too many files"));
    }
    let text = Vec::from_iter(segment.files.iter().flat_map(|word| word.to_le_bytes()));
    let part = followed.with(serde_json::from_slice(&text).map_err(|why| malformed(&why.to_string()))?)?;
    match segment.end.saturating_sub(segment.first) <= part.batches() {
        true => Ok(part),
        false => Err(malformed("a segment has too few rows for its batches")),
    }
}

/// A thread for each window, so that a slow file holds up nothing but the steps that need it.
fn load(
    roots: &Arc<Roots>,
    dataset: &Arc<Dataset>,
    lane: &Lane,
    id: WindowId,
    token: CancelToken,
    waker: &Waker,
) -> Loading {
    let loading = Loading::default();
    let work = {
        let (roots, dataset) = (roots.clone(), dataset.clone());
        let (order, footers) = (lane.order.clone(), lane.footers.clone());
        let (loading, waker, account) = (loading.clone(), waker.clone(), account::current());
        move || {
            let folder = dataset.folder.clone();
            let tell = |is_silent| {
                if !loading.0.is_silent.swap(is_silent, Relaxed) && is_silent {
                    waker();
                }
            };
            let read = move |roots: &Roots| {
                let _charging = account.map(charging);
                let outcome = token.run(|| Window::load(roots, &dataset, &order, id, &footers));
                outcome.unwrap_or_else(|| Err(DataError::file(&dataset.folder, "its window was let go")))
            };
            let outcome = roots.watch_and_tell(&folder, read, tell);
            loading.0.outcome.get_or_init(|| outcome);
            waker();
        }
    };
    if let Err(error) = std::thread::Builder::new().name("data".into()).spawn(work) {
        loading.0.outcome.get_or_init(|| Err(DataError::no_thread(&dataset.folder, error)));
    }
    loading
}
