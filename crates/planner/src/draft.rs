//! From a placement to a plan: chooses the form of its exchange, and writes out its programs.

use stepwise_graph::GraphError;
use stepwise_program::{ExchangeForm, Homes, Placer, Standbys};

use crate::flow::Flow;
use crate::links::Links;
use crate::lower::{self, Ends, Ownable};
use crate::net::Net;
use crate::partition::{self, Message};
use crate::place::{self, Placement};
use crate::precedent::Choices;
use crate::threads::Threads;
use crate::{
    Cluster, EarlierTasks, Forecast, Model, Plan, Precedent, Request, Traffic, explain, memory, predict,
};

/// A striped exchange is chosen if a step should take no more than this share of a direct one's time.
const WORTH_STRIPES: f64 = 1.0;
/// Owners of rows are chosen only if they cut a step to this share, since they take more processor time than shards alone.
const WORTH_OWNERS: f64 = 0.95;
/// A nested exchange replaces a flat one only if it cuts a step to this share. Each of its further hops waits for the slowest
/// of many frames, which a forecast leaves out.
const WORTH_NESTING: f64 = 0.65;
/// Replicas go on more machines only if that should cut a step to this share.
const WORTH_MORE_MACHINES: f64 = 0.95;

/// What all of one step's drafts share.
pub(crate) struct Drafter<'a> {
    request: &'a Request<'a>,
    flow: &'a Flow<'a>,
    /// The part of the request's cluster that one plan can use.
    cluster: &'a Cluster,
    links: &'a Links,
    threads: Threads,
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
    net: Net,
    messages: Vec<Message>,
    /// The positions of the net's work, the most urgent first.
    order: Vec<u32>,
    most_in_flight: u32,
}

/// A draft, and what it should cost.
type Judged = (Draft, (Model, Forecast));

impl Draft {
    fn model(&self) -> Model {
        Model::new(&self.net, &self.messages, &self.order, self.most_in_flight)
    }
}

impl<'a> Drafter<'a> {
    pub fn new(request: &'a Request, flow: &'a Flow, cluster: &'a Cluster, links: &'a Links) -> Self {
        Self { request, flow, cluster, links, threads: Threads::for_size(request.step.expanded_size()) }
    }

    /// A placement's plan, with the form of exchange that suits it best or else with that of the precedent.
    pub fn plan(
        &self,
        placement: Placement,
        precedent: Option<&Precedent>,
    ) -> Result<(Plan, Vec<Homes>), GraphError> {
        let (Request { homes, standbys, placer, costs, .. }, flow) = (*self.request, self.flow);
        let standbys =
            place::place_standbys(flow.graph.variables(), (homes, standbys), &placement.homes, self.cluster)?;
        let placed = Placed { ownable: Ownable::find(flow, &placement), placement, standbys };
        let forms = self.forms(&placed, precedent);
        let is_search = precedent.is_none() && matches!(placer, Placer::Cost | Placer::CostWith(_));
        let packings = if is_search && placer == Placer::Cost && costs.has_late_machines() {
            self.packings(&placed)
        } else {
            Vec::new()
        };
        let (draft, judged, placed) = match forms[..] {
            [form] if packings.is_empty() && !(is_search && self.may_prefer_relays(&placed, form)) => {
                let prefers_relays = precedent.is_some_and(|it| it.choices.prefers_relays);
                (self.draft(&placed, Choices { form, prefers_relays })?, None, placed)
            }
            _ => {
                let ((draft, judged), placed) =
                    self.best_width(packings.into_iter().rev().chain([placed]), &forms)?;
                (draft, Some(judged), placed)
            }
        };
        let judge = || {
            let model = draft.model();
            let forecast = precedent.map_or_else(|| model.forecast(self.cluster, costs), Precedent::forecast);
            (model, forecast)
        };
        let (Placed { placement, standbys, ownable }, Draft { choices, net, messages, order, .. }) =
            (placed, &draft);
        let (((model, forecast), traffic), machines) = self.threads.join(
            || self.threads.join(|| judged.unwrap_or_else(judge), || Traffic::new(flow, net, messages)),
            || partition::machine_plans((net, messages, order), placement.root, self.links, self.threads),
        );
        let operations = net.work.iter().filter(|work| work.is_operation()).count() as u64;
        let report = explain::Report { flow, cluster: self.cluster, placement: &placement };
        let plan = Plan {
            root: placement.root,
            machines,
            standbys,
            operations,
            description: report.describe_plan(placer, operations, model.places())
                + &ownable.describe(flow, choices.form),
            precedent: Precedent::new(&placement, *choices, &forecast).into(),
            forecast,
            model: model.into(),
            searched_tasks: (!costs.is_hasty).then(|| EarlierTasks::new(flow, &placement.tasks).into()),
            traffic: traffic.into(),
        };
        Ok((plan, placement.homes))
    }

    /// The forms of exchange to choose among. If there are several, the direct one is the first.
    fn forms(&self, placed: &Placed, precedent: Option<&Precedent>) -> Vec<ExchangeForm> {
        let mut possible = placed.ownable.forms();
        let only = match (precedent.map(|it| it.choices.form), self.request.placer) {
            (Some(form), _) | (None, Placer::CostWith(form)) if possible.contains(&form) => form,
            (None, Placer::CostWith(ExchangeForm::Flat | ExchangeForm::Nested)) => {
                possible[possible.len() - 1]
            }
            (None, Placer::Random(seed)) => possible[seed as usize % possible.len()],
            // The forecasts of the forms then hardly differ, and this has the fewest frames and hops.
            (None, Placer::Cost)
                if possible.contains(&ExchangeForm::Striped)
                    && placed.ownable.ends().all(Ends::suit_stripes) =>
            {
                ExchangeForm::Striped
            }
            (None, Placer::Cost) => {
                // Owners of rows add work to take bytes off the links, and machines that share one host's cores have no links.
                let has_links = self.request.costs.shared_cores.is_none();
                possible.retain(|form| match form {
                    ExchangeForm::Direct => true,
                    // Stripes put more bytes on the links that are the busiest already, unless relays have summed them first. Those
                    // are worth their hops if steps overlap.
                    ExchangeForm::Striped => {
                        (!self.request.costs.has_slower_wire()
                            || self.flow.overlap > 1
                            || placed.ownable.ends().any(Ends::need_relays))
                            && placed.ownable.has_more_readers_than_holders()
                    }
                    ExchangeForm::Flat | ExchangeForm::Nested => has_links,
                });
                return possible;
            }
            _ => ExchangeForm::Direct,
        };
        vec![only]
    }

    /// The placement on ever fewer machines.
    fn packings(&self, placed: &Placed) -> Vec<Placed> {
        let with_owners = |placement| Placed {
            ownable: Ownable::find(self.flow, &placement),
            placement,
            standbys: placed.standbys.clone(),
        };
        let pack = |placement: &Placement| placement.packed(self.flow, self.cluster);
        std::iter::successors(pack(&placed.placement), pack).map(with_owners).collect()
    }

    /// Tries placements on ever more machines, until a step would gain too little.
    fn best_width(
        &self,
        widths: impl Iterator<Item = Placed>,
        forms: &[ExchangeForm],
    ) -> Result<(Judged, Placed), GraphError> {
        let seconds = |(_, (_, forecast)): &Judged| forecast.seconds;
        let mut best: Option<Result<(Judged, Placed), GraphError>> = None;
        for placed in widths {
            match (&best, self.best(&placed, forms)) {
                (Some(Ok((known, _))), Ok(wider))
                    if seconds(&wider) > WORTH_MORE_MACHINES * seconds(known) =>
                {
                    break;
                }
                (_, wider) => best = Some(wider.map(|judged| (judged, placed))),
            }
        }
        best.expect("there is a placement")
    }

    fn best(&self, placed: &Placed, forms: &[ExchangeForm]) -> Result<Judged, GraphError> {
        let judge = |&choices: &Choices| {
            let draft = self.draft(placed, choices)?;
            let model = draft.model();
            let forecast = model.forecast(self.cluster, self.request.costs);
            Ok((draft, model, forecast))
        };
        let choices = forms
            .iter()
            .flat_map(|&form| [false, true].map(|prefers_relays| Choices { form, prefers_relays }));
        let choices = Vec::from_iter(
            choices.filter(|it| !it.prefers_relays || self.may_prefer_relays(placed, it.form)),
        );
        let mut drafts = self.threads.map(&choices, &judge).into_iter();
        let (mut draft, mut model, mut forecast) =
            drafts.next().expect("the direct exchange is always possible")?;
        for other in drafts.flatten() {
            let worth = match (draft.choices.form, other.0.choices.form) {
                (_, ExchangeForm::Striped) => WORTH_STRIPES,
                (ExchangeForm::Flat, _) => WORTH_NESTING,
                _ => WORTH_OWNERS,
            };
            // All forms wait for the same machines.
            if other.2.seconds - other.2.lateness < worth * (forecast.seconds - forecast.lateness) {
                (draft, model, forecast) = other;
            }
        }
        Ok((draft, (model, forecast)))
    }

    /// Whether a plan would differ for relays, which save frames, and frames are dear.
    fn may_prefer_relays(&self, placed: &Placed, form: ExchangeForm) -> bool {
        form == ExchangeForm::Striped
            && self.request.costs.link_frame_seconds > 0.0
            && placed.ownable.ends().any(|ends| ends.have_relays(true) && !ends.need_relays())
    }

    fn draft(&self, placed: &Placed, choices: Choices) -> Result<Draft, GraphError> {
        let (&Self { flow, cluster, links, .. }, costs) = (self, self.request.costs);
        let mut net = lower::lower(
            flow,
            cluster,
            &placed.placement,
            &placed.ownable,
            choices,
            self.request.memory_limit,
        );
        let free_bytes = |task| cluster.position(task).map_or(0, |at| placed.placement.free_bytes[at]);
        lower::delegate_to_tasks(&mut net, costs, free_bytes);
        let net = partition::insert_transfers(net, links, costs);
        let net = partition::mirror_writes(net, &placed.standbys, links, costs);
        let fit = || {
            let order = predict::by_urgency(&net, costs);
            memory::order_that_fits(flow, cluster, &placed.placement, &net, order)
        };
        let (fit, messages) = self.threads.join(fit, || partition::bundle(&net));
        let (order, most_in_flight) = fit?;
        Ok(Draft { choices, net, messages, order, most_in_flight })
    }
}
