use std::collections::BTreeMap;
use std::sync::Arc;

use stepwise_program::{Action, MachineId, MachinePlan, ShardRef, Standbys};

use crate::{Forecast, Model, Traffic};

/// Everything needed to run one compiled step.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// The machine that takes launches and feeds from the leader, and gives back fetches.
    pub root: MachineId,
    /// Each machine's part. The message that installs it shares it, so the leader's thread copies nothing.
    pub machines: BTreeMap<MachineId, Arc<MachinePlan>>,
    /// For each of the step's variables, the standbys that repeat its writes.
    pub standbys: Vec<Standbys>,
    /// Operations as placed, without transfers.
    pub operations: u64,
    /// What it should cost.
    pub forecast: Forecast,
    /// For later forecasts.
    pub model: Arc<Model>,
    /// For repairing it.
    pub precedent: Arc<crate::Precedent>,
    /// Its placement, for people.
    pub description: String,
    /// Where its single operations are, for hasty plans of other steps. It is `None` if this one was hasty too.
    pub searched_tasks: Option<Arc<crate::EarlierTasks>>,
    /// Its transfers, for people.
    pub traffic: Arc<Traffic>,
}

impl Plan {
    /// Stands for a plan whose programs only its machines have. It can say where steps run, but not what they cost.
    pub fn from_outlines(
        machines: BTreeMap<MachineId, MachinePlan>,
        standbys: Vec<Standbys>,
        precedent: Arc<crate::Precedent>,
        operations: u64,
        most_in_flight: u32,
    ) -> Self {
        let (&root, _) = machines.iter().find(|(_, part)| part.parent.is_none()).expect("a plan has a root");
        let description =
            format!("{operations} operations as placed by the last leader, on {} machines.", machines.len());
        let (forecast, model) = (Forecast::inherited(&precedent), Model::without_jobs(most_in_flight).into());
        Self {
            root,
            machines: machines.into_iter().map(|(machine, outline)| (machine, outline.into())).collect(),
            standbys,
            operations,
            forecast,
            model,
            precedent,
            description,
            searched_tasks: None,
            traffic: Arc::default(),
        }
    }

    /// Every mention of a shard in its programs.
    pub fn shards_mut(&mut self) -> impl Iterator<Item = &mut ShardRef> {
        let programs = self
            .machines
            .values_mut()
            .map(Arc::make_mut)
            .flat_map(|part| part.tasks.values_mut().chain([&mut part.agent]));
        programs.flat_map(|program| &mut program.instructions).filter_map(
            |instruction| match &mut instruction.action {
                Action::Read(shard)
                | Action::ReadUnlessKept(shard)
                | Action::ListRows(shard)
                | Action::Search(shard, _)
                | Action::ReadRows(shard)
                | Action::ReadRowsEarly(shard)
                | Action::Write(shard, _) => Some(shard),
                _ => None,
            },
        )
    }
}
