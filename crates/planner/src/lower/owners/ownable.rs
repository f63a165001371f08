//! The forms of exchange that a placement allows, and which variables have owners in each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stepwise_graph::{NodeId, Op, VariableRef};
use stepwise_program::{Choices, ExchangeForm, MachineId, TaskId};

use super::families::{Family, Finder, Rows, count_machines, sources};
use crate::flow::Flow;
use crate::lower::exchange::Breadth;
use crate::place::Placement;

/// The most variables that a plan's description names.
const MOST_NAMED: usize = 6;

/// What owners could take over in one placement of a step.
pub(crate) struct Ownable {
    families: Vec<Family>,
    /// For the tasks of some replicas, the machines that hold the tables which they train.
    holders: BTreeMap<Arc<[TaskId]>, BTreeSet<MachineId>>,
    /// For each node, whether the ids of an ownable table depend on it.
    leads_to_ids: Vec<bool>,
}

impl Ownable {
    pub fn find(flow: &Flow, placement: &Placement) -> Self {
        let finder = Finder::new(flow, placement);
        let mut families: Vec<Family> = flow.nodes().filter_map(|(id, _)| finder.table(id)).collect();
        let mut leads_to_ids = vec![false; flow.id_limit()];
        for family in &families {
            let Rows::Listed(key) = family.rows else { continue };
            for &user in family.served.iter().chain([&key]) {
                leads_to_ids[flow.node(user).inputs[0].node.index()] = true;
            }
        }
        for (id, _) in flow.nodes().rev() {
            if leads_to_ids[id.index()] {
                sources(flow, id).for_each(|source| leads_to_ids[source.index()] = true);
            }
        }
        for family in flow.nodes().filter_map(|(id, _)| finder.dense(id)) {
            join(&mut families, family);
        }
        let mut holders = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, node) in flow.nodes() {
            if let Op::SumRows { variable } = node.op
                && let Some(spread) = finder.spread(id)
            {
                let homes = placement.homes[variable.index()].iter();
                holders.entry(spread.clone()).or_default().extend(homes.map(|home| home.machine));
            }
        }
        Self { families, holders, leads_to_ids }
    }

    /// The forms of exchange that are possible, from the direct one to the least direct.
    pub fn forms(&self) -> Vec<ExchangeForm> {
        let suits = |&form: &ExchangeForm| self.families_in(form.into()).any(|it| it.can_have(form));
        let with_owners = [ExchangeForm::Striped, ExchangeForm::Flat, ExchangeForm::Nested];
        [ExchangeForm::Direct].into_iter().chain(with_owners.into_iter().filter(suits)).collect()
    }

    /// The families that have owners in such an exchange.
    pub(super) fn families_in(&self, choices: Choices) -> impl Iterator<Item = &Family> {
        self.families.iter().filter(move |family| match choices.form {
            ExchangeForm::Direct => false,
            ExchangeForm::Flat | ExchangeForm::Nested => !(family.is_table() && choices.leaves_rows),
            ExchangeForm::Striped => {
                !family.is_table() && self.holders.get(&family.spread).is_some_and(|it| it.len() > 1)
            }
        })
    }

    /// Whether some replicas are on more machines than their tables. If not, a dense variable's own machine can serve them all
    /// with no more frames than it would exchange with the owners of its stripes.
    pub fn has_more_readers_than_holders(&self) -> bool {
        self.holders.iter().any(|(spread, holders)| count_machines(spread) > holders.len())
    }

    /// The share of tables' rows in all that a machine could have for owners.
    pub fn share_of_rows(&self, flow: &Flow) -> f64 {
        self.bytes(flow, true) / (self.bytes(flow, true) + self.bytes(flow, false)).max(1.0)
    }

    /// What a machine could have for owners: of tables' rows, or else of dense weights.
    pub fn bytes(&self, flow: &Flow, of_tables: bool) -> f64 {
        self.families.iter().filter(|it| it.is_table() == of_tables).map(|it| it.bytes(flow) as f64).sum()
    }

    /// For each set of replicas that trains tables, how many machines have those replicas and those tables.
    pub fn breadths(&self) -> impl Iterator<Item = Breadth> {
        self.holders.iter().map(|(spread, it)| Breadth { leaves: count_machines(spread), ends: it.len() })
    }

    /// The machines that own a family's stripes in a striped exchange.
    pub(super) fn holders_beside(&self, family: &Family) -> &BTreeSet<MachineId> {
        &self.holders[&family.spread]
    }

    /// A line for a plan's description, or nothing if the plan has no owners.
    pub fn describe(&self, flow: &Flow, choices: Choices) -> String {
        let served = Vec::from_iter(self.families_in(choices).flat_map(|family| &family.served));
        let (hosts, form) = match choices.form {
            _ if served.is_empty() => return String::new(),
            ExchangeForm::Direct | ExchangeForm::Striped => ("tables", "striped"),
            ExchangeForm::Flat => ("replicas", "flat"),
            ExchangeForm::Nested => ("replicas", "nested"),
        };
        let variables: BTreeSet<_> = served.into_iter().map(|&id| served_variable(flow, id)).collect();
        let named = variables
            .iter()
            .take(MOST_NAMED)
            .map(|&variable| format!("'{}'", flow.graph.variable(variable).name));
        let rest = (variables.len() > MOST_NAMED).then(|| format!("{} more", variables.len() - MOST_NAMED));
        let names = named.chain(rest).collect::<Vec<_>>().join(", ");
        format!("\nOwners: the {hosts}' machines update {names} for the next step, in a {form} exchange.")
    }

    pub(in crate::lower) fn leads_to_ids(&self, id: NodeId) -> bool {
        self.leads_to_ids[id.index()]
    }
}

/// Adds a dense family, or merges it with the one that it overlaps. If it cannot, its variables do without owners.
fn join(families: &mut Vec<Family>, new: Family) {
    let mut overlapping = families.iter_mut().filter(|family| !family.nodes.is_disjoint(&new.nodes));
    match (overlapping.next(), overlapping.next()) {
        (None, _) => families.push(new),
        (Some(family), None) if family.spread == new.spread => {
            family.variables.extend(new.variables);
            family.nodes.extend(new.nodes);
            family.served.extend(new.served);
        }
        _ => {}
    }
}

/// The variable behind one of [`Family::served`].
pub(super) fn served_variable(flow: &Flow, id: NodeId) -> VariableRef {
    flow.node(id).op.variable().unwrap_or_else(|| served_variable(flow, flow.node(id).inputs[0].node))
}
