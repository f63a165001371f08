//! The rows of a sparse variable, which each shard lists for itself.

use stepwise_graph::VariableRef;
use stepwise_graph::ops::Choose;
use stepwise_program::{Action, ShardRef};

use super::Lowering;
use crate::net::{Size, Wires, Work};

impl Lowering<'_> {
    /// Each shard's ids and values: its own, or its share of those that the current node may be given instead.
    pub(super) fn list_rows(&mut self, variable: VariableRef) -> Vec<Wires> {
        let (flow, homes) = (self.flow, self.homes(variable));
        let share = |value| Size::of(flow.bytes(value) / homes.len() as u64);
        let sizes = Vec::from_iter(flow.outputs(self.node).map(share));
        let given = (!flow.node(self.node).inputs.is_empty()).then(|| self.divide_scatter(variable));
        let list = |(home, index): (_, u32)| {
            let work = self.work(Action::ListRows(ShardRef { variable, index }), home, []);
            let chained = flow.late_variables[variable.index()];
            let own = self.push(Work { chained, ..work }, sizes.iter().copied(), true);
            let Some(given) = &given else { return own };
            let flag = self.whole(self.input(2), home);
            let choose = |output: usize| {
                let inputs = [flag, given[index as usize][output], own[output]];
                self.emit(Action::Compute(Choose {}.into()), home, inputs, [sizes[output]])[0]
            };
            (0..2).map(choose).collect()
        };
        homes.zip(0..).map(list).collect()
    }
}
