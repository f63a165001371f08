//! Moves the replicas' conversions to and from 16 bits, so that the shorter form is what crosses between machines.
//!
//! A replica rounds the sums of its bags, and widens their gradients. If the bags are summed on another machine, both happen there.

use rustc_hash::{FxHashMap, FxHashSet};
use stepwise_graph::Pure;
use stepwise_program::{Action, Place};

use crate::flow::{Flow, Layout};
use crate::net::{Net, WireId, Work};

pub(super) fn convert_at_the_far_end(flow: &Flow, net: &mut Net) {
    if !flow.nodes().any(|(id, _)| flow.layout(id) == Layout::Replicated && flow.is_narrowing(id)) {
        return;
    }
    let mut mover = Mover { widened: FxHashMap::default(), copies: FxHashMap::default(), net };
    for mut work in std::mem::take(&mut mover.net.work) {
        let is_movable = flow.layout(work.node) == Layout::Replicated && flow.is_free(work.node);
        let is_widened = match (&work.action, &work.inputs[..]) {
            (Some(Action::Compute(Pure::Cast(_))), &[input]) if is_movable => {
                let source = mover.net.wire(input).place;
                if flow.is_narrowing(work.node) && source.machine() != work.place.machine() {
                    (work.place, mover.net.wires[work.outputs.start as usize].place) = (source, source);
                }
                flow.is_widening(work.node)
            }
            (Some(Action::Compute(Pure::ExpandDims(_) | Pure::Reshape(_))), [input]) => {
                is_movable && mover.widened.get(input).is_some_and(|it| flow.is_widening(it.node))
            }
            _ => false,
        };
        for input in &mut work.inputs {
            *input = mover.seen_from(*input, work.place);
        }
        if is_widened {
            mover.widened.insert(WireId(work.outputs.start), work.clone());
        }
        mover.net.work.push(work);
    }
    mover.drop_unread();
}

struct Mover<'a> {
    net: &'a mut Net,
    /// The work that widens a tensor, or gives such a one another shape, by its output.
    widened: FxHashMap<WireId, Work>,
    copies: FxHashMap<(WireId, Place), WireId>,
}

impl Mover<'_> {
    /// The wire itself, unless it was widened on another machine. It is then widened at `place` too.
    fn seen_from(&mut self, wire: WireId, place: Place) -> WireId {
        let Some(work) = self.widened.get(&wire).filter(|work| work.place.machine() != place.machine())
        else {
            return wire;
        };
        if let Some(&copy) = self.copies.get(&(wire, place)) {
            return copy;
        }
        let mut work = Work { place, ..work.clone() };
        work.inputs[0] = self.seen_from(work.inputs[0], place);
        let copy = self.net.push(work, [self.net.wire(wire).size], true)[0];
        self.copies.insert((wire, place), copy);
        copy
    }

    fn drop_unread(self) {
        let (mut unread, mut kept) = (FxHashSet::from_iter(self.copies.keys().map(|it| it.0)), Vec::new());
        for work in std::mem::take(&mut self.net.work).into_iter().rev() {
            if !work.outputs().any(|wire| unread.contains(&wire)) {
                work.needs().for_each(|wire| _ = unread.remove(&wire));
                kept.push(work);
            }
        }
        self.net.work.extend(kept.into_iter().rev());
    }
}
