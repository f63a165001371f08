//! Owners of a table's rows. Only the rows that nearby steps share go through owners; the rest stay off the chain.
//!
//! The agent of each machine that holds shards is the *directory* for its rows. Ids go there first, steps ahead of their
//! use. It marks the rows that a later step is about to read, which their owners will update, and those that an owner
//! has just updated, which it will serve. The marks go back, and each machine routes its ids again by them. Rows without
//! a mark are read from the shards early, and their gradients go straight back. The directory knows which those are, so they
//! leave with the marks, and their ids are not sent again.

use std::collections::BTreeMap;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use stepwise_graph::{NodeId, Value, VariableRef};
use stepwise_program::{Action, LEAST_REACH, MOST_REACH, OwnerRouting, Place, Register, ShardRef};
use stepwise_tensor::{DType, Tensor};

use super::families::{Family, NEAR_SHARE};
use super::{Division, Member, Owned, Team};
use crate::lower::Lowering;
use crate::lower::exchange::{
    Builder, DISTINCT_SHARE, Exchange, ID_BYTES, Junction, Lane, Part, Subtree, Tree, count, sizes,
};
use crate::net::{Dispatch, Size, WireId, Wires};

/// The guess for the share of an owner's ids that are left once it has merged their duplicates. They are the hot ones.
const DISTINCT_NEAR_SHARE: f64 = 0.35;
/// The guess for the share of an owner's rows that it has to borrow.
const BORROWED_SHARE: f64 = 0.4;

/// The routes of one family of tables.
pub(super) struct Table {
    key: NodeId,
    written: Routes,
    lookups: FxHashMap<NodeId, Lookup>,
    /// For each shard, the slack that its directory allows.
    slacks: Vec<WireId>,
    /// For each variable and each owner, the rows that it kept in the steps before, the latest first.
    kept_rows: BTreeMap<VariableRef, Vec<Wires>>,
}

/// An exchange whose lanes end at owners as well as at shards.
struct Routes {
    exchange: Exchange,
    /// The lane that ends at each owner, with its distinct ids.
    owned: Vec<Lane>,
}

struct Lookup {
    routes: Routes,
    /// For each owner, where among its kept rows it finds the ones that are wanted.
    maps: Vec<WireId>,
}

/// What one directory has decided.
struct Verdict {
    place: Place,
    slack: WireId,
    /// The ids of the rows that it must lend to owners.
    lent: WireId,
    /// For the written ids, and then for those of each lookup.
    marks: Wires,
}

impl Lowering<'_> {
    pub(super) fn appoint_table_owners(&mut self, family: &Family, key: NodeId, tree: &Tree) -> Team {
        let table = self.flow.keyed_variable(key);
        let surveys = self.send_to_directories(family.served.iter().copied().chain([key]), table, tree);
        let (read, written) = surveys.split_at(family.served.len());
        self.node = key;
        let verdicts = self.classify(table, &written[0], read);
        let written =
            self.reroute(table, tree, &written[0], verdicts.iter().map(|verdict| verdict.marks[0]), true);

        let kept_ids: Vec<Wires> = written.owned.iter().map(|lane| self.keep_and_recall(lane.ids)).collect();
        let mut lookups = FxHashMap::default();
        for (position, (&lookup, survey)) in family.served.iter().zip(read).enumerate() {
            self.node = lookup;
            let routes = self.reroute(
                table,
                tree,
                survey,
                verdicts.iter().map(|verdict| verdict.marks[1 + position]),
                false,
            );
            let maps = routes.owned.iter().zip(&kept_ids).map(|(lane, kept)| self.find(lane, kept)).collect();
            lookups.insert(lookup, Lookup { routes, maps });
        }

        self.node = key;
        let mut slacks = vec![WireId(0); self.homes(table).len()];
        for ((_, shards), verdict) in self.holdings(table).into_iter().zip(&verdicts) {
            shards.into_iter().for_each(|shard| slacks[shard as usize] = verdict.slack);
        }
        let mut routes = Table { key, written, lookups, slacks, kept_rows: BTreeMap::new() };
        let variables = self.borrow_rows(family, &mut routes, &verdicts, &kept_ids);
        let distinct = self.flow.shape(key.into())[0].max(1) as f64;
        let member = |lane: &Lane| Member {
            place: self.net.wire(lane.ids).place,
            share: lane.count as f64 / distinct,
        };
        let members = routes.written.owned.iter().map(member).collect();
        Team { division: Division::Table(routes.into()), members, values: FxHashMap::default(), variables }
    }

    /// For each of these nodes, the exchange that takes its ids to the directories. Those with the same ids share one.
    fn send_to_directories(
        &mut self,
        nodes: impl Iterator<Item = NodeId>,
        table: VariableRef,
        tree: &Tree,
    ) -> Vec<Rc<Exchange>> {
        let mut built: FxHashMap<Value, Rc<Exchange>> = FxHashMap::default();
        let send = |node| {
            self.node = node;
            let ids = self.input(0);
            let build = || {
                let (ids, count) = self.source_ids();
                let mut builder = Builder::new(self, table);
                builder.start((&ids, count), &tree.subtrees(), None);
                Rc::new(builder.end_at_machines())
            };
            built.entry(ids).or_insert_with(build).clone()
        };
        nodes.map(send).collect()
    }

    fn classify(&mut self, table: VariableRef, written: &Exchange, read: &[Rc<Exchange>]) -> Vec<Verdict> {
        let marks_register = self.owners.new_register();
        let read_registers: Vec<Register> = read.iter().map(|_| self.owners.new_register()).collect();
        let (holdings, reach) = (self.holdings(table), self.reach());
        let classify = |(position, (place, _)): (u32, (Place, _))| {
            let lanes: Vec<Lane> = [written]
                .into_iter()
                .chain(read.iter().map(Rc::as_ref))
                .map(|it| it.arrivals[&position])
                .collect();
            let mut inputs: Wires = lanes.iter().map(|lane| lane.ids).collect();
            let past_ids = self.keep_and_recall(lanes[0].ids);
            let past_marks = self.recall_all(
                place,
                marks_register,
                no_rows(DType::Bool, &[]),
                Size::of(lanes[0].count),
                false,
            );
            inputs.extend(past_ids.into_iter().zip(past_marks).flat_map(|(ids, marks)| [ids, marks]));
            for (lane, &register) in lanes[1..].iter().zip(&read_registers) {
                self.emit(Action::Keep(register), place, [lane.ids], []);
                // A preview that gave up before the step's own ids had come would only miss those that come with them.
                self.gate = Wires::from_slice(&[lane.ids]);
                for steps_ahead in 1..=reach {
                    let size = self.net.wire(lane.ids).size;
                    inputs.extend(self.emit(Action::Preview { register, steps_ahead }, place, [], [size]));
                }
                self.gate.clear();
            }
            let marks = lanes.iter().map(|lane| Size::of(lane.count));
            let sizes: Vec<Size> = [Size::of(ID_BYTES), Size::default()].into_iter().chain(marks).collect();
            let (action, ids) = (
                Action::Classify { lookups: read.len() as u32, reach },
                u64::from(2 + reach / 2) * count(&lanes),
            );
            let outputs = self.emit_pass(action, place, inputs, &sizes, ids);
            self.emit(Action::Keep(marks_register), place, [outputs[2]], []);
            Verdict { place, slack: outputs[0], lent: outputs[1], marks: outputs[2..].into() }
        };
        (0..).zip(holdings).map(classify).collect()
    }

    /// Takes each directory's marks back to the replicas' machines, and routes the same ids again by them.
    fn reroute(
        &mut self,
        table: VariableRef,
        tree: &Tree,
        survey: &Exchange,
        verdicts: impl Iterator<Item = WireId>,
        is_written: bool,
    ) -> Routes {
        let leaves = tree.subtrees();
        let (local, remote) = survey.junctions.split_at(leaves.len());
        let mut marks = vec![WireId(0); survey.lanes];
        survey.arrivals.values().zip(verdicts).for_each(|(lane, wire)| marks[lane.index] = wire);
        self.stitch_back(remote, &mut marks, 1);

        let mut builder = Builder::new(self, table);
        local
            .iter()
            .flat_map(|junction| &junction.sources)
            .for_each(|lane| _ = builder.source(lane.ids, lane.count));
        let (far_dispatch, near_dispatch) = match is_written {
            true => (Dispatch::Trailing, Dispatch::Early),
            false => (Dispatch::Early, Dispatch::JustInTime),
        };
        builder.dispatch = far_dispatch;
        // Far rows take the way that their ids did.
        let far_tree =
            builder.tree_to_holders(&leaves, local.iter().map(|junction| count(&junction.sources)).sum());
        let divide = |part: &Part, ids: f64| {
            let routing @ OwnerRouting { targets, .. } = tree.routing(part);
            (routing, vec![((ids / f64::from(targets)).ceil() as u64, near_dispatch); targets as usize])
        };
        let (mut far, mut near) = (Vec::new(), Vec::new());
        for (junction, (far_leaf, leaf)) in local.iter().zip(far_tree.leaves().zip(tree.leaves())) {
            let (distinct, shards) = (count(&junction.targets) as f64, builder.shards_of(far_leaf));
            let (routing, near_counts) = divide(leaf, distinct * NEAR_SHARE);
            let counts = [builder.counts(distinct * (1.0 - NEAR_SHARE), &shards), near_counts].concat();
            let (ids, marks) = (
                junction.targets.iter().map(|lane| lane.ids),
                junction.targets.iter().map(|lane| marks[lane.index]),
            );
            let action = Action::Reroute(builder.routing(&shards), routing);
            let inputs = [junction.map].into_iter().chain(ids).chain(marks).collect();
            let mut lanes = builder.junction(action, leaf.place(), inputs, &junction.sources, counts);
            near.push(lanes.split_off(shards.len()));
            far.push(beside(lanes, junction));
        }
        let mut relays = remote.iter();
        far_tree.forward(far, |part, lanes| {
            if part.is_leaf {
                return lanes;
            }
            let sources = builder.lowering.unmarked(part.place(), &lanes, &marks);
            let targets = builder.pass(part, sources);
            if part.is_end() {
                Vec::new()
            } else {
                beside(targets, relays.next().expect("the survey had this relay"))
            }
        });
        let owned = tree.forward(near, |part, sources| {
            if part.is_leaf {
                return sources;
            }
            let share = if sources.len() == leaves.len() { DISTINCT_NEAR_SHARE } else { DISTINCT_SHARE };
            let ((routing, counts), inputs) =
                (divide(part, count(&sources) as f64 * share), sources.iter().map(|lane| lane.ids));
            builder.junction(Action::RouteToOwners(routing), part.place(), inputs.collect(), &sources, counts)
        });
        if is_written {
            // No row is on two of these lanes, or on one of them and on a far lane, so any replicas that ascend will do.
            let owner = |(at, place)| Subtree { replicas: at..at + 1, place };
            let owners = Vec::from_iter((survey.sources..).zip(tree.ends()).map(owner));
            let sums = owned
                .iter()
                .zip(survey.sources as u32..)
                .map(|(&lane, first_replica)| vec![Lane { first_replica, ..lane }]);
            builder
                .tree_to_holders(&owners, count(&owned))
                .forward(sums, |part, lanes| builder.pass(part, lanes));
        }
        builder.dispatch = Dispatch::Early;
        Routes { exchange: builder.end_at_shards(), owned }
    }

    /// Some far lanes, with ids that are made where they arrive, from those of the survey's lanes beside them.
    fn unmarked(&mut self, place: Place, lanes: &[(Lane, Lane)], marks: &[WireId]) -> Vec<Lane> {
        let (far, surveyed): (Vec<Lane>, Vec<Lane>) = lanes.iter().copied().unzip();
        let inputs =
            surveyed.iter().map(|lane| lane.ids).chain(surveyed.iter().map(|lane| marks[lane.index]));
        let ids = self.emit_pass(Action::Unmarked, place, inputs.collect(), &sizes(&far, ID_BYTES), 0);
        far.into_iter().zip(ids).map(|(lane, ids)| Lane { ids, ..lane }).collect()
    }

    /// Each owner's rows of each variable before the step: those that it kept, and those that the directories lend it.
    fn borrow_rows(
        &mut self,
        family: &Family,
        table: &mut Table,
        verdicts: &[Verdict],
        kept_ids: &[Wires],
    ) -> BTreeMap<VariableRef, Owned> {
        let (keyed, owned) = (self.flow.keyed_variable(table.key), table.written.owned.clone());
        let routing = OwnerRouting { owners: owned.len() as u32, stride: 1, targets: owned.len() as u32 };
        let per_owner = (owned[0].count as f64 * BORROWED_SHARE / verdicts.len() as f64).ceil() as u64;
        let sizes = vec![Size::of(per_owner * ID_BYTES); 1 + owned.len()];
        let divide = |verdict: &Verdict| {
            let (place, ids) = (verdict.place, Wires::from_slice(&[verdict.lent]));
            self.emit_pass(Action::RouteToOwners(routing), place, ids, &sizes, per_owner * owned.len() as u64)
                [1..]
                .into()
        };
        let lent_ids: Vec<Wires> = verdicts.iter().map(divide).collect();
        let find = |(owner, (lane, kept)): (usize, (&Lane, &Wires))| {
            let lent = self.merge_loans(lent_ids.iter().map(|ids| ids[owner]).collect(), owner, owned.len());
            self.find(lane, &Wires::from_iter(lent.into_iter().chain(kept.iter().copied())))
        };
        let maps: Vec<WireId> = owned.iter().zip(kept_ids).enumerate().map(find).collect();

        let mut builder = Builder::new(self, keyed);
        let lanes: Vec<Vec<Lane>> = lent_ids
            .iter()
            .map(|ids| ids.iter().map(|&ids| builder.source(ids, per_owner)).collect())
            .collect();
        lanes.into_iter().enumerate().for_each(|(holding, lanes)| builder.arrive(holding, lanes));
        let loans = builder.end_at_shards();

        // A loan waits for the ids of the far rows, so that the two share their messages.
        let far_ids: Vec<WireId> =
            table.lookups[&family.served[0]].routes.exchange.arrivals.values().map(|lane| lane.ids).collect();
        let mut variables = BTreeMap::new();
        for (&variable, &lookup) in &family.variables {
            self.node = lookup;
            let mut lent = self.read_early(&loans, variable, &table.slacks, &far_ids);
            self.stitch_back(&loans.junctions, &mut lent, self.row_bytes(variable));
            let declared = self.flow.graph.variable(variable);
            let registers: Vec<Register> = owned.iter().map(|_| self.owners.new_register()).collect();
            let (mut kept_rows, mut before) = (Vec::new(), Vec::new());
            for (owner, (lane, &map)) in owned.iter().zip(&maps).enumerate() {
                let (place, size) = (
                    self.net.wire(lane.ids).place,
                    Size::of(lane.count.saturating_mul(self.row_bytes(variable))),
                );
                // A stitch is priced by its inputs, and takes no more rows from them for there being more.
                let kept = self.recall_all(
                    place,
                    registers[owner],
                    no_rows(declared.dtype, declared.row_shape()),
                    Size::of(size.bytes / u64::from(self.reach()) * u64::from(LEAST_REACH)),
                    true,
                );
                let lent = lent[..loans.sources].iter().skip(owner).step_by(owned.len());
                let lent = self.merge_loans(lent.copied().collect(), owner, owned.len());
                let inputs = [&map].into_iter().chain(&lent).chain(&kept).copied().collect();
                before.push(self.emit_pass(Action::Stitch, place, inputs, &[size], lane.count)[0]);
                kept_rows.push(kept);
            }
            table.kept_rows.insert(variable, kept_rows);
            variables.insert(variable, Owned { registers, after: before.clone(), before });
        }
        variables
    }

    /// What each directory lends one of so many owners. If they are many, those of each group send theirs through one of them.
    fn merge_loans(&mut self, loans: Wires, owner: usize, owners: usize) -> Wires {
        // An owner needs half of its links for the replicas.
        if 2 * loans.len() <= self.flow.costs.most_peers_of_owners {
            return loans;
        }
        let merge = |group: &[WireId]| {
            let (place, bytes) =
                (self.net.wire(group[owner % group.len()]).place, self.net.bytes(group.iter().copied()));
            self.emit_pass(Action::Concat, place, group.into(), &[Size::of(bytes)], 0)[0]
        };
        loans.chunks(owners.isqrt().max(2)).map(merge).collect()
    }

    /// The rows on every lane of an exchange, filled in for those that end at shards. Each shard's read also waits for
    /// its wire in `after`, unless that is empty.
    fn read_early(
        &mut self,
        exchange: &Exchange,
        variable: VariableRef,
        slacks: &[WireId],
        after: &[WireId],
    ) -> Vec<WireId> {
        let mut rows = vec![WireId(0); exchange.lanes];
        for (&index, lane) in &exchange.arrivals {
            self.gate = after.get(index as usize).copied().into_iter().collect();
            rows[lane.index] = self.read_rows_with_slack(
                ShardRef { variable, index },
                lane.ids,
                lane.count,
                Some(slacks[index as usize]),
            );
        }
        self.gate.clear();
        rows
    }

    /// Each replica's rows for the current node, if it is a lookup that owners serve.
    pub(in crate::lower) fn lookup_through_owners(&mut self, variable: VariableRef) -> Option<Vec<Wires>> {
        let (_, Division::Table(table)) = self.team()? else { return None };
        let Lookup { routes: Routes { exchange, owned }, maps } = table.lookups.get(&self.node)?;
        let (mut rows, row_bytes) =
            (self.read_early(exchange, variable, &table.slacks, &[]), self.row_bytes(variable));
        for ((lane, &map), kept) in owned.iter().zip(maps).zip(&table.kept_rows[&variable]) {
            let (place, size) =
                (self.net.wire(lane.ids).place, Size::of(lane.count.saturating_mul(row_bytes)));
            let inputs = [map].into_iter().chain(kept.iter().copied()).collect();
            rows[lane.index] = self.emit_pass(Action::Stitch, place, inputs, &[size], lane.count)[0];
        }
        self.stitch_back(&exchange.junctions, &mut rows, row_bytes);
        Some(rows[..exchange.sources].chunks(1).map(Wires::from_slice).collect())
    }

    /// The distinct ids and their sums for each shard, if the current node is a `SumRows` whose rows have owners.
    pub(in crate::lower) fn sum_rows_through_owners(&mut self) -> Option<Vec<Wires>> {
        let (team, Division::Table(table)) = self.team()? else { return None };
        let Routes { exchange, owned } = &table.written;
        let sums = self.combine_forward(exchange, self.flow.keyed_variable(table.key));
        let outputs = [
            owned.iter().map(|lane| lane.ids).collect(),
            owned.iter().map(|lane| sums[lane.index]).collect(),
        ];
        self.owners.teams[team].values.extend(self.flow.outputs(table.key).zip(outputs));
        Some(
            exchange.arrivals.values().map(|lane| Wires::from_slice(&[lane.ids, sums[lane.index]])).collect(),
        )
    }

    /// The map that takes the rows of a lane's ids from the first of `lists` that has each.
    fn find(&mut self, lane: &Lane, lists: &[WireId]) -> WireId {
        let (place, inputs) =
            (self.net.wire(lane.ids).place, [&lane.ids].into_iter().chain(lists).copied().collect());
        self.emit_pass(
            Action::Find,
            place,
            inputs,
            &[Size::default()],
            u64::from(2 + self.reach() / 2) * lane.count,
        )[0]
    }

    /// How many steps the plan looks back and ahead. The other half of those in flight are for rows to come early in.
    fn reach(&self) -> u32 {
        (self.flow.costs.steps_in_flight / 2).clamp(LEAST_REACH, MOST_REACH)
    }

    /// Keeps some ids for later steps, and gives those that the steps before kept.
    fn keep_and_recall(&mut self, ids: WireId) -> Wires {
        let (register, wire) = (self.owners.new_register(), *self.net.wire(ids));
        self.emit(Action::Keep(register), wire.place, [ids], []);
        self.recall_all(wire.place, register, no_rows(DType::I64, &[]), wire.size, false)
    }

    /// What each of the steps within reach kept, the latest first.
    fn recall_all(
        &mut self,
        place: Place,
        register: Register,
        default: Tensor,
        size: Size,
        chained: bool,
    ) -> Wires {
        let default = self.constant_at(place, default);
        (1..=self.reach() as usize)
            .map(|steps_back| self.recall(place, (register, steps_back), default, size, chained))
            .collect()
    }
}

/// Each of a junction's far lanes, with the lane of the survey's junction that goes the same way.
fn beside(far: Vec<Lane>, surveyed: &Junction) -> Vec<(Lane, Lane)> {
    assert_eq!(far.len(), surveyed.targets.len(), "far rows take the way that their ids did");
    far.into_iter().zip(surveyed.targets.iter().copied()).collect()
}

fn no_rows(dtype: DType, row_shape: &[usize]) -> Tensor {
    Tensor::scratch(dtype, &[&[0], row_shape].concat()).expect("it takes no memory")
}
