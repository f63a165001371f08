//! The same replicas on fewer machines.
//!
//! A step waits for the latest of all its machines, and each machine sends a whole gradient of every dense variable. So light
//! replicas on very many machines can be slower than on some of them.

use std::cmp::Reverse;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use stepwise_program::TaskId;

use super::Placement;

/// Replicas on no more machines than this stay where they are.
const MOST_MACHINES_UNPACKED: usize = 128;

impl Placement {
    /// Raises the replicas on each machine to a power of two, so that at least a third of their machines are left out. Gives `None`
    /// if none are on very many.
    pub fn packed(&self) -> Option<Self> {
        let (mut placement, mut packed) = (self.clone(), FxHashMap::default());
        for spread in placement.spreads.iter_mut().flatten() {
            if let Some(new) = packed.entry(Arc::as_ptr(spread)).or_insert_with(|| pack(spread)) {
                *spread = new.clone();
            }
        }
        packed.values().any(Option::is_some).then_some(placement)
    }
}

/// Keeps the machines that have the most replicas, which are the quickest.
fn pack(spread: &[TaskId]) -> Option<Arc<[TaskId]>> {
    let mut tasks = spread.to_vec();
    tasks.sort_unstable();
    let mut machines = Vec::from_iter(tasks.chunk_by(|a, b| a.machine == b.machine));
    if machines.len() <= MOST_MACHINES_UNPACKED {
        return None;
    }
    let each = (3 * spread.len()).div_ceil(2 * machines.len()).next_power_of_two();
    machines.sort_by_key(|tasks| Reverse(tasks.len()));
    let filled =
        machines.iter().flat_map(|tasks| (0..each).map(|replica| tasks[replica * tasks.len() / each]));
    Some(filled.take(spread.len()).collect())
}
