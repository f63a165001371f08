//! The tensors that steps keep for the steps of the same plan that come just before and after them.
//!
//! They are the only state that an executor holds from one step to the next. None is the only copy of anything, and all of
//! them go with their epoch or their plan.
//!
//! Every host of a post has a record of each step, whether it runs that or not. Another host's [copies](Registers::fill) do as well as its own.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use stepwise_program::{Action, LEAST_REACH, Register, Seat};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::{PlanId, StepKey, Ticket};
use stepwise_tensor::{DType, Result, Tensor};

use super::RunId;
use super::table::Table;

/// An instruction of one run.
pub(super) type Waiter = (RunId, u32);

#[derive(Default)]
pub(super) struct Registers {
    /// For each part of a plan that keeps anything, its recent steps in order of launch.
    parts: BTreeMap<(PlanId, Seat), VecDeque<Record>>,
    /// The instructions that may now be able to run.
    woken: Vec<Waiter>,
}

/// What one step has kept, and who waits for it.
struct Record {
    key: StepKey,
    /// For a post, whether it may be running on any host.
    is_running: bool,
    /// How many of the steps after it can recall what it keeps, and how many before it can preview that.
    reach: usize,
    /// All that it will keep.
    registers: Arc<[Register]>,
    kept: BTreeMap<Register, Tensor>,
    /// Later steps' recalls of its registers.
    recalls: Vec<(Register, Waiter)>,
    /// Its own previews of later steps' registers.
    previews: Vec<(Register, Waiter)>,
}

/// The step that an instruction belongs to.
#[derive(Clone, Copy)]
pub(super) struct Position<'a> {
    pub part: (PlanId, Seat),
    pub key: StepKey,
    pub predecessors: &'a [Ticket],
}

impl Registers {
    /// Whether a program with this action needs a record of its steps.
    pub fn are_used_by(action: &Action) -> bool {
        matches!(action, Action::Keep(_) | Action::Recall { .. } | Action::Preview { .. })
    }

    pub fn filled_by(action: &Action) -> Option<Register> {
        if let Action::Keep(register) = *action { Some(register) } else { None }
    }

    /// How many steps back or ahead an action looks.
    pub fn reach_of(action: &Action) -> usize {
        match *action {
            Action::Recall { steps_back: steps, .. } | Action::Preview { steps_ahead: steps, .. } => {
                steps as usize
            }
            _ => 0,
        }
    }

    pub fn note_launch(&mut self, part: (PlanId, Seat), key: StepKey, table: &Table) {
        let (kept, recalls, previews) = Default::default();
        self.parts.entry(part).or_default().push_back(Record {
            key,
            is_running: true,
            reach: table.reach,
            registers: table.kept.clone(),
            kept,
            recalls,
            previews,
        });
    }

    /// Notes that a step of a machine's own part has finished or failed, and forgets what no step can still recall.
    pub fn note_end(&mut self, plan: PlanId, key: StepKey) {
        let Some(records) = self.parts.get_mut(&(plan, Seat::OWN)) else { return };
        records.iter_mut().filter(|record| record.key == key).for_each(|record| record.is_running = false);
        let reach = records.front().map_or(0, |record| record.reach);
        forget_unreachable(records);
        for record in records.iter_mut().filter(|record| record.is_running).take(least_lead(reach) + 1) {
            self.woken.extend(record.previews.drain(..).map(|(_, waiter)| waiter));
        }
    }

    /// The same for posts, whose steps end only when they commit or are aborted.
    pub fn note_ends_of_posts(&mut self, is_live: impl Fn(StepKey) -> bool) {
        for (_, records) in self.parts.iter_mut().filter(|((_, seat), _)| *seat != Seat::OWN) {
            records
                .iter_mut()
                .for_each(|record| record.is_running = record.is_running && is_live(record.key));
            forget_unreachable(records);
        }
    }

    /// Takes all that a post's step has kept on another host.
    pub fn fill(&mut self, seat: Seat, key: StepKey, tensors: Vec<Tensor>) {
        let at_seat = self.parts.iter_mut().filter(|((_, other), _)| *other == seat);
        let Some(record) = at_seat.flat_map(|(_, records)| records).find(|it| it.key == key) else { return };
        assert_eq!(record.registers.len(), tensors.len(), "a post's hosts have one program");
        for (&register, x) in record.registers.iter().zip(tensors) {
            record.kept.entry(register).or_insert_with(|| owned(x));
        }
        self.woken.extend(record.recalls.drain(..).map(|(_, waiter)| waiter));
    }

    /// The predecessors within a step's reach of which some registers are not here.
    pub fn lacks(&self, step: Position, reach: usize) -> Vec<StepKey> {
        let is_here = |key: &StepKey| {
            self.parts[&step.part].iter().any(|it| it.key == *key && it.kept.len() == it.registers.len())
        };
        (1..=reach as u32)
            .filter_map(|steps_back| step.predecessor(steps_back))
            .filter(|it| !is_here(it))
            .collect()
    }

    /// Forgets the steps of epochs that have ended, and the plans that are gone and have no step running.
    pub fn keep_only(
        &mut self,
        is_current: impl Fn(StepKey) -> bool,
        is_installed: impl Fn(&PlanId) -> bool,
    ) {
        self.parts.retain(|(plan, seat), records| {
            Probe::EpochEndedInASuccession
                .hit_if(records.iter().any(|it| it.is_running && !it.kept.is_empty() && !is_current(it.key)));
            records.retain(|record| is_current(record.key));
            is_installed(plan) || *seat == Seat::OWN && records.iter().any(|record| record.is_running)
        });
    }

    /// Whether anything is held for a plan that `is_installed` does not accept.
    pub fn has_leftovers(&self, is_installed: impl Fn(&PlanId) -> bool) -> bool {
        !self.parts.keys().all(|(plan, _)| is_installed(plan))
    }

    pub fn take_woken(&mut self) -> Vec<Waiter> {
        std::mem::take(&mut self.woken)
    }

    /// Whether an action has to wait. If so, `waiter` is woken when it is worth asking again.
    ///
    /// Rule: a recall takes only what the predecessor that its launch names has kept, and waits for that as a read waits
    /// for its version. A preview waits only while enough earlier steps are running, since those never wait for it.
    pub fn holds_up(&mut self, step: Position, action: &Action, waiter: Waiter) -> bool {
        let records = self.parts.entry(step.part).or_default();
        match *action {
            Action::Recall { register, steps_back } => {
                let Some(key) = step.predecessor(steps_back) else { return false };
                // A predecessor that was never launched here can never commit, and nor can this step.
                let Some(record) = records.iter_mut().find(|record| record.key == key) else { return true };
                let waits = !record.kept.contains_key(&register);
                record.recalls.extend(waits.then_some((register, waiter)));
                waits
            }
            Action::Preview { register, steps_ahead } => {
                let own = position_of(records, step.key);
                let later = records.range(own + 1..).take(steps_ahead as usize);
                let seen = later.take_while(|it| it.kept.contains_key(&register)).count();
                let lead = records.range(..own).filter(|record| record.is_running).count();
                let waits = seen < steps_ahead as usize && lead > least_lead(seen);
                records[own].previews.extend(waits.then_some((register, waiter)));
                waits
            }
            _ => false,
        }
    }

    /// Runs an action that [`Self::are_used_by`] accepts, and that nothing holds up. Gives its output, if it has one.
    pub fn perform(
        &mut self,
        step: Position,
        action: &Action,
        input: Option<Tensor>,
    ) -> Result<Option<Tensor>> {
        let records = self.parts.get_mut(&step.part).expect("the step was launched");
        let own = position_of(records, step.key);
        match *action {
            Action::Keep(register) => {
                records[own].kept.extend(input.map(|x| (register, owned(x))));
                let is_for_it = |(awaited, _): &mut (Register, Waiter)| *awaited == register;
                self.woken.extend(records[own].recalls.extract_if(.., is_for_it).map(|(_, waiter)| waiter));
                for earlier in records.range_mut(own.saturating_sub(records[own].reach)..own) {
                    self.woken.extend(earlier.previews.extract_if(.., is_for_it).map(|(_, waiter)| waiter));
                }
                Ok(None)
            }
            Action::Recall { register, steps_back } => {
                let Some(key) = step.predecessor(steps_back) else { return Ok(input) };
                Probe::KeptValueRecalled.hit();
                let kept = &records[position_of(records, key)].kept[&register];
                Probe::RowsRecalledFromLongAgo
                    .hit_if(steps_back > LEAST_REACH && kept.dtype() == DType::F32 && !kept.is_empty());
                Ok(Some(kept.clone()))
            }
            Action::Preview { register, steps_ahead } => {
                let kept =
                    records.get(own + steps_ahead as usize).and_then(|later| later.kept.get(&register));
                kept.cloned().map_or_else(|| Tensor::scratch(DType::I64, &[0]), Ok).map(Some)
            }
            _ => unreachable!("it uses no register"),
        }
    }
}

impl Position<'_> {
    pub fn predecessor(self, steps_back: u32) -> Option<StepKey> {
        self.predecessors.get(steps_back as usize - 1).map(|&ticket| StepKey { ticket, ..self.key })
    }
}

/// Copies what another process has only lent, which must not be kept past its step.
fn owned(mut x: Tensor) -> Tensor {
    x.bytes_mut();
    x
}

/// Rule: what a step has kept stays until all the steps within its plan's reach have ended.
fn forget_unreachable(records: &mut VecDeque<Record>) {
    let reach = records.front().map_or(0, |oldest| oldest.reach);
    while records.len() > reach && records.range(..=reach).all(|record| !record.is_running) {
        records.pop_front();
    }
}

/// The number of earlier steps running at which a step stops waiting for later ones, if it has `seen` so many.
///
/// The steps in flight are all that there is to divide between the two. Rows can leave their shards as many steps early as were seen,
/// but only once the step has stopped waiting and its marks have gone out and back. So a stall of this machine is hidden for the
/// lesser of the two, and they are kept level.
fn least_lead(seen: usize) -> usize {
    (seen + 1).max(LEAST_REACH as usize)
}

fn position_of(records: &VecDeque<Record>, key: StepKey) -> usize {
    records.iter().position(|record| record.key == key).expect("its record is kept while it can be used")
}
