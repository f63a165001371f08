//! Keeps a timeline of the steps that the leader has marked for tracing. Others pay one branch.

use std::collections::BTreeMap;

use stepwise_graph::UpdateKind;
use stepwise_program::{Action, EdgeId, Instruction, MachineId, Place, Register, Seat, Slot};
use stepwise_protocol::{ShardId, StepKey, TraceId};
use stepwise_tensor::Tensor;
use stepwise_trace::{Cause, Role, Span, StandIn, Timeline, Touch};

use super::perform::ShardVersion;

/// Nanoseconds since some fixed time, by this machine's clock. It decides only which step runs next.
pub type Clock = fn() -> i64;

/// The most spans that one process records for one trace.
const MOST_SPANS: usize = 1 << 20;
/// Traces that no one came for are dropped, oldest first.
const MOST_TRACES: usize = 8;

#[derive(Default)]
pub(super) struct Recorder {
    pub(super) clock: Option<Clock>,
    recordings: BTreeMap<TraceId, Recording>,
}

#[derive(Default)]
struct Recording {
    labels: Vec<(&'static str, Role)>,
    launches: Vec<(u64, i64)>,
    guests: Vec<(u64, Seat, MachineId)>,
    stand_ins: Vec<StandIn>,
    spans: Vec<Span>,
    touches: Vec<Touch>,
    /// The span that filled each slot, and the one that wrote each version.
    fillers: rustc_hash::FxHashMap<(StepKey, Seat, Slot), u32>,
    writers: BTreeMap<ShardVersion, u32>,
    keepers: BTreeMap<(StepKey, Register), u32>,
    asked: BTreeMap<(StepKey, Seat, u32), (usize, i64)>,
}

/// An instruction that has just run.
pub(super) struct Ran<'a> {
    pub(super) key: StepKey,
    pub(super) seat: Seat,
    pub(super) index: u32,
    pub(super) instruction: &'a Instruction,
    pub(super) start: i64,
    pub(super) bytes: usize,
    pub(super) needed: Option<ShardVersion>,
    pub(super) written: Option<ShardVersion>,
    /// The step whose register it read.
    pub(super) recalled: Option<StepKey>,
}

impl Recorder {
    pub(super) fn now(&self) -> i64 {
        self.clock.map_or(0, |clock| clock())
    }

    pub(super) fn record(&mut self, trace: TraceId, ran: Ran) {
        let end = self.now();
        if let Some(recording) = self.with_room(trace) {
            recording.add(ran, end);
        }
    }

    #[cold]
    pub(super) fn note_launch(&mut self, trace: TraceId, key: StepKey, now: i64) {
        self.with_room(trace).into_iter().for_each(|recording| recording.launches.push((key.ticket.0, now)));
    }

    #[cold]
    pub(super) fn note_guest(&mut self, trace: TraceId, guest: (u64, Seat, MachineId)) {
        self.with_room(trace).into_iter().for_each(|recording| recording.guests.push(guest));
    }

    #[cold]
    pub(super) fn note_stand_in(&mut self, trace: TraceId, stand_in: StandIn) {
        self.with_room(trace).into_iter().for_each(|recording| recording.stand_ins.push(stand_in));
    }

    /// Notes that an instruction has been handed to whoever runs the executor, given the bytes of its inputs and the time.
    #[cold]
    pub(super) fn note_asked(
        &mut self,
        (key, seat): (StepKey, Seat),
        index: u32,
        (trace, bytes, start): (TraceId, usize, i64),
    ) {
        self.with_room(trace)
            .into_iter()
            .for_each(|it| _ = it.asked.insert((key, seat, index), (bytes, start)));
    }

    /// Notes which rows of a shard an instruction is about to read or write.
    pub(super) fn note_rows(&mut self, trace: TraceId, shard: ShardId, action: &Action, inputs: &[Tensor]) {
        let Some(recording) = self.with_room(trace) else { return };
        let mut inputs = inputs.iter();
        let mut note = |ids: Option<&Tensor>| recording.touches.extend(ids.and_then(|ids| touch(shard, ids)));
        let Action::Write(_, updates) = action else { return note(inputs.next()) };
        for kind in updates {
            if matches!(kind, UpdateKind::ScatterAssign | UpdateKind::ScatterAdd) {
                note(inputs.next());
            }
            inputs.next();
        }
    }

    fn with_room(&mut self, trace: TraceId) -> Option<&mut Recording> {
        if !self.recordings.contains_key(&trace) && self.recordings.len() >= MOST_TRACES {
            self.recordings.pop_first();
        }
        Some(self.recordings.entry(trace).or_default()).filter(|recording| recording.spans.len() < MOST_SPANS)
    }

    pub(super) fn take(&mut self, trace: TraceId, place: Place) -> Timeline {
        let Recording { labels, launches, spans, touches, guests, stand_ins, .. } =
            self.recordings.remove(&trace).unwrap_or_default();
        let (labels, roles) = labels.into_iter().map(|(label, role)| (label.to_owned(), role)).unzip();
        Timeline { place, labels, spans, touches, roles, launches, cores: None, guests, stand_ins }
    }

    pub(super) fn clear(&mut self) {
        self.recordings.clear();
    }
}

/// The sample grows with the root of the count, so that a hot shard's is finer and a trace stays small.
fn touch(shard: ShardId, ids: &Tensor) -> Option<Touch> {
    let (stride, mut sample, mut skip) = (ids.len().isqrt() / 2, Vec::new(), 0usize);
    let take = |id: i64| {
        skip = skip.checked_sub(1).unwrap_or_else(|| {
            sample.extend(usize::try_from(id));
            stride
        });
        Ok(())
    };
    ids.for_each_id(take).ok()?;
    (!sample.is_empty()).then_some(Touch { variable: shard.variable.0, rows: ids.len() as u64, sample })
}

impl Recording {
    fn add(
        &mut self,
        Ran { key, seat, index, instruction, start, bytes, needed, written, recalled }: Ran,
        end: i64,
    ) {
        let Instruction { action, inputs, after, outputs, node } = instruction;
        let fillers = inputs.iter().chain(after).filter_map(|&slot| self.fillers.get(&(key, seat, slot)));
        let keeper = match (action, recalled) {
            (Action::Recall { register, .. }, Some(step)) => self.keepers.get(&(step, *register)),
            (Action::Preview { register, steps_ahead }, _) => {
                let later = self
                    .keepers
                    .range((key, *register)..)
                    .filter(|((step, kept), _)| *step > key && kept == register);
                later.map(|(_, span)| span).nth(*steps_ahead as usize - 1)
            }
            _ => None,
        };
        // An early read may take an older version than the one that its launch names.
        let writer = needed.and_then(|needed| {
            let (&(workspace, shard, _), span) = self.writers.range(..=needed).next_back()?;
            ((workspace, shard) == (needed.0, needed.1)).then_some(span)
        });
        let last = fillers.chain(writer).chain(keeper).max();
        let (cause, sent) = match (action, last.map_or(Cause::Launch, |&span| Cause::Span(span))) {
            (Action::Receive, _) => (Cause::Transfer(EdgeId(index)), None),
            (&Action::Send { to, edge }, cause) => (cause, Some((to, edge))),
            (_, cause) => (cause, None),
        };
        let kind = (action.name(), Role::of(action));
        let label = self.labels.iter().position(|&label| label == kind).unwrap_or_else(|| {
            self.labels.push(kind);
            self.labels.len() - 1
        });
        // A stage is work, while a read of files is only waited for.
        let (bytes, start) =
            self.asked.remove(&(key, seat, index)).filter(|_| kind.1 != Role::Data).unwrap_or((bytes, start));
        let (position, label, bytes) = (self.spans.len() as u32, label as u32, bytes as u64);
        self.spans.push(Span {
            step: key.ticket.0,
            node: *node,
            label,
            start,
            end,
            bytes,
            cause,
            sent,
            seat,
        });
        self.fillers.extend(outputs.iter().map(|&slot| ((key, seat, slot), position)));
        self.writers.extend(written.map(|version| (version, position)));
        if let Action::Keep(register) = action {
            self.keepers.insert((key, *register), position);
        }
    }
}
