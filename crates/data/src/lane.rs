//! One reader's windows: those of the batch that it was last asked for, and the next.
//!
//! Windows and batches are charged to the account of the thread that asks, which stands for one user.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use stepwise_graph::ops::{BatchAddress, Dataset, Outputs};
use stepwise_tensor::account::{self, Account, charging};
use stepwise_tensor::cancel::CancelToken;

use crate::order::{Order, WindowId};
use crate::window::{Window, gather};
use crate::{DataError, Result, Roots};

/// The most windows that a task loads at once for one user, while none of them is silent. Each takes two threads meanwhile.
const MOST_LOADS: usize = 32;
/// The most, however many are silent.
const MOST_LOADS_IN_SILENCE: usize = 1024;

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

/// One lane of one dataset.
struct Lane {
    /// Weak, so that a lane ends with the last graph or plan that reads it.
    dataset: Weak<Dataset>,
    /// The bits that chose its files, and the dataset of only those.
    part: Option<(Vec<i64>, Arc<Dataset>)>,
    account: Option<Arc<dyn Account>>,
    order: Order,
    windows: BTreeMap<WindowId, Held>,
}

/// A window of a lane, and the askers that its failure would concern.
struct Held {
    loading: Loading,
    /// Stops the load once the window is let go.
    token: CancelToken,
    /// There is none if it was fetched ahead.
    loaded_for: Option<u64>,
    /// The last that had to wait for it.
    awaited_by: Option<u64>,
}

impl Held {
    /// Whether its failure is this asker's too. Any trouble from before the asker came may be over, but a hang is found only
    /// while it lasts.
    fn fails(&self, asker: u64, error: &DataError) -> bool {
        self.loaded_for == Some(asker)
            || matches!(error, DataError::Hung(_)) && self.awaited_by == Some(asker)
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.token.cancel();
    }
}

/// Every lane that one process reads.
#[derive(Default)]
pub struct Lanes {
    /// By the address of the dataset, which a `Weak` keeps from being used again.
    lanes: BTreeMap<(usize, u32), Lane>,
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
        BatchAddress { position, lane, chosen }: BatchAddress,
        asker: u64,
        roots: &Arc<Roots>,
        waker: &Waker,
    ) -> std::result::Result<Result<Outputs>, Loading> {
        let key = (Arc::as_ptr(dataset).addr(), lane);
        if self.lanes.get(&key).is_none_or(|it| it.part.as_ref().map(|(bits, _)| &bits[..]) != chosen) {
            match Lane::new(dataset, lane, chosen) {
                Ok(lane) => self.lanes.insert(key, lane),
                Err(error) => return Ok(Err(error)),
            };
        }
        let lane = self.lanes.get_mut(&key).expect("it has just been made");
        let part = lane.part.as_ref().map(|(_, part)| part.clone());
        let dataset = part.as_ref().unwrap_or(dataset);
        let loads = self.loads.entry(lane.account.as_ref().map(|it| Arc::as_ptr(it).addr())).or_default();
        loads.retain(Loading::is_running);
        let batch = lane.order.batch(position);
        let mut room = room_beside(loads);
        lane.hold(&Vec::from_iter(batch.iter().map(|(id, _)| *id)), asker, |order, id, token| {
            room = room.checked_sub(1)?;
            let loading = load(roots, dataset, order, id, token, waker);
            loads.push(loading.clone());
            Some(loading)
        });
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

    /// Frees the lanes that nothing can ask for any more, and the windows of a user who must give memory back.
    pub fn tidy(&mut self) {
        self.lanes.retain(|_, lane| {
            if lane.account.as_ref().is_some_and(|account| account.admit(0).is_err()) {
                lane.windows.retain(|_, held| !matches!(held.loading.outcome(), Some(Ok(_))));
            }
            lane.dataset.strong_count() > 0
        });
        self.loads.retain(|_, loads| {
            loads.retain(Loading::is_running);
            !loads.is_empty()
        });
    }
}

impl Lane {
    fn new(dataset: &Arc<Dataset>, lane: u32, chosen: Option<&[i64]>) -> Result<Self> {
        let part =
            chosen.map(|bits| dataset.only(bits).map(|part| (bits.to_vec(), Arc::new(part)))).transpose()?;
        Ok(Self {
            dataset: Arc::downgrade(dataset),
            account: account::current(),
            order: Order::new(part.as_ref().map_or(dataset, |(_, part)| part), lane),
            part,
            windows: BTreeMap::new(),
        })
    }

    /// Lets go of all but these windows and the one after, and starts loading any that it lacks, as far as `load` agrees to.
    fn hold(
        &mut self,
        needed: &[WindowId],
        asker: u64,
        mut load: impl FnMut(&Order, WindowId, CancelToken) -> Option<Loading>,
    ) {
        let Some(next) = needed.last().map(|&last| self.order.after(last)) else { return };
        self.windows.retain(|id, held| match held.loading.outcome() {
            _ if !needed.contains(id) => *id == next,
            Some(Err(error)) => held.fails(asker, error),
            _ => true,
        });
        for &id in needed.iter().chain([&next]) {
            let asker = (id != next).then_some(asker);
            if let Some(held) = self.windows.get_mut(&id) {
                held.awaited_by = asker;
                continue;
            }
            let token = CancelToken::default();
            if let Some(loading) = load(&self.order, id, token.clone()) {
                self.windows.insert(id, Held { loading, token, loaded_for: asker, awaited_by: asker });
            }
        }
    }
}

/// A thread for each window, so that a slow file holds up nothing but the steps that need it.
fn load(
    roots: &Arc<Roots>,
    dataset: &Arc<Dataset>,
    order: &Order,
    id: WindowId,
    token: CancelToken,
    waker: &Waker,
) -> Loading {
    let loading = Loading::default();
    let work = {
        let (roots, dataset, order) = (roots.clone(), dataset.clone(), order.clone());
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
                let outcome = token.run(|| Window::load(roots, &dataset, &order, id));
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
