//! Traces: marks the next few launches, and once those steps are over gathers every process's timeline.

use std::collections::BTreeSet;
use std::time::Duration;

use stepwise_graph::{GraphError, NodeId, Step};
use stepwise_program::{MachineId, Place};
use stepwise_protocol::client::{Error, Reply};
use stepwise_protocol::control::Command;
use stepwise_protocol::{PlanId, StepKey, Ticket, TraceId};
use stepwise_trace::{Timeline, Trace};

use super::Monitor;
use crate::context::Context;
use crate::outbox::Caller;
use crate::planner::Fingerprint;

/// The most steps that a client may ask to have in one trace.
const MOST_STEPS: u32 = 32;
/// A trace takes no further step once the lines of its steps' operations come to this much.
const MOST_ORIGIN_BYTES: usize = 32 << 20;
const UNFINISHED: &str = "did not commit during the trace: it was cancelled, interrupted or still running.";
/// How long a trace waits for a step to be submitted, and then for its next timeline. After that it makes do with what it has.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long it waits while steps are under way. A client's trace counts that from the latest commit, so steps may take any time from launch to commit.
const STEP_PATIENCE: Duration = Duration::from_secs(60);

/// The steps in a review. With three, the median leaves out an interruption.
pub const REVIEWED_STEPS: u32 = 3;
/// About the most instructions that a review gathers. Of a larger plan it takes a different sample of machines each
/// time, and what the others recorded is soon pushed out.
const REVIEWED_SPANS: usize = 250_000;

#[derive(Clone, Copy, Debug)]
enum Purpose {
    Request(Caller),
    /// Of one installation of a plan, on one in so many of its machines.
    Review(Fingerprint, PlanId, u64),
    /// Of a step's first launches, for the rows that they touch. They are too cold to time.
    Heat(Fingerprint, PlanId),
}

/// The trace that is being taken.
#[derive(Debug)]
pub(super) struct Tracing {
    id: TraceId,
    purpose: Purpose,
    /// How many more launches to mark.
    launches: u32,
    /// The launches that have been marked.
    attempts: Vec<StepKey>,
    /// The processes that ran any of the steps, until each has answered.
    places: BTreeSet<Place>,
    gathering: bool,
    since: Duration,
    pub(super) has_pending_steps: bool,
    trace: Trace,
}

impl Tracing {
    fn new(cx: &mut Context, purpose: Purpose, launches: u32) -> Self {
        let (id, places, trace) = (TraceId(cx.fresh_id()), BTreeSet::new(), Trace::default());
        let (attempts, gathering, has_pending_steps) = Default::default();
        Self { id, purpose, launches, attempts, places, gathering, since: cx.now, has_pending_steps, trace }
    }

    /// Later steps do not count, or they would keep the trace open for good behind one that they overtake.
    fn note_outcome(&mut self, ticket: Ticket, now: Duration) {
        if self.caller().is_some()
            && !self.gathering
            && ticket <= self.attempts.last().map_or(ticket, |it| it.ticket)
        {
            self.since = now;
        }
    }

    fn caller(&self) -> Option<Caller> {
        if let Purpose::Request(caller) = self.purpose { Some(caller) } else { None }
    }
}

/// A finished trace that the leader took for itself, of one installation of a step's plan.
#[derive(Debug)]
pub struct ReviewTrace {
    pub step: Fingerprint,
    /// There is none if the trace is only for heat.
    pub reviewed_plan: Option<PlanId>,
    pub trace: Trace,
}

impl Monitor {
    /// A trace for heat gives way until it has its launches, since those may never come.
    pub fn is_tracing(&self) -> bool {
        self.tracing.as_ref().is_some_and(|it| it.launches == 0 || !matches!(it.purpose, Purpose::Heat(..)))
    }

    pub fn trace_for_heat(&mut self, cx: &mut Context, step: Fingerprint, plan: PlanId) {
        self.tracing = Some(Tracing::new(cx, Purpose::Heat(step, plan), REVIEWED_STEPS));
    }

    /// The client that is waiting for a trace.
    pub fn caller(&self) -> Option<Caller> {
        self.tracing.as_ref()?.caller()
    }

    /// Gives up the trace that a client is waiting for, and says who that is.
    pub fn abandon_clients_trace(&mut self) -> Option<Caller> {
        self.tracing.take_if(|tracing| tracing.caller().is_some())?.caller()
    }

    /// Starts a trace for a client. It takes the place of any that the leader was taking for itself.
    pub fn trace_for_client(&mut self, cx: &mut Context, caller: Caller, steps: u32) -> Result<(), Error> {
        if !(1..=MOST_STEPS).contains(&steps) {
            return Err(Error::Invalid(format!("a trace is of 1 to {MOST_STEPS} steps")));
        }
        if self.caller().is_some() {
            return Err(Error::Overloaded("the workspace is being traced already".into()));
        }
        self.tracing.insert(Tracing::new(cx, Purpose::Request(caller), steps)).trace.requests =
            self.meter.requests();
        Ok(())
    }

    pub fn trace_for_review(
        &mut self,
        cx: &mut Context,
        step: Fingerprint,
        plan: PlanId,
        instructions: usize,
    ) {
        let stride = (instructions * REVIEWED_STEPS as usize).div_ceil(REVIEWED_SPANS).max(1) as u64;
        self.tracing = Some(Tracing::new(cx, Purpose::Review(step, plan, stride), REVIEWED_STEPS));
    }

    /// The trace that a launch belongs to, if any.
    pub fn mark_for_trace(
        &mut self,
        key: StepKey,
        step: &Step,
        plan: PlanId,
        places: impl Iterator<Item = Place>,
        is_holder: impl Fn(MachineId) -> bool,
    ) -> Option<TraceId> {
        let tracing = self.tracing.as_mut().filter(|tracing| tracing.launches > 0 && !tracing.gathering)?;
        // The next epoch gives out the tickets of aborted attempts again, and a trace tells steps apart by ticket.
        if tracing.attempts.iter().any(|other| other.ticket == key.ticket) {
            return None;
        }
        let (origins, stride) = match tracing.purpose {
            Purpose::Request(_) => (step.graph.nodes().iter().map(|node| node.origin.clone()).collect(), 1),
            Purpose::Review(_, reviewed, stride) if reviewed == plan => (Vec::new(), stride),
            Purpose::Heat(_, traced) if traced == plan => (Vec::new(), 1),
            Purpose::Review(..) | Purpose::Heat(..) => return None,
        };
        tracing.launches -= 1;
        if tracing.caller().is_some() {
            let nodes = (0..).map(NodeId).zip(step.graph.nodes());
            let replicated = nodes.filter(|(_, node)| node.replicas.is_some()).map(|(id, _)| id);
            tracing.trace.replicated.insert(key.ticket.0, replicated.collect());
        }
        let is_sampled = |place: &Place| (u64::from(place.machine().0) + tracing.id.0).is_multiple_of(stride);
        let is_for_heat = matches!(tracing.purpose, Purpose::Heat(..));
        tracing.places.extend(places.filter(is_sampled).filter(|it| !is_for_heat || is_holder(it.machine())));
        tracing.trace.steps.insert(key.ticket.0, origins);
        let origins = tracing.trace.steps.values().flatten();
        if origins.map(|origin| size_of_val(origin) + origin.0.len()).sum::<usize>() >= MOST_ORIGIN_BYTES {
            tracing.launches = 0;
        }
        tracing.attempts.push(key);
        tracing.trace.uncommitted.insert(key.ticket.0, UNFINISHED.into());
        Some(tracing.id)
    }

    /// Records how an attempt ended, if it is being traced.
    pub fn note_traced_outcome(&mut self, key: StepKey, outcome: Result<(), &GraphError>, now: Duration) {
        let Some(tracing) = &mut self.tracing else { return };
        tracing.note_outcome(key.ticket, now);
        let Tracing { trace, attempts, .. } = tracing;
        if attempts.contains(&key) {
            match outcome {
                Ok(()) => trace.uncommitted.remove(&key.ticket.0),
                Err(error) => trace.uncommitted.insert(key.ticket.0, format!("failed: {error}")),
            };
        }
    }

    pub fn timeline_arrived(&mut self, cx: &Context, id: TraceId, machine: MachineId, timeline: Timeline) {
        let Some(tracing) = self.tracing.as_mut().filter(|tracing| tracing.id == id) else { return };
        if timeline.place.machine() == machine && tracing.places.remove(&timeline.place) {
            tracing.since = cx.now;
            tracing.trace.timelines.push((name_of(cx, timeline.place), timeline));
        }
    }

    /// Gathers the timelines once the traced attempts are over, and then answers the client or gives the trace for review.
    pub fn advance_trace(
        &mut self,
        cx: &mut Context,
        is_installed: impl Fn(Fingerprint, PlanId) -> bool,
        is_running: impl Fn(StepKey) -> bool,
    ) -> Option<ReviewTrace> {
        let tracing = self.tracing.as_mut()?;
        if let Purpose::Review(step, plan, _) | Purpose::Heat(step, plan) = tracing.purpose
            && !is_installed(step, plan)
        {
            self.tracing = None;
            return None;
        }
        let has_steps =
            if tracing.caller().is_some() { tracing.has_pending_steps } else { tracing.launches == 0 };
        let overdue =
            cx.now - tracing.since >= if has_steps && !tracing.gathering { STEP_PATIENCE } else { PATIENCE };
        let all_over = tracing.launches == 0 && !tracing.attempts.iter().copied().any(is_running);
        if !tracing.gathering && (all_over || overdue) {
            (tracing.gathering, tracing.since) = (true, cx.now);
            let machines: BTreeSet<_> = tracing.places.iter().map(|place| place.machine()).collect();
            machines
                .into_iter()
                .for_each(|machine| cx.command(machine, Command::SendTrace(self.id, tracing.id)));
        } else if tracing.gathering && (tracing.places.is_empty() || overdue) {
            let Tracing { purpose, mut trace, places, .. } = self.tracing.take().expect("it was there");
            trace.timelines.sort_by_key(|(_, timeline)| (timeline.place.machine(), timeline.place));
            match purpose {
                Purpose::Request(caller) => {
                    trace.silent = places.into_iter().map(|place| name_of(cx, place)).collect();
                    if trace.requests.latency.is_none() {
                        trace.requests = self.meter.requests();
                    }
                    cx.out.reply(caller, Ok(Reply::Traced(Box::new(trace))))
                }
                Purpose::Review(step, plan, _) => {
                    return Some(ReviewTrace { step, reviewed_plan: Some(plan), trace });
                }
                Purpose::Heat(step, _) => return Some(ReviewTrace { step, reviewed_plan: None, trace }),
            }
        }
        None
    }
}

fn name_of(cx: &Context, place: Place) -> String {
    let entry = &cx.ledger.machines[place.machine().index()];
    let task = match place {
        Place::Task(task) => entry.tasks.get(usize::from(task.index)),
        Place::Agent(_) => None,
    };
    task.map_or(&entry.name, |task| &task.name).clone()
}
