//! Dividing a tensor among replicas.

use std::ops::Range;

use stepwise_graph::Sharding;
use stepwise_program::{Action, Place, TaskId};

use super::Lowering;
use crate::fan::{even_parts, ranges};
use crate::net::{Size, WireId, Wires};

/// The most machines that one agent deals to. Beyond it they are dealt to in groups.
const MOST_DEALT: usize = 64;

impl Lowering<'_> {
    pub(super) fn split(&mut self) -> Vec<Wires> {
        let (flow, spread) = (self.flow, self.spread());
        let is_fixed = flow.is_free(self.input(0).node);
        if let Some(whole) = flow.constant(self.input(0)).filter(|_| is_fixed) {
            let parts = Sharding::even(whole.rows(), spread.len() as u32);
            return self.constants(|replica| whole.slice_rows(parts.range(replica as u32)));
        }
        let whole = self.whole(self.input(0), Place::Task(spread[0]));
        let mut parts = Vec::with_capacity(spread.len());
        self.divide(whole, self.net.machine(whole), &spread, &mut parts);
        parts
    }

    /// Divides by machine first. A run of the parts of an `array_split` is itself divided as by `array_split`.
    fn divide(
        &mut self,
        whole: WireId,
        at: stepwise_program::MachineId,
        replicas: &[TaskId],
        parts: &mut Vec<Wires>,
    ) {
        let machines: Vec<usize> = replicas.chunk_by(|a, b| a.machine == b.machine).map(<[_]>::len).collect();
        let is_last_level = machines.len() == 1 && replicas[0].machine == at;
        let runs: Vec<Range<usize>> = match machines.len() {
            _ if is_last_level => ranges(replicas.iter().map(|_| 1)),
            ..=MOST_DEALT => ranges(machines),
            many => ranges(even_parts(&machines, many.isqrt()).map(|group| group.iter().sum())),
        };
        let bounds = std::iter::once(0).chain(runs.iter().map(|run| run.end as u32)).collect();
        let part_bytes = self.flow.bytes(self.output());
        let sizes = runs.iter().map(|run| Size::of(part_bytes * run.len() as u64));
        let action = Action::Divide { of: replicas.len() as u32, bounds };
        let outputs = self.emit(action, Place::Agent(at), [whole], sizes);
        for (run, output) in runs.into_iter().zip(outputs) {
            match &replicas[run] {
                [only] if is_last_level || only.machine == at => parts.push(Wires::from_slice(&[output])),
                run => self.divide(output, run[0].machine, run, parts),
            }
        }
    }

    pub(super) fn split_by(&mut self) -> Vec<Wires> {
        let spread = self.spread();
        let whole = self.whole(self.input(0), Place::Task(spread[0]));
        let inputs = std::iter::once(whole).chain(self.in_replicas(self.input(1)));
        let sizes = vec![self.size(self.output()); spread.len()];
        let parts = self.emit(Action::DivideBy, Place::Agent(self.net.machine(whole)), inputs, sizes);
        parts.into_iter().map(|part| Wires::from_slice(&[part])).collect()
    }
}
