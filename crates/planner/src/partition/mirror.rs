//! Repeats each write on its shard's standbys.
//!
//! This comes after all other transfers and only adds to the net, so nothing on the chain between steps waits for
//! it. The commit does: a standby's task is one more that has to stage the step.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use stepwise_graph::ops::Ending;
use stepwise_program::{Action, Place, ShardRef, Standbys, TaskId};

use crate::Costs;
use crate::links::Links;
use crate::net::{Net, Size, WireId, Wires, Work};

/// A standby may compute for this many times as long as it would take to send what that saves. Links are the
/// scarcer: a machine has one, and many tasks.
const ARITHMETIC_FOR_BYTES: f64 = 4.0;

pub(crate) fn mirror_writes(net: Net, standbys: &[Standbys], links: &Links, costs: &Costs) -> Net {
    let mut mirror =
        Mirror { makers: vec![0; net.wires.len()], net, standbys, links, copies: FxHashMap::default() };
    let mut writes = BTreeMap::<(Place, TaskId), BTreeSet<usize>>::new();
    for (at, work) in mirror.net.work.iter().enumerate() {
        work.outputs().for_each(|wire| mirror.makers[wire.index()] = at);
        if let Some(Action::Write(shard, _)) = work.action {
            for &standby in mirror.standbys_of(shard) {
                writes.entry((work.place, standby)).or_default().insert(at);
            }
        }
    }
    for ((_, standby), writes) in writes {
        let with_arithmetic = mirror.with_sources(&writes, standby);
        let saved = mirror.bytes_into(&writes).checked_sub(mirror.bytes_into(&with_arithmetic));
        let seconds: f64 = with_arithmetic.difference(&writes).map(|&at| mirror.net.work[at].seconds).sum();
        let pays =
            saved.is_some_and(|saved| saved > 0 && seconds <= ARITHMETIC_FOR_BYTES * costs.frame(saved));
        // The standby may have no room to receive a value that goes by way of a file.
        let is_spilled = |&at: &usize| matches!(&mirror.net.work[at].action, Some(Action::InSlices(it)) if it.ending == Ending::Spilled);
        let must = with_arithmetic.iter().any(is_spilled);
        mirror.repeat(if pays || must { &with_arithmetic } else { &writes }, standby);
    }
    mirror.net
}

struct Mirror<'a> {
    net: Net,
    /// For each wire that was there at the start, the position of the work that makes it.
    makers: Vec<usize>,
    standbys: &'a [Standbys],
    links: &'a Links,
    copies: FxHashMap<(WireId, Place), WireId>,
}

impl<'a> Mirror<'a> {
    fn standbys_of(&self, shard: ShardRef) -> &'a [TaskId] {
        &self.standbys[shard.variable.index()][shard.index as usize]
    }

    /// Adds all that leads to some writes on their own task, and that the standby could do too. For an optimizer,
    /// what is left to send is the gradient. Kernels give the same bits everywhere, so the copies stay equal.
    fn with_sources(&self, writes: &BTreeSet<usize>, standby: TaskId) -> BTreeSet<usize> {
        let (mut found, mut pending) = (writes.clone(), Vec::from_iter(writes.iter().copied()));
        while let Some(at) = pending.pop() {
            for maker in self.net.work[at].needs().map(|wire| self.makers[wire.index()]) {
                let is_repeatable = match self.net.work[maker].action {
                    Some(Action::Compute(ref pure)) => pure.is_repeatable(),
                    Some(Action::Part(..) | Action::InSlices(_) | Action::ReadUpload(_)) => true,
                    Some(Action::Read(shard) | Action::ReadRows(shard) | Action::ListRows(shard)) => {
                        self.standbys_of(shard).contains(&standby)
                    }
                    _ => false,
                };
                if is_repeatable && found.insert(maker) {
                    pending.push(maker);
                }
            }
        }
        found
    }

    /// What some work needs from outside itself.
    fn bytes_into(&self, work: &BTreeSet<usize>) -> u64 {
        let needs = work.iter().flat_map(|&at| self.net.work[at].needs());
        let outside: BTreeSet<_> = needs.filter(|wire| !work.contains(&self.makers[wire.index()])).collect();
        self.net.bytes(outside)
    }

    fn repeat(&mut self, positions: &BTreeSet<usize>, standby: TaskId) {
        let (place, mut remade) = (Place::Task(standby), FxHashMap::default());
        for &at in positions {
            let mut work = Work { place, ..self.net.work[at].clone() };
            for wire in work.inputs.iter_mut().chain(&mut work.after) {
                *wire = remade.get(wire).copied().unwrap_or_else(|| self.bring(*wire, standby));
            }
            let originals = work.outputs();
            let sizes: Vec<_> = work.outputs().map(|wire| self.net.wire(wire).size).collect();
            remade.extend(originals.zip(self.push_off_chain(work, sizes)));
        }
    }

    /// Moves a wire from a shard's home. What the home had from its agent goes on from there, and need not wait.
    fn bring(&mut self, mut wire: WireId, standby: TaskId) -> WireId {
        if let Work { action: None, inputs, .. } = &self.net.work[self.makers[wire.index()]] {
            wire = inputs[0];
        }
        let source = *self.net.wire(wire);
        let agents = (0..).zip(self.links.path(source.place.machine(), standby.machine));
        let hops = agents.map(|(hop, machine)| (hop, Place::Agent(machine)));
        let mut latest = wire;
        for (hop, to) in hops.chain([(u32::MAX, Place::Task(standby))]) {
            if let Some(&copy) = self.copies.get(&(wire, to)) {
                latest = copy;
            } else if self.net.wire(latest).place != to {
                let work = Work::new(Action::Receive, to, [latest], source.node);
                latest = self
                    .push_off_chain(Work { action: None, mirror_hop: Some(hop), ..work }, [source.size])[0];
                self.copies.insert((wire, to), latest);
            }
        }
        latest
    }

    fn push_off_chain(&mut self, work: Work, sizes: impl IntoIterator<Item = Size>) -> Wires {
        let outputs = self.net.push(work, sizes, true);
        self.net.work.last_mut().expect("it was just pushed").chained = false;
        outputs.iter().for_each(|wire| self.net.wires[wire.index()].chained = false);
        outputs
    }
}
