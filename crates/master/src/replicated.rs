//! The ledger, as the log's state machine.

use serde::{Deserialize, Serialize};
use stepwise_consensus::Machine;
use stepwise_encoding::layout::Layouts;
use stepwise_ledger::{Applied, Ledger, Record};

/// The most kept fetches that stopped masters resume with. A leader keeps fewer, so only a log that had no bound loses any.
const RESUMED_FETCH_BYTES: usize = 96 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Replicated(pub Ledger);

impl Machine for Replicated {
    type Record = Record;
    type Output = Applied;

    fn apply(&mut self, record: &Record) -> Applied {
        self.0.apply(record)
    }

    fn version(&self) -> u16 {
        self.0.log_version()
    }

    /// A log that has filled the masters' memory would otherwise fill it again before any leader could trim it.
    fn shed(&mut self) {
        let total: usize = self.0.workspaces.values().map(|state| state.fetches.weight()).sum();
        let excess = total.div_ceil(RESUMED_FETCH_BYTES).max(1);
        self.0.workspaces.values_mut().for_each(|state| state.fetches.trim(state.fetches.weight() / excess));
    }

    fn remnant(self) -> Self {
        Self(self.0.remnant())
    }

    /// The types of release 0.2, traced from its code. They never change.
    fn compact_layouts() -> Option<Layouts> {
        Some(serde_json::from_str(include_str!("log-10.json")).expect("the golden files test it"))
    }
}

#[cfg(test)]
mod tests {
    use stepwise_ledger::workspace::WorkspaceState;
    use stepwise_protocol::{StepNumber, WorkspaceId};
    use stepwise_tensor::Tensor;

    use super::*;

    #[test]
    fn only_a_log_with_too_many_fetches_sheds_its_oldest() {
        let mut state = stepwise_encoding::samples::<WorkspaceState>().remove(0);
        state.fetches = Default::default();
        (1..=200).for_each(|step| state.fetches.keep(StepNumber(step), &vec![Tensor::scalar(0i64); 250]));
        for (count, keeps_all) in [(4, true), (20, false)] {
            let mut log = Replicated::default();
            log.0.workspaces.extend((0..count).map(|id| (WorkspaceId(id), state.clone())));
            log.shed();
            let kept = || log.0.workspaces.values().map(|it| &it.fetches);
            assert!(kept().map(|it| it.weight()).sum::<usize>() <= RESUMED_FETCH_BYTES);
            assert!(kept().all(|it| it.get(StepNumber(200)).is_some()));
            assert_eq!(kept().all(|it| it.get(StepNumber(1)).is_some()), keeps_all);
        }
    }
}
