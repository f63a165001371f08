//! From a placement to a plan: chooses the form of its exchange, and writes out its programs.

mod backups;
mod posts;
mod search;

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;
use stepwise_graph::GraphError;
use stepwise_program::{Backup, Choices, Homes, MachineId, Standbys};

use crate::flow::Flow;
use crate::links::Links;
use crate::lower::{self, Holders, Ownable};
use crate::net::Net;
use crate::overlap::Timetable;
use crate::partition::{self, Message};
use crate::pins::Pins;
use crate::place::{self, Placement};
use crate::threads::Threads;
use crate::{
    Cluster, EarlierTasks, Forecast, Model, Plan, Precedent, Request, Traffic, cover, explain, memory,
};

/// What all of one step's drafts share.
pub(crate) struct Drafter<'a> {
    request: &'a Request<'a>,
    flow: &'a Flow<'a>,
    /// The part of the request's cluster that one plan can use.
    cluster: &'a Cluster,
    links: &'a Links,
    pins: Pins<'a>,
    threads: Threads,
    /// That of the plan which it repairs. It then has no time for forecasts.
    repaired: Option<&'a Precedent>,
}

/// A placement with all that follows from it, whatever the form of its exchange.
struct Placed {
    placement: Placement,
    standbys: Vec<Standbys>,
    ownable: Ownable,
}

/// One form of exchange, worked out in full.
struct Draft {
    choices: Choices,
    holders: Holders,
    net: Net,
    messages: Vec<Message>,
    /// The positions of the net's work, the most urgent first.
    order: Vec<u32>,
    fit: memory::MemoryFit,
    backups: Vec<Backup>,
}

impl Draft {
    /// How many an average machine sends, without the transfers that ride with others.
    fn frames_a_machine(&self) -> f64 {
        let frames =
            self.messages.iter().filter(|it| it.from.machine() != it.to.machine() && it.least_lead.is_none());
        let senders = Vec::from_iter(frames.map(|frame| frame.from));
        senders.len() as f64 / FxHashSet::from_iter(&senders).len().max(1) as f64
    }

    fn model(&self) -> Model {
        Model::new(
            (&self.net, &self.messages, &self.order),
            (self.fit.most_in_flight, self.fit.step.clone()),
            &self.backups,
        )
    }
}

impl<'a> Drafter<'a> {
    pub fn new(request: &'a Request, flow: &'a Flow, cluster: &'a Cluster, links: &'a Links) -> Self {
        Self {
            request,
            flow,
            cluster,
            links,
            pins: Pins::new(request.step),
            threads: Threads::for_size(request.step.expanded_size()),
            repaired: None,
        }
    }

    /// The same, but it keeps all of this precedent's choices.
    pub fn repairing(self, repaired: Option<&'a Precedent>) -> Self {
        Self { repaired, ..self }
    }

    /// A placement's plan, with the form of exchange that suits it best or else with that of the precedent.
    pub fn plan(
        &self,
        mut placement: Placement,
        precedent: Option<&Precedent>,
    ) -> Result<(Plan, Vec<Homes>), GraphError> {
        let (Request { homes, standbys, placer, costs, .. }, flow) = (*self.request, self.flow);
        let standbys =
            place::place_standbys(flow.graph.variables(), (homes, standbys), &placement.homes, self.cluster)?;
        for ((variable, standbys), _) in
            flow.graph.variables().iter().zip(&standbys).zip(homes).filter(|it| it.1.is_none())
        {
            for (shard, tasks) in standbys.iter().enumerate() {
                for at in tasks.iter().filter_map(|&task| self.cluster.position(task)) {
                    let free_bytes = &mut placement.free_bytes[at];
                    *free_bytes = free_bytes.saturating_sub(place::shard_bytes(&[variable], shard));
                }
            }
        }
        let placed = Placed { ownable: Ownable::find(flow, &placement), placement, standbys };
        let (placed, draft, judged) = self.choose(placed, precedent)?;
        let judge = || {
            let model = draft.model();
            let forecast = precedent.map_or_else(|| model.forecast(self.cluster, costs), Forecast::inherited);
            (model, forecast)
        };
        let Draft { choices, net, messages, backups, .. } = &draft;
        let (((model, forecast), traffic), machines) = self.threads.join(
            || self.threads.join(|| judged.unwrap_or_else(judge), || Traffic::new(flow, net, messages)),
            || {
                let with_posts = self.with_posts(&placed, &draft)?;
                let Draft { net, messages, order, backups, .. } = with_posts.as_ref().unwrap_or(&draft);
                let hosts = (placed.placement.root, &backups[..]);
                Ok::<_, GraphError>(partition::machine_plans(
                    (net, messages, order),
                    hosts,
                    self.links,
                    self.threads,
                ))
            },
        );
        let (Placed { placement, standbys, ownable }, machines) = (placed, machines?);
        let operations = net.work.iter().filter(|work| work.is_operation()).count() as u64;
        let report = explain::Report { flow, cluster: self.cluster, placement: &placement };
        let seated = &machines[&placement.root].repeats.backups;
        let precedent = placement.precedent(*choices, (seated, &net.hubs), forecast.seconds).into();
        let plan = Plan {
            root: placement.root,
            machines,
            standbys,
            operations,
            description: report.describe_plan(placer, operations, model.places())
                + &ownable.describe(flow, *choices)
                + &cover::describe(backups),
            precedent,
            forecast,
            model: model.into(),
            searched_tasks: (!costs.is_hasty)
                .then(|| EarlierTasks::new(&flow.hashes(), &placement.tasks).into()),
            traffic: traffic.into(),
        };
        Ok((plan, placement.homes))
    }

    fn draft(&self, placed: &Placed, choices: Choices) -> Result<Draft, GraphError> {
        self.add_backups(placed, self.draft_that_fits(placed, choices)?)
    }

    /// Rule: a choice that is made for speed falls back if it does not fit.
    fn draft_that_fits(&self, placed: &Placed, choices: Choices) -> Result<Draft, GraphError> {
        let quick = self.draft_with(placed, choices, Holders::Help);
        let excess = |draft: &Result<Draft, _>| draft.as_ref().map_or(u64::MAX, |it| it.fit.excess_bytes);
        if excess(&quick) == 0 {
            return quick;
        }
        let frugal = self.draft_with(placed, choices, Holders::OnlyHold);
        if excess(&frugal) < excess(&quick) { frugal } else { quick }
    }

    fn draft_with(&self, placed: &Placed, choices: Choices, holders: Holders) -> Result<Draft, GraphError> {
        self.arrange(placed, (choices, holders), self.lower(placed, (choices, holders), &BTreeSet::new())?)
    }

    /// What any of the `homes` does as an owner or a relay goes to its post.
    fn lower(
        &self,
        placed: &Placed,
        (choices, holders): (Choices, Holders),
        homes: &BTreeSet<MachineId>,
    ) -> Result<Net, GraphError> {
        let (&Self { flow, cluster, links, .. }, costs) = (self, self.request.costs);
        let net = lower::lower(
            flow,
            cluster,
            (&placed.placement, &placed.standbys),
            (&placed.ownable, homes),
            (choices, holders),
            self.request.memory_limit,
        );
        let net = partition::insert_transfers(net, links, costs);
        let net = partition::mirror_writes(net, &placed.standbys, links, costs);
        partition::check_stages(flow, &net)?;
        Ok(net)
    }

    /// Orders a net's work and bundles its moves.
    fn arrange(
        &self,
        placed: &Placed,
        (choices, holders): (Choices, Holders),
        net: Net,
    ) -> Result<Draft, GraphError> {
        let (&Self { flow, cluster, .. }, costs) = (self, self.request.costs);
        let timetable = Timetable::of(&net, costs);
        let fit = || memory::order_that_fits(flow, cluster, &placed.placement, &net, timetable.order.clone());
        let (fit, messages) = self.threads.join(fit, || partition::bundle(&net, &timetable));
        let (order, fit) = fit?;
        Ok(Draft { choices, holders, net, messages, order, fit, backups: Vec::new() })
    }
}
