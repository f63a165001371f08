//! One reader's windows: those of the batch that it was last asked for, and the next.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use stepwise_graph::ops::{Dataset, Outputs};

use crate::order::{Order, WindowId};
use crate::window::{Window, gather};
use crate::{DataError, Result, Roots};

/// Called, from another thread, whenever a window has been loaded or has failed to be.
pub type Waker = Arc<dyn Fn() + Send + Sync>;

/// A window that may still be on its way.
#[derive(Clone, Default)]
pub struct Loading(Arc<OnceLock<Result<Window>>>);

impl Loading {
    /// Blocks until it is there, or has failed.
    pub fn wait(&self) {
        self.0.wait();
    }
}

/// One lane of one dataset.
struct Lane {
    /// Weak, so that a lane ends with the last graph or plan that reads it.
    dataset: Weak<Dataset>,
    order: Order,
    windows: BTreeMap<WindowId, Held>,
}

/// A window of a lane, and the askers that its failure would concern.
struct Held {
    loading: Loading,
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

/// Every lane that one process reads.
#[derive(Default)]
pub struct Lanes {
    /// By the address of the dataset, which a `Weak` keeps from being used again.
    lanes: BTreeMap<(usize, u32), Lane>,
}

impl Lanes {
    /// A batch, or else a window that it must wait for. This never blocks.
    ///
    /// `asker` is the same when a step asks again, and never another's. A step is failed only by a load that was
    /// made for it, or that hung while it waited.
    pub fn batch(
        &mut self,
        dataset: &Arc<Dataset>,
        (position, lane): (u64, u32),
        asker: u64,
        roots: &Arc<Roots>,
        waker: &Waker,
    ) -> std::result::Result<Result<Outputs>, Loading> {
        let lane = self.lanes.entry((Arc::as_ptr(dataset).addr(), lane)).or_insert_with(|| Lane {
            dataset: Arc::downgrade(dataset),
            order: Order::new(dataset, lane),
            windows: BTreeMap::new(),
        });
        let batch = lane.order.batch(position);
        lane.hold(&Vec::from_iter(batch.iter().map(|(id, _)| *id)), asker, |order, id| {
            load(roots, dataset, order, id, waker)
        });
        let mut parts = Vec::new();
        for (id, places) in batch {
            let held = &lane.windows[&id];
            match held.loading.0.get() {
                Some(Ok(window)) => parts.push((window, places)),
                Some(Err(error)) if held.fails(asker, error) => return Ok(Err(error.clone())),
                // One that failed just now has rung, and is loaded again when the step next asks.
                _ => return Err(held.loading.clone()),
            }
        }
        Ok(gather(&dataset.columns, &parts).map_err(DataError::Batch))
    }

    /// Frees the lanes that nothing can ask for any more.
    pub fn tidy(&mut self) {
        self.lanes.retain(|_, lane| lane.dataset.strong_count() > 0);
    }
}

impl Lane {
    /// Lets go of all but these windows and the one after, and starts loading any that it lacks.
    fn hold(&mut self, needed: &[WindowId], asker: u64, load: impl Fn(&Order, WindowId) -> Loading) {
        let Some(next) = needed.last().map(|&last| self.order.after(last)) else { return };
        self.windows.retain(|id, held| match held.loading.0.get() {
            _ if !needed.contains(id) => *id == next,
            Some(Err(error)) => held.fails(asker, error),
            _ => true,
        });
        for &id in needed.iter().chain([&next]) {
            let asker = (id != next).then_some(asker);
            let begin = || Held { loading: load(&self.order, id), loaded_for: asker, awaited_by: None };
            self.windows.entry(id).or_insert_with(begin).awaited_by = asker;
        }
    }
}

/// A thread for each window, so that a slow file holds up nothing but the steps that need it.
fn load(roots: &Arc<Roots>, dataset: &Arc<Dataset>, order: &Order, id: WindowId, waker: &Waker) -> Loading {
    let loading = Loading::default();
    let work = {
        let (roots, dataset, order) = (roots.clone(), dataset.clone(), order.clone());
        let (loading, waker) = (loading.clone(), waker.clone());
        move || {
            let folder = dataset.folder.clone();
            let outcome = roots.watch(&folder, move |roots| Window::load(roots, &dataset, &order, id));
            loading.0.get_or_init(|| outcome);
            waker();
        }
    };
    if let Err(error) = std::thread::Builder::new().name("data".into()).spawn(work) {
        loading.0.get_or_init(|| Err(DataError::no_thread(&dataset.folder, error)));
    }
    loading
}
