//! Reads and updates, on the shards' own tasks.

use rustc_hash::FxHashMap;
use stepwise_graph::{NodeId, Op, UpdateKind, VariableRef};
use stepwise_program::{Action, Place, Routing, ShardRef, UploadRead};

use super::exchange::ID_BYTES;
use super::{Lowering, SMALL_BYTES};
use crate::flow::{Flow, Layout};
use crate::net::{Size, WireId, Wires, Work, stripes_of};

/// Updates that wait for their variable's last, since a shard stages all of them at once.
pub(super) struct Writes {
    last: FxHashMap<VariableRef, NodeId>,
    pending: FxHashMap<VariableRef, Vec<Update>>,
}

struct Update {
    kind: UpdateKind,
    after: Wires,
    /// For each shard.
    inputs: Vec<Wires>,
}

impl Writes {
    pub fn new(flow: &Flow) -> Self {
        let updates = flow.nodes().filter_map(|(id, node)| match node.op {
            Op::Update(variable, _) => Some((variable, id)),
            _ => None,
        });
        Self { last: updates.collect(), pending: FxHashMap::default() }
    }

    /// The variable's last update, if the step has any.
    pub fn last_of(&self, variable: VariableRef) -> Option<NodeId> {
        self.last.get(&variable).copied()
    }
}

impl<'a> Lowering<'a> {
    pub(super) fn homes(&self, variable: VariableRef) -> impl ExactSizeIterator<Item = Place> + use<'a> {
        self.placement.homes[variable.index()].iter().copied().map(Place::Task)
    }

    pub(super) fn row_bytes(&self, variable: VariableRef) -> u64 {
        crate::flow::row_bytes(&self.flow.graph.variables()[variable.index()])
    }

    pub(super) fn read(&mut self, variable: VariableRef) -> Vec<Wires> {
        let (size, homes) = (self.size(self.output()), self.homes(variable));
        let shards = homes.len();
        let part = if shards == 1 { size } else { Size::of(size.bytes / shards as u64) };
        let read = |(home, index)| {
            let work = self.work(Action::Read(ShardRef { variable, index }), home, []);
            let chained = self.flow.late_variables[variable.index()];
            self.net.push(Work { chained, ..work }, [part], part.bytes <= SMALL_BYTES)[0]
        };
        let parts: Wires = homes.zip(0..).map(read).collect();
        if shards > 1 && self.flow.layout(self.node) == Layout::Single {
            return vec![self.emit_pass(Action::Concat, self.site(), parts, &[size], 0)];
        }
        parts.chunks(1).map(Wires::from_slice).collect()
    }

    pub(super) fn lookup(&mut self, variable: VariableRef) -> Vec<Wires> {
        if self.flow.shard_key(self.input(0), variable).map(Layout::ByShard)
            != Some(self.flow.layout(self.node))
        {
            return self.pull_rows(variable);
        }
        let (ids, shards) = (self.input(0), self.homes(variable).len());
        let count = (self.flow.shape(ids)[0] / shards) as u64;
        let read = |shard| {
            Wires::from_slice(&[self.read_rows(variable, shard as u32, self.piece(ids, shard), count)])
        };
        (0..shards).map(read).collect()
    }

    pub(super) fn read_rows(&mut self, variable: VariableRef, index: u32, ids: WireId, count: u64) -> WireId {
        self.read_rows_with_slack(ShardRef { variable, index }, ids, count, None)
    }

    /// With a `slack` the rows are read early, and so are off the chain.
    pub(super) fn read_rows_with_slack(
        &mut self,
        shard: ShardRef,
        ids: WireId,
        count: u64,
        slack: Option<WireId>,
    ) -> WireId {
        let ShardRef { variable, index } = shard;
        let (costs, bytes) = (self.flow.costs, count.saturating_mul(self.row_bytes(variable)));
        let home = Place::Task(self.placement.homes[variable.index()][index as usize]);
        let action = if slack.is_some() { Action::ReadRowsEarly(shard) } else { Action::ReadRows(shard) };
        let work = Work {
            seconds: costs.find_in_shard(count) + costs.touch(bytes),
            chained: self.flow.late_variables[variable.index()] && slack.is_none(),
            ..self.work(action, home, [ids].into_iter().chain(slack))
        };
        self.push(work, [Size::of(bytes)], true)[0]
    }

    pub(super) fn update(&mut self, variable: VariableRef, kind: UpdateKind) -> Vec<Wires> {
        let (kind, inputs) = match kind {
            UpdateKind::Assign | UpdateKind::Add => (kind, self.divide_value(variable)),
            UpdateKind::ScatterAssign | UpdateKind::ScatterAdd => (kind, self.divide_scatter(variable)),
            UpdateKind::AssignUpload => (UpdateKind::Assign, self.read_upload(variable, true)),
            UpdateKind::ScatterUpload => (UpdateKind::ScatterAssign, self.read_upload(variable, false)),
        };
        self.writes.pending.entry(variable).or_default().push(Update {
            kind,
            after: self.gate.clone(),
            inputs,
        });
        if self.writes.last[&variable] == self.node { self.write(variable) } else { Vec::new() }
    }

    /// Has each shard fetch its own rows.
    fn read_upload(&mut self, id: VariableRef, is_whole: bool) -> Vec<Wires> {
        let (variable, row_bytes) = (self.flow.graph.variable(id).clone(), self.row_bytes(id));
        let (sharding, upload) = (variable.sharding(), variable.upload().unwrap_or_default());
        let homes = self.homes(id);
        let read = |(home, shard)| {
            let rows = sharding.range(shard);
            let parts = &upload[upload.partition_point(|part| part.span.end <= rows.start)..];
            let parts = parts[..parts.partition_point(|part| part.span.start < rows.end)].to_vec();
            let uploaded = parts.iter().fold(0, |bytes, part| part.bytes.saturating_add(bytes));
            let bytes = uploaded.min(rows.len() as u64 * row_bytes);
            let ids = (!is_whole).then(|| Size::of(bytes / row_bytes.max(1) * 8));
            let read =
                UploadRead { dtype: variable.dtype, shape: variable.shape.clone(), rows, parts, is_whole };
            let work = self.work(Action::ReadUpload(Box::new(read)), home, []);
            self.push(work, ids.into_iter().chain([Size::of(bytes)]), false)
        };
        homes.zip(0..).map(read).collect()
    }

    fn divide_value(&mut self, variable: VariableRef) -> Vec<Wires> {
        let (value, homes) = (self.input(0), self.homes(variable));
        let alone = |wire| Wires::from_slice(&[wire]);
        if homes.len() == 1 || self.flow.shape(value).is_empty() {
            return homes.map(|home| alone(self.whole(value, home))).collect();
        }
        if self.flow.is_written_in_pieces(value, variable) {
            return self.divided(value, 0, variable).into_iter().map(alone).collect();
        }
        let whole = self.whole(value, self.site());
        let (mut action, sizes) = stripes_of(self.size(value), homes.len());
        let sharding = self.flow.graph.variable(variable).sharding();
        if !sharding.cuts().is_empty() {
            let ends = (0..sharding.shards).map(|shard| sharding.range(shard).end as u32);
            action =
                Action::Divide { of: sharding.rows as u32, bounds: [0].into_iter().chain(ends).collect() };
        }
        self.emit(action, self.net.wire(whole).place, [whole], sizes).into_iter().map(alone).collect()
    }

    pub(super) fn divide_scatter(&mut self, variable: VariableRef) -> Vec<Wires> {
        let (ids, values, shards) = (self.input(0), self.input(1), self.homes(variable).len());
        let key = self.flow.shard_key(ids, variable);
        if key.is_some_and(|key| self.flow.layout(values.node) == Layout::ByShard(key)) {
            return (0..shards).map(|shard| [ids, values].map(|x| self.piece(x, shard))[..].into()).collect();
        }
        self.deal_inputs(variable)
    }

    /// Each shard's ids and values, from the pairs of them that are the current node's inputs.
    pub(super) fn deal_inputs(&mut self, variable: VariableRef) -> Vec<Wires> {
        let mut dealt = Vec::new();
        for &pair in self.flow.node(self.node).inputs.as_chunks::<2>().0 {
            if let Some(holder) = self.flow.dealing_variable(self.node, &pair) {
                let [ids, values] = pair.map(|value| self.divided(value, 0, holder));
                let dealers = self.homes(holder).enumerate();
                dealt.extend(dealers.map(|(at, home)| self.deal(variable, [ids[at], values[at]], home)));
            } else {
                let inputs = pair.map(|value| self.whole(value, self.site()));
                dealt.push(self.deal(variable, inputs, self.net.wire(inputs[1]).place));
            }
        }
        if let [only] = &mut dealt[..] {
            return std::mem::take(only);
        }
        // The shares are joined in the order of the dealers, which keeps that of the ids.
        let homes = self.homes(variable);
        let join = |(shard, home): (usize, Place)| {
            let joined = [0, 1].map(|position| {
                let shares: Wires = dealt.iter().map(|shares| shares[shard][position]).collect();
                let size = Size::of(self.net.bytes(shares.iter().copied()));
                self.emit_pass(Action::Concat, home, shares, &[size], 0)[0]
            });
            Wires::from_slice(&joined)
        };
        homes.enumerate().map(join).collect()
    }

    /// Divides some ids and their values into a share for each of a variable's shards.
    fn deal(&mut self, variable: VariableRef, inputs: [WireId; 2], place: Place) -> Vec<Wires> {
        let (sharding, shards) = (self.flow.graph.variable(variable).sharding(), self.homes(variable).len());
        let routing = Routing {
            sharding,
            target_of_shard: (0..shards as u32).collect(),
            targets: shards as u32,
            by_key: false,
            takes_slots: self.flow.takes_slots[self.node.index()],
        };
        let bytes = inputs.map(|input| self.net.bytes([input]));
        let sizes = bytes.map(|bytes| Size::of(bytes / shards as u64)).repeat(shards);
        let dealt = self.emit_pass(Action::Deal(routing), place, inputs[..].into(), &sizes, bytes[0] / 8);
        dealt.chunks(2).map(Wires::from_slice).collect()
    }

    fn write(&mut self, variable: VariableRef) -> Vec<Wires> {
        let updates = self.writes.pending.remove(&variable).unwrap_or_default();
        let (homes, costs) = (self.homes(variable), self.flow.costs);
        let is_wide = homes.len() > 1;
        let write = |(home, index): (Place, u32)| {
            let kinds = updates.iter().map(|update| update.kind).collect();
            let inputs = updates.iter().flat_map(|update| update.inputs[index as usize].iter().copied());
            let mut work =
                Work::new(Action::Write(ShardRef { variable, index }, kinds), home, inputs, self.node);
            work.after = updates.iter().flat_map(|update| update.after.iter().copied()).collect();
            let seconds = |update: &Update| match update.inputs[index as usize][..] {
                // Each row is fetched, kept for the undo log, and changed.
                [ids, rows] => {
                    let count = self.net.bytes([ids]) / ID_BYTES;
                    costs.find_in_shard(count) + 2.0 * costs.touch(self.net.bytes([rows]))
                }
                ref whole => costs.touch(self.net.bytes(whole.iter().copied())),
            };
            work.seconds = updates.iter().map(seconds).sum();
            self.push(work, [Size::default()], is_wide)
        };
        homes.zip(0..).map(write).collect()
    }
}
