//! Brings each tensor to the places that read it, one link at a time, and to each machine once.

use std::hash::BuildHasher;
use std::ops::Range;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use smallvec::SmallVec;
use stepwise_program::{Action, MachineId, Place};

use super::piggyback::runs_ahead;
use crate::Costs;
use crate::fan::{Fan, even_parts};
use crate::links::Links;
use crate::net::{Dispatch, Net, Wire, WireId, Wires, Work, stripes_of};

/// Tensors that go from one machine to the same others, and so can share one tree's frames.
type Multicast = (MachineId, SmallVec<[MachineId; 2]>, bool);

/// Tensors of up to this size in all go straight to each of many machines, if frames go there anyway.
const MOST_RIDING_BYTES: u64 = 1 << 10;

/// Gives a net in which work reads only its own place's wires, apart from moves.
pub(crate) fn insert_transfers(mut net: Net, links: &Links, costs: &Costs) -> Net {
    let (is_ahead, mut busy_links) = (runs_ahead(&net), FxHashSet::default());
    let work = std::mem::take(&mut net.work);
    let mut readers = Readers::find(&work, &net.wires);
    let mut multicast_bytes: FxHashMap<Multicast, u64> = FxHashMap::default();
    for (wire, id) in net.wires.iter().zip((0..).map(WireId)) {
        if let ([reader, others @ ..], false) = (readers.of(id), is_ahead[id.index()])
            && others.iter().all(|other| other.machine() == reader.machine())
        {
            busy_links.insert((wire.place.machine(), reader.machine()));
        }
        if wire.bundled && wire.dispatch == Dispatch::Early && readers.of(id).len() > 1 {
            *multicast_bytes.entry(multicast(wire, readers.of(id))).or_default() += wire.size.bytes;
        }
    }
    net.work.reserve(work.len() + 2 * readers.places.len());
    let mut mover = Mover { net, copies: FxHashMap::default(), multicast_bytes, busy_links, links, costs };
    let mut copies = vec![WireId(0); readers.places.len()];
    for mut work in work {
        for wire in work.inputs.iter_mut().chain(&mut work.after) {
            if mover.net.wire(*wire).place != work.place {
                *wire = copies[readers.take_next(*wire)];
            }
        }
        let outputs = work.outputs();
        mover.net.work.push(work);
        outputs.for_each(|wire| mover.deliver(wire, readers.of(wire), &mut copies[readers.range(wire)]));
    }
    mover.net
}

/// Every use of a wire in another place than its own.
struct Readers {
    /// By wire, and for each in the order of the work.
    places: Vec<Place>,
    /// For each wire, the positions in `places` of the uses that have not been taken.
    ranges: Vec<(u32, u32)>,
}

impl Readers {
    fn find(work: &[Work], wires: &[Wire]) -> Self {
        let uses = work.iter().flat_map(|work| work.needs().map(|wire| (wire, work.place)));
        let uses: Vec<_> = uses.filter(|&(wire, place)| wires[wire.index()].place != place).collect();
        let (mut ranges, mut end) = (vec![(0, 0); wires.len()], 0);
        uses.iter().for_each(|(wire, _)| ranges[wire.index()].1 += 1);
        for range in &mut ranges {
            (*range, end) = ((end, end), end + range.1);
        }
        let mut places = vec![Place::Agent(MachineId(0)); uses.len()];
        for (wire, place) in uses {
            let (_, end) = &mut ranges[wire.index()];
            places[*end as usize] = place;
            *end += 1;
        }
        Self { places, ranges }
    }

    fn range(&self, wire: WireId) -> Range<usize> {
        let (start, end) = self.ranges[wire.index()];
        start as usize..end as usize
    }

    fn of(&self, wire: WireId) -> &[Place] {
        &self.places[self.range(wire)]
    }

    /// The position of a wire's next use.
    fn take_next(&mut self, wire: WireId) -> usize {
        let (start, _) = &mut self.ranges[wire.index()];
        *start += 1;
        *start as usize - 1
    }
}

fn multicast(wire: &Wire, readers: &[Place]) -> Multicast {
    let source = wire.place.machine();
    let mut machines: SmallVec<_> =
        readers.iter().map(|place| place.machine()).filter(|&machine| machine != source).collect();
    machines.sort_unstable();
    machines.dedup();
    (source, machines, wire.chained)
}

struct Mover<'a> {
    net: Net,
    /// Where the wire that is being delivered has come to so far, and its stripes.
    copies: FxHashMap<(WireId, Place), WireId>,
    multicast_bytes: FxHashMap<Multicast, u64>,
    /// The links that have a frame in every step, whatever the shapes of the trees.
    busy_links: FxHashSet<(MachineId, MachineId)>,
    links: &'a Links,
    costs: &'a Costs,
}

impl Mover<'_> {
    fn copy(&self, wire: WireId, place: Place) -> Option<WireId> {
        if self.net.wire(wire).place == place { Some(wire) } else { self.copies.get(&(wire, place)).copied() }
    }

    /// Fills in the copy that each reader is to use.
    fn deliver(&mut self, wire: WireId, readers: &[Place], copies: &mut [WireId]) {
        if readers.is_empty() {
            return;
        }
        let source = *self.net.wire(wire);
        self.hop(wire, source.place, Place::Agent(source.place.machine()));
        self.broadcast(wire, &multicast(&source, readers));
        for (&reader, copy) in readers.iter().zip(copies) {
            *copy = self.hop(wire, Place::Agent(reader.machine()), reader);
        }
        // Clearing takes time in proportion to the capacity, which one broadcast can make large.
        self.copies.clear();
        self.copies.shrink_to(4);
    }

    fn broadcast(&mut self, wire: WireId, multicast @ (source, machines, _): &Multicast) {
        if machines.len() < 2 || self.net.wire(wire).dispatch != Dispatch::Early {
            return machines.iter().for_each(|&machine| self.cross(wire, *source, machine));
        }
        let Wire { size, node, bundled, .. } = *self.net.wire(wire);
        let together_bytes = if bundled { self.multicast_bytes[multicast] } else { size.bytes };
        let is_busy = |&machine: &MachineId| self.busy_links.contains(&(*source, machine));
        if bundled && together_bytes <= MOST_RIDING_BYTES && machines.iter().all(is_busy) {
            return machines.iter().for_each(|&machine| self.cross(wire, *source, machine));
        }
        let fan = Fan::choose(together_bytes, machines.len(), self.costs);
        if !fan.divides(size.bytes, size.rows, together_bytes) {
            return self.send_stripe(wire, *source, machines, fan, 0);
        }
        let (action, sizes) = stripes_of(size, fan.stripes);
        let whole = self.copy(wire, Place::Agent(*source));
        let stripes = self.net.push(Work::new(action, Place::Agent(*source), whole, node), sizes, bundled);
        for (index, &stripe) in stripes.iter().enumerate() {
            self.send_stripe(stripe, *source, machines, fan, index);
        }
        for agent in machines.iter().copied().map(Place::Agent) {
            let parts: Wires = stripes.iter().filter_map(|&stripe| self.copy(stripe, agent)).collect();
            let work = Work {
                seconds: self.costs.touch(size.bytes),
                ..Work::new(Action::Concat, agent, parts, node)
            };
            let whole = self.net.push(work, [size], bundled)[0];
            self.copies.insert((wire, agent), whole);
        }
    }

    /// With stripes the source sends each just once, and each has other machines as its tree's inner nodes.
    fn send_stripe(
        &mut self,
        wire: WireId,
        source: MachineId,
        machines: &[MachineId],
        fan: Fan,
        stripe: usize,
    ) {
        let mut machines = machines.to_vec();
        // Other multicasts start elsewhere, or the first machine would be an inner node of every tree.
        let first = FxBuildHasher.hash_one((source, &machines)) as u16 as usize;
        let turn = first + stripe * machines.len() / fan.stripes + stripe;
        let count = machines.len();
        machines.rotate_left(turn % count);
        self.send_down(wire, source, &machines, fan.source_copies(), fan.radix);
    }

    fn send_down(
        &mut self,
        wire: WireId,
        from: MachineId,
        machines: &[MachineId],
        copies: usize,
        radix: usize,
    ) {
        for subtree in even_parts(machines, copies) {
            self.cross(wire, from, subtree[0]);
            // A little over the radix, rather than a whole level more for the last few.
            let copies = if subtree.len() <= 3 * radix / 2 + 1 && radix > 4 { subtree.len() } else { radix };
            self.send_down(wire, subtree[0], &subtree[1..], copies, radix);
        }
    }

    /// From one agent to another, through relays if their link is cut.
    fn cross(&mut self, wire: WireId, from: MachineId, to: MachineId) {
        if self.links.are_direct(from, to) {
            self.hop(wire, Place::Agent(from), Place::Agent(to));
            return;
        }
        let path: Vec<Place> = self.links.path(from, to).into_iter().map(Place::Agent).collect();
        let nearest = path.iter().rposition(|&agent| self.copy(wire, agent).is_some()).unwrap_or(0);
        path[nearest..].windows(2).for_each(|link| _ = self.hop(wire, link[0], link[1]));
    }

    /// Over one link, unless it is already there. Gives the copy.
    fn hop(&mut self, wire: WireId, from: Place, to: Place) -> WireId {
        self.copy(wire, to).unwrap_or_else(|| {
            let Wire { size, node, bundled, dispatch, .. } = *self.net.wire(wire);
            let work = Work { action: None, ..Work::new(Action::Receive, to, self.copy(wire, from), node) };
            let copy = self.net.push(work, [size], bundled)[0];
            self.net.set_dispatch(copy, dispatch);
            self.copies.insert((wire, to), copy);
            copy
        })
    }
}
