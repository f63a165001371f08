//! A search for a table's best rows, which each shard does where it is. Nothing reads the table whole.

use stepwise_graph::VariableRef;
use stepwise_graph::ops::{BestRows, Search, ShardedAxis, ShardedOp};
use stepwise_program::{Action, Place, ShardRef};

use super::Lowering;
use crate::flow::Layout;
use crate::net::{Size, WireId, Wires, Work};

/// A guess at the ids that a shard of keys lists. Nothing declares how many keys there are.
const LISTED_BYTES: u64 = 64 << 10;

impl Lowering<'_> {
    pub(super) fn search(&mut self, op: &BestRows, variables: &[VariableRef]) -> Vec<Wires> {
        let (flow, table, queries) = (self.flow, variables[0], self.input(1));
        let sharding = |variable| flow.graph.variable(variable).sharding();
        let mut lists = Vec::new();
        for &keys in &variables[1..] {
            let (buckets, ways) = (sharding(keys).rows, sharding(table).rows / sharding(keys).rows.max(1));
            for (home, index) in self.homes(keys).zip(0..) {
                let shard = ShardRef { variable: keys, index };
                let ids =
                    self.search_shard((shard, home), Search::Keys(op.clone(), buckets), Wires::new(), 0.0);
                let own = sharding(keys).range(index);
                lists.push((own.start * ways..own.end * ways, ids[0]));
            }
        }
        let askers: Vec<(Option<WireId>, Place)> = match flow.layout(self.node) {
            Layout::Replicated => {
                let places = Vec::from_iter(self.spread().iter().copied().map(Place::Task));
                self.in_replicas(queries).into_iter().map(Some).zip(places).collect()
            }
            _ => vec![(None, self.site())],
        };
        let (homes, size) = (Vec::from_iter(self.homes(table)), self.size(self.output()));
        let along = ShardedAxis { axis: 0, sharding: sharding(table), length: sharding(table).rows };
        let ask = |(own_queries, place): (Option<WireId>, Place)| {
            let mut parts = Wires::new();
            for (&home, index) in homes.iter().zip(0..) {
                let (rows, queries) =
                    (along.range(index), own_queries.unwrap_or_else(|| self.whole(queries, home)));
                let own =
                    lists.iter().filter(|(listed, _)| listed.start < rows.end && rows.start < listed.end);
                let inputs = [queries].into_iter().chain(own.map(|it| it.1)).collect();
                let (shard, seconds) =
                    (ShardRef { variable: table, index }, flow.seconds(self.node) / homes.len() as f64);
                parts.extend(self.search_shard((shard, home), Search::Rows(op.clone()), inputs, seconds));
            }
            let merge = Action::Merge(Box::new(ShardedOp { op: op.clone().into(), along: along.clone() }));
            self.emit_pass(merge, place, parts, &[size], 0)
        };
        askers.into_iter().map(ask).collect()
    }

    fn search_shard(
        &mut self,
        (shard, home): (ShardRef, Place),
        search: Search,
        inputs: Wires,
        seconds: f64,
    ) -> Wires {
        let sizes = match search {
            Search::Keys(..) => vec![Size::of(LISTED_BYTES)],
            Search::Rows(_) => vec![Size::of(self.size(self.output()).bytes); 2],
        };
        let work = self.work(Action::Search(shard, Box::new(search)), home, inputs);
        self.push(
            Work { seconds, chained: self.flow.late_variables[shard.variable.index()], ..work },
            sizes,
            true,
        )
    }
}
