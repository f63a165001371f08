//! When each piece of work is due. The exchanges say who talks to whom, and this pass says what goes first.
//!
//! Work is as urgent as the longest path from its start. Where large tensors cross links, paths go on through what a step writes to
//! the end of the next, and each such tensor must leave early enough for those that are needed after it to follow on the same link.
//! So a table's gradients go before the weights', the first layer's before the last's, and one table's before another's. The first
//! table's sums then leave their machine while the second's gradients come.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use stepwise_graph::{NodeId, Pure};
use stepwise_program::{Action, Admission, Deadline, Departure, MachineId, Place, Register, ShardRef};

use crate::Costs;
use crate::net::{Net, Work};

/// Small tensors share a frame only if they are due in the same one of so many parts of a step.
const PARTS_OF_A_STEP: f32 = 8.0;
/// A receiver has a say in the order of its transfers only if many machines send it this much together.
const LEAST_FUNNEL_BYTES: u64 = 16 << 20;
/// The transfers that it needs first, up to this share of all, do not wait for that.
const FIRST_SHARE: f64 = 0.25;

pub(crate) struct Timetable {
    /// The positions of the work, the most urgent first. Nothing is more urgent than what it needs.
    pub order: Vec<u32>,
    /// When each piece is due, in steps after its step's chain begins, and the same as a departure. It is empty if no large tensor
    /// crosses a link.
    dues: Vec<(f32, Departure)>,
}

impl Timetable {
    pub fn of(net: &Net, costs: &Costs) -> Self {
        let paths = Paths::new(net, costs);
        let mut order = Vec::from_iter(0..net.work.len() as u32);
        let mut sweep = |awaited: &Awaited, links| {
            let seconds = paths.longest(&order, awaited, links);
            order.sort_by(|&a, &b| seconds[b as usize].total_cmp(&seconds[a as usize]).then(a.cmp(&b)));
            seconds
        };
        let (nothing, mut dues) = (Awaited::default(), Vec::new());
        sweep(&nothing, Links::Idle);
        if paths.has_large_frames {
            // Links are booked in the order that the sweep before has found.
            let alone = sweep(&nothing, Links::Shared);
            let awaited = awaited(net, &alone);
            sweep(&awaited, Links::Idle);
            let through = sweep(&awaited, Links::Shared);
            let chain = |seconds: &[f64]| {
                net.work.iter().zip(seconds).filter(|it| it.0.chained).fold(0.0, |most, it| it.1.max(most))
            };
            let (one, two) = (chain(&alone), chain(&through));
            let step = (two - one).max(one / 2.0).max(costs.local_hop());
            let (funnels, turns) = (paths.funnels(&through), Turns::new(&paths));
            let due = |(position, seconds): (usize, f64)| {
                let steps = ((two - seconds) / step) as f32;
                let admission = match funnels.get(&net.work[position].place.machine()) {
                    None => Admission::Free,
                    Some(first) if paths.bursts_of(position).is_some_and(|it| first.contains(&it[1])) => {
                        Admission::Announced
                    }
                    Some(_) => Admission::Granted,
                };
                let turn =
                    paths.bursts_of(position).map_or(0, |bursts| turns.of(bursts, paths.is_spread(bursts)));
                (steps, Departure { deadline: Deadline::new(steps, turn), admission })
            };
            dues.extend(through.into_iter().enumerate().map(due));
        }
        if !net.large_nodes.is_empty() {
            pass_on_at_once(net, &mut order);
        }
        Self { order, dues }
    }

    /// The part of a step in which the work at some position is due.
    pub fn period(&self, position: usize) -> i32 {
        self.dues.get(position).map_or(0, |(due, _)| (due * PARTS_OF_A_STEP).floor() as i32)
    }

    pub fn due(&self, position: usize) -> Option<Departure> {
        self.dues.get(position).map(|&(_, departure)| departure)
    }
}

/// Whether a tensor that crosses a link leaves time for those that follow it there.
#[derive(Clone, Copy, PartialEq)]
enum Links {
    Idle,
    Shared,
}

/// One direction of a machine's link. It is true for the way out.
type Way = (MachineId, bool);

/// The tensors that cross one way for the same node and after as many moves. They count as one, since all are needed.
type Burst = (Way, NodeId, u32);

/// For what a step leaves for the next, the longest path from its use there.
type Awaited = FxHashMap<State, f64>;

struct Paths<'a> {
    net: &'a Net,
    costs: &'a Costs,
    /// For each piece of work, the most moves on any path that ends with it.
    rounds: Vec<u32>,
    bursts: FxHashMap<Burst, u64>,
    has_large_frames: bool,
}

impl<'a> Paths<'a> {
    fn new(net: &'a Net, costs: &'a Costs) -> Self {
        let mut paths =
            Self { net, costs, rounds: Vec::new(), bursts: FxHashMap::default(), has_large_frames: false };
        let is_large = |work: &Work| net.large_nodes.contains(&work.node) && ways(net, work).is_some();
        if !net.large_nodes.is_empty() && net.work.iter().any(is_large) {
            (paths.rounds, paths.has_large_frames) = (net.rounds(), true);
            for position in 0..net.work.len() {
                for burst in paths.bursts_of(position).into_iter().flatten() {
                    let bytes = paths.bursts.entry(burst).or_default();
                    *bytes = bytes.saturating_add(net.bytes(net.work[position].outputs()));
                }
            }
        }
        paths
    }

    /// Only what is on the chain counts, since the rest goes when links are idle.
    fn bursts_of(&self, position: usize) -> Option<[Burst; 2]> {
        let (work, &round) = (&self.net.work[position], self.rounds.get(position)?);
        ways(self.net, work).filter(|_| work.chained).map(|ways| ways.map(|way| (way, work.node, round)))
    }

    /// The machines whose links bring far more than any one sender's takes away, each with the bursts that it needs first.
    fn funnels(&self, seconds: &[f64]) -> FxHashMap<MachineId, Vec<Burst>> {
        let (mut funnels, mut urgency) = (FxHashMap::default(), FxHashMap::<Burst, f64>::default());
        for (position, &seconds) in seconds.iter().enumerate() {
            let Some([leaving, arriving]) = self.bursts_of(position) else { continue };
            let most = urgency.entry(arriving).or_default();
            *most = most.max(seconds);
            let bytes = self.bursts[&arriving];
            if bytes >= LEAST_FUNNEL_BYTES && bytes / 2 > self.bursts[&leaving] {
                funnels.insert(arriving.0.0, Vec::new());
            }
        }
        let mut arriving = Vec::from_iter(urgency.into_iter().filter(|it| funnels.contains_key(&it.0.0.0)));
        arriving.sort_by(|a, b| a.0.0.cmp(&b.0.0).then(b.1.total_cmp(&a.1)).then(a.0.cmp(&b.0)));
        for bursts in arriving.chunk_by(|a, b| a.0.0 == b.0.0) {
            let bytes = |(burst, _): &(Burst, f64)| self.bursts[burst] as f64;
            let mut left = FIRST_SHARE * bursts.iter().map(bytes).sum::<f64>();
            let first = bursts.iter().take_while(|it| {
                left -= bytes(it);
                left + bytes(it) > 0.0
            });
            funnels.insert(bursts[0].0.0.0, first.map(|it| it.0).collect());
        }
        funnels
    }

    /// Whether a transfer is one of those that a few machines send to many.
    fn is_spread(&self, [leaving, arriving]: [Burst; 2]) -> bool {
        self.bursts[&leaving] / 2 > self.bursts[&arriving]
    }

    /// For each piece of work, the time along the longest path from its start. In the `order`, each follows what it needs.
    fn longest(&self, order: &[u32], awaited: &Awaited, links: Links) -> Vec<f64> {
        stepwise_tensor::cancel::check();
        let (net, costs) = (self.net, self.costs);
        let (mut remaining, mut seconds) = (vec![0.0f64; net.wires.len()], vec![0.0; net.work.len()]);
        let (mut booked, mut starts) = (FxHashMap::<Way, f64>::default(), FxHashMap::<Burst, f64>::default());
        for position in order.iter().rev().map(|&position| position as usize) {
            let work = &net.work[position];
            let in_next_step = State::written_by(work).and_then(|state| awaited.get(&state).copied());
            let after = work
                .outputs()
                .map(|wire| remaining[wire.index()])
                .fold(in_next_step.unwrap_or(0.0), f64::max);
            let mut total = after
                + match (&work.action, self.bursts_of(position)) {
                    (Some(_), _) => work.seconds,
                    (None, _) if ways(net, work).is_none() => costs.local_hop(),
                    // Of the bursts that are needed together the smallest should go first, since it delays the others least.
                    (None, Some([leaving, _])) if links == Links::Idle => {
                        costs.remote_hop(0) * (1.0 + 1.0 / (2.0 + self.bursts[&leaving] as f64).log2())
                    }
                    (None, _) => costs.remote_hop(net.bytes(work.outputs())),
                };
            for burst in self.bursts_of(position).into_iter().flatten().filter(|_| links == Links::Shared) {
                let own = self.bursts[&burst] as f64 / costs.network_bytes_per_second;
                let book = || {
                    let start = booked.entry(burst.0).or_default();
                    *start = start.max(after) + own;
                    *start
                };
                total = total.max(after + own).max(*starts.entry(burst).or_insert_with(book));
            }
            work.needs().for_each(|wire| remaining[wire.index()] = remaining[wire.index()].max(total));
            seconds[position] = total;
        }
        seconds
    }
}

/// Which receiver a machine serves first, among those whose transfers are due together.
///
/// Where all send to all, each begins with the next, so that every link has something to bring. Where few send to many, they all serve
/// those in much the same order, those with the most to do for their speed first. Those then start early, and their gradients come while the last still wait.
struct Turns {
    /// The positions of the few, and of the many.
    senders: BTreeMap<MachineId, u32>,
    receivers: BTreeMap<MachineId, u32>,
}

impl Turns {
    fn new(paths: &Paths) -> Self {
        let large =
            (0..paths.net.work.len()).filter(|&at| paths.net.large_nodes.contains(&paths.net.work[at].node));
        let spread = large.filter_map(|at| paths.bursts_of(at)).filter(|&bursts| paths.is_spread(bursts));
        let (mut senders, mut loads) = (BTreeSet::new(), BTreeMap::<MachineId, f64>::new());
        for [from, to] in spread {
            senders.insert(from.0.0);
            *loads.entry(to.0.0).or_default() += paths.bursts[&to] as f64 / paths.costs.measure(to.0.0).speed;
        }
        let mut receivers = Vec::from_iter(loads.keys().copied());
        receivers.sort_by(|a, b| loads[b].total_cmp(&loads[a]));
        Self {
            senders: senders.into_iter().zip(0..).collect(),
            receivers: receivers.into_iter().zip(0..).collect(),
        }
    }

    /// So that the few do not all fill one link at once, each begins elsewhere in a block of as many receivers.
    fn of(&self, [((from, _), ..), ((to, _), ..)]: [Burst; 2], is_spread: bool) -> u32 {
        let block = self.senders.len() as u32;
        match (self.senders.get(&from), self.receivers.get(&to)) {
            (Some(sender), Some(receiver)) if is_spread => {
                receiver / block * block + (receiver + sender) % block
            }
            _ => to.0.wrapping_sub(from.0),
        }
    }
}

/// The way out and the way in, if it is a move between machines.
fn ways(net: &Net, work: &Work) -> Option<[Way; 2]> {
    let (from, to) = (work.action.is_none().then(|| net.machine(work.inputs[0]))?, work.place.machine());
    (from != to).then_some([(from, true), (to, false)])
}

fn awaited(net: &Net, seconds: &[f64]) -> Awaited {
    let mut awaited = Awaited::default();
    for (state, &seconds) in net.work.iter().zip(seconds).filter_map(|it| Some((State::read_by(it.0)?, it.1)))
    {
        let longest = awaited.entry(state).or_default();
        *longest = longest.max(seconds);
    }
    awaited
}

/// What one step leaves for the next.
#[derive(PartialEq, Eq, Hash)]
enum State {
    Shard(ShardRef),
    Register(Place, Register),
}

impl State {
    fn read_by(work: &Work) -> Option<Self> {
        match *work.action.as_ref()? {
            Action::Recall { register, steps_back: 1 } => Some(Self::Register(work.place, register)),
            Action::Read(shard) | Action::ReadRows(shard) => Some(Self::Shard(shard)),
            _ => None,
        }
    }

    fn written_by(work: &Work) -> Option<Self> {
        match *work.action.as_ref()? {
            Action::Keep(register) => Some(Self::Register(work.place, register)),
            Action::Write(shard, _) => Some(Self::Shard(shard)),
            _ => None,
        }
    }
}

/// Has each large tensor summed and sent as soon as it is made, so that links and other tasks are busy while the rest are made.
fn pass_on_at_once(net: &Net, order: &mut [u32]) {
    let (mut made, mut turns) = (vec![0; net.wires.len()], vec![0; order.len()]);
    for (mut turn, &position) in order.iter().enumerate() {
        let work = &net.work[position as usize];
        let passes_on = matches!(
            work.action,
            None | Some(Action::Divide { .. } | Action::TreeSum { .. } | Action::Compute(Pure::Cast(_)))
        );
        if passes_on && net.large_nodes.contains(&work.node) {
            turn = work.needs().map(|wire| made[wire.index()]).max().unwrap_or(turn);
        }
        work.outputs().for_each(|wire| made[wire.index()] = turn);
        turns[position as usize] = turn;
    }
    order.sort_by_key(|&position| turns[position as usize]);
}
