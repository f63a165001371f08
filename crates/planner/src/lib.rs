//! From a step's graph to one program for each process. Pure functions: no I/O and no clock.
//!
//! The passes, in order:
//!
//! 1. `flow` simplifies the step and gives each node a layout. Replicas and shards stay symbolic.
//! 2. `place` finds tasks for variables, then for replicas, then for single operations.
//! 3. `lower` expands the nodes into a `net` of placed instructions, with their exchanges, owners and trees of sums.
//! 4. `partition` inserts transfers, repeats writes on standbys, bundles messages, and cuts the net into programs.
//! 5. `memory` checks that the result fits, and `predict` and `explain` say what it should cost.
//!
//! No choice made here changes a bit of any result.

mod cluster;
mod costs;
mod earlier;
mod explain;
mod fan;
mod flow;
mod links;
mod lower;
mod memory;
mod net;
mod observe;
mod partition;
mod patch;
mod place;
mod plan;
mod precedent;
mod predict;
mod request;
mod threads;
mod traffic;

pub use cluster::{Cluster, Task};
pub use costs::{Costs, Timings};
pub use earlier::EarlierTasks;
pub use patch::{Change, Patch, patch};
pub use place::{MissingCopy, place_copies, place_shards, standby_beside};
pub use plan::Plan;
use precedent::Choices;
pub use precedent::Precedent;
pub use predict::{Calibration, Forecast, Model, Observation, Overheads, Spent, Timing, quantile};
pub use request::Request;
use stepwise_graph::GraphError;
use stepwise_program::{ExchangeForm, Homes, Placer, Standbys};
pub use traffic::{Channel, SentBytes, Traffic};

/// Plans a step. Also gives the homes of all its variables, having placed those that had none.
///
/// An error is a constraint that cannot be met, something that does not fit, or a shard that is out of reach.
pub fn plan(request: &Request) -> Result<(Plan, Vec<Homes>), GraphError> {
    let costs = request.costs;
    let links = links::Links::new(request.cluster);
    let cluster = links.island(request.cluster, request.homes);
    let flow = flow::Flow::new(request.step, costs);
    let placer = if let Placer::CostWith(_) = request.placer { Placer::Cost } else { request.placer };
    let search = |placer, is_cautious| {
        let placement = place::place(&flow, &cluster, request.homes, placer, is_cautious)?;
        Draft::best(request, &flow, &cluster, &links, placement, None)
    };
    // The search knows only roughly what memory a placement takes. If its choice does not fit, a simpler one still may.
    let mut simpler = [Placer::Greedy, Placer::RoundRobin].into_iter().filter(|_| placer == Placer::Cost);
    let draft = search(placer, false)
        .or_else(|_| search(placer, true))
        .or_else(|error| simpler.find_map(|placer| search(placer, true).ok()).ok_or(error))?;
    Ok(finish(draft, request, &flow, &cluster, &links))
}

/// Plans a step as it was planned before, moving only what has lost its task. That takes no search and no forecast, so it is
/// several times quicker than [`plan`]. Gives `None` if the step has new variables, or cannot be placed so.
pub fn repair(request: &Request, precedent: &Precedent) -> Option<(Plan, Vec<Homes>)> {
    let links = links::Links::new(request.cluster);
    let cluster = links.island(request.cluster, request.homes);
    let flow = flow::Flow::new(request.step, request.costs);
    let placement = place::repair(&flow, &cluster, request.homes, precedent)?;
    let draft = Draft::best(request, &flow, &cluster, &links, placement, Some(precedent)).ok()?;
    Some(finish(draft, request, &flow, &cluster, &links))
}

fn finish(
    draft: Draft,
    request: &Request,
    flow: &flow::Flow,
    cluster: &Cluster,
    links: &links::Links,
) -> (Plan, Vec<Homes>) {
    let Draft { placement, exchange, standbys, net, messages, urgency, model, forecast, choices } = draft;
    let precedent = Precedent::new(&placement, choices, &forecast).into();
    let operations = net.work.iter().filter(|work| work.is_operation()).count() as u64;
    let report = explain::Report { flow, cluster, placement: &placement };
    let traffic = Traffic::new(flow, &net, &messages).into();
    let description = report.describe_plan(request.placer, operations, model.places()) + &exchange;
    let machines = partition::machine_plans(net, &messages, placement.root, links, &urgency);
    let plan = Plan {
        root: placement.root,
        machines,
        standbys,
        operations,
        forecast,
        model: model.into(),
        precedent,
        description,
        searched_tasks: (!request.costs.is_hasty).then(|| EarlierTasks::new(flow, &placement.tasks).into()),
        traffic,
    };
    (plan, placement.homes)
}

/// Owners are chosen only if they cut a step to this share, since they take more processor time than shards alone.
const WORTH_OWNERS: f64 = 0.95;
/// A nested exchange replaces a flat one only if it cuts a step to this share. Each of its further hops waits for the slowest
/// of many frames, which a forecast leaves out.
const WORTH_NESTING: f64 = 0.65;

/// A step with this many operations and edges, over all its replicas, has each form of exchange drafted on a thread of its own.
const LEAST_SIZE_FOR_THREADS: u64 = 20_000;

/// One placement, worked out in full.
struct Draft {
    placement: place::Placement,
    /// Its owners, for people.
    exchange: String,
    standbys: Vec<Standbys>,
    net: net::Net,
    messages: Vec<partition::Message>,
    urgency: Vec<f64>,
    model: Model,
    forecast: Forecast,
    choices: Choices,
}

impl Draft {
    /// A placement with the form of exchange that suits it best.
    fn best(
        request: &Request,
        flow: &flow::Flow,
        cluster: &Cluster,
        links: &links::Links,
        placement: place::Placement,
        precedent: Option<&Precedent>,
    ) -> Result<Self, GraphError> {
        let ownable = lower::Ownable::find(flow, &placement);
        let draft =
            |form| Self::new(request, flow, cluster, links, placement.clone(), (&ownable, form), precedent);
        let possible = ownable.forms();
        if let Some(precedent) = precedent {
            let form = precedent.choices.form;
            return draft(if possible.contains(&form) { form } else { ExchangeForm::Direct });
        }
        let wanted = match request.placer {
            Placer::Cost => None,
            Placer::Greedy | Placer::RoundRobin => Some(ExchangeForm::Direct),
            Placer::Random(seed) => Some(possible[seed as usize % possible.len()]),
            Placer::CostWith(form) if possible.contains(&form) => Some(form),
            Placer::CostWith(_) => possible.last().copied(),
        };
        if let Some(form) = wanted {
            return draft(form);
        }
        // Owners add work to take bytes off the links, and machines that share one host's cores have no links.
        let has_links = request.costs.shared_cores.is_none();
        let forms = if has_links { &possible[..] } else { &possible[..1] };
        let is_large = request.step.expanded_size() >= LEAST_SIZE_FOR_THREADS;
        let threads = if is_large { std::thread::available_parallelism().map_or(1, usize::from) } else { 1 };
        let mut drafts = threads::map(forms, threads, |&form| draft(form)).into_iter();
        let mut best = drafts.next().expect("the direct exchange is always possible")?;
        let mut to_beat = WORTH_OWNERS * best.forecast.seconds;
        for other in drafts.flatten() {
            if other.forecast.seconds < to_beat {
                to_beat = WORTH_NESTING * other.forecast.seconds;
                best = other;
            }
        }
        Ok(best)
    }

    fn new(
        request: &Request,
        flow: &flow::Flow,
        cluster: &Cluster,
        links: &links::Links,
        placement: place::Placement,
        (ownable, form): (&lower::Ownable, ExchangeForm),
        precedent: Option<&Precedent>,
    ) -> Result<Self, GraphError> {
        let (costs, known) = (request.costs, (request.homes, request.standbys));
        let standbys = place::place_standbys(flow.graph.variables(), known, &placement.homes, cluster)?;
        let net = partition::insert_transfers(lower::lower(flow, &placement, ownable, form), links, costs);
        let net = partition::mirror_writes(net, &standbys, links, costs);
        let urgency = predict::urgency(&net, costs);
        let most_in_flight = memory::steps_that_fit(flow, cluster, &placement, &net, &urgency)?;
        let exchange = ownable.describe(flow, form);
        let messages = partition::bundle(&net);
        let model = Model::new(&net, &messages, &urgency, most_in_flight);
        let forecast = precedent.map_or_else(|| model.forecast(cluster, costs), Precedent::forecast);
        Ok(Self {
            forecast,
            placement,
            exchange,
            standbys,
            net,
            messages,
            urgency,
            model,
            choices: Choices { form },
        })
    }
}
