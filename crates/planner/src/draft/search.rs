//! Chooses the settings of a step's exchange, and how many machines its replicas use, by the forecasts of drafts.

use stepwise_graph::GraphError;
use stepwise_program::{Choices, Cover, Exchange, ExchangeForm, OwnersOn, Placer};

use super::{Draft, Drafter, Placed};
use crate::costs::BULKY_SECONDS;
use crate::lower::{Breadth, Ownable};
use crate::place::Placement;
use crate::rng::Rng;
use crate::{Costs, Forecast, Model, Precedent};

/// A striped exchange is chosen if a step should take no more than this share of a direct one's time.
const WORTH_STRIPES: f64 = 1.0;
/// Owners of rows are chosen only if they cut a step to this share, since they take more processor time than shards alone.
const WORTH_OWNERS: f64 = 0.95;
/// A nested exchange replaces a flat one only if it cuts a step to this share. Each of its further hops waits for the slowest
/// of many frames, which a forecast leaves out.
const WORTH_NESTING: f64 = 0.65;
/// Replicas go on more machines only if that should cut a step to this share.
const WORTH_MORE_MACHINES: f64 = 0.95;
/// Owners get machines of their own unless a step should then take over this many times as long. A forecast goes by the last few
/// seconds' stalls, and that design loses less to the next ones.
const WORTH_OWNERS_APART: f64 = 1.05;
/// They do only if there are then this many.
const FEWEST_OWNERS_APART: usize = 8;
/// Tables' rows have owners at first only if they are this share of all that owners could take. Those need later steps' ids, and so
/// keep several of the steps in flight from running.
const LEAST_SHARE_OF_ROWS: f64 = 0.125;
/// The number of owners is searched for only if an average machine's frames take this share of a step.
const LEAST_SHARE_OF_FRAMES: f64 = 0.1;
/// Any frame may be late, which a forecast leaves out. So in that search, frames count this many times more. It is fitted to seven
/// numbers of owners on real machines: see `journal/choosing-backups.md`.
const FRAME_PENALTY: f64 = 3.6;
/// The search goes at most this far from the usual number of owners, since each step takes as long as a draft.
const MOST_THINNING: i8 = 2;

/// A draft of a step with so many operations and edges takes about a third of a second.
const VAST_SIZE: u64 = 300_000;
/// Owners of rows need so many steps in flight.
const STEPS_FOR_OWNERS: u32 = 8;

/// How much there is to compare. Each draft puts the first step off.
#[derive(Clone, Copy, PartialEq)]
enum Scale {
    /// Every form is drafted.
    Modest,
    /// Only a striped exchange with relays is, which has the fewest frames and hops on hundreds of machines.
    Vast,
    /// Only the exchange with the fewest hops to owners of rows is, unless that lacks memory. Among hundreds of machines some holder is
    /// always late, and a striped exchange took 1.5 to 2 times as long: see `journal/hundreds-of-machines.md`.
    VastWithOwners,
}

/// What a draft should cost.
type Judgement = (Model, Forecast);

impl Drafter<'_> {
    /// The best draft and its placement. It has been judged if there was any other.
    pub(super) fn choose(
        &self,
        placed: Placed,
        precedent: Option<&Precedent>,
    ) -> Result<(Placed, Draft, Option<Judgement>), GraphError> {
        let even = precedent.is_none().then(|| placed.placement.clone());
        let (widths, is_searched) = match self.given(&placed, precedent) {
            Ok(choices) => (vec![(choices, placed, Scale::Modest)], false),
            Err(asked) => (self.candidates(placed, asked), asked.form.is_none() && asked.owners.is_none()),
        };
        let (mut best, mut is_settled) = (None, false);
        let is_open = widths.len() > 1 || widths[0].0.len() > 1;
        for (choices, placed, scale) in widths {
            if !is_open {
                return self.draft(&placed, choices[0]).map(|draft| (placed, draft, None));
            }
            let wider = self.best(&placed, &choices, scale);
            if let (Some(Ok((_, narrow, Some((_, known))))), Ok((wide, (_, forecast)))) = (&best, &wider)
                && !self.is_worth_more_machines((&placed, wide, forecast), (narrow, known))
            {
                break;
            }
            is_settled = scale == Scale::VastWithOwners;
            best = Some(wider.map(|(draft, judgement)| (placed, draft, Some(judgement))));
        }
        match best.expect("there is a placement")? {
            (placed, draft, Some(judgement))
                if is_searched && !self.request.costs.is_hasty && !is_settled =>
            {
                let (draft, judgement) = self.refine(&placed, (draft, judgement));
                let apart =
                    even.and_then(|even| self.with_owners_apart(&even, &placed, (&draft, &judgement.1)));
                let (placed, (draft, judgement)) = apart.unwrap_or((placed, (draft, judgement)));
                Ok((placed, draft, Some(judgement)))
            }
            best => Ok(best),
        }
    }

    fn is_vast(&self) -> bool {
        self.request.step.expanded_size() >= VAST_SIZE
    }

    fn scale(&self, Placed { ownable, .. }: &Placed) -> Scale {
        let costs = self.request.costs;
        let is_vast = self.is_vast() || ownable.breadths().any(Breadth::needs_relays);
        let suits_owners = costs.shared_cores.is_none()
            && costs.runs_in_succession
            && costs.steps_in_flight >= STEPS_FOR_OWNERS
            && ownable.forms().contains(&ExchangeForm::Nested)
            && ownable.share_of_rows(self.flow) >= LEAST_SHARE_OF_ROWS;
        let suits_stripes = ownable.forms().contains(&ExchangeForm::Striped)
            && ownable.breadths().all(Breadth::suits_stripes);
        match () {
            _ if is_vast && suits_owners => Scale::VastWithOwners,
            _ if suits_stripes => Scale::Vast,
            _ => Scale::Modest,
        }
    }

    /// The hops that nesting adds count only against the time that the replicas do not take themselves.
    fn is_worth_more_machines(
        &self,
        (placed, wide, forecast): (&Placed, &Draft, &Forecast),
        (narrow, known): (&Draft, &Forecast),
    ) -> bool {
        let adds_hops =
            (narrow.choices.form, wide.choices.form) == (ExchangeForm::Flat, ExchangeForm::Nested);
        let waits = (avoidable(forecast) - placed.placement.work(self.flow)).max(0.0);
        let for_hops = if adds_hops { waits / WORTH_NESTING - waits } else { 0.0 };
        avoidable(forecast) + for_hops <= WORTH_MORE_MACHINES * avoidable(known)
    }

    /// In place of a flat exchange that leaves machines out, one in which the steadiest only own.
    fn with_owners_apart(
        &self,
        even: &Placement,
        packed: &Placed,
        (draft, forecast): (&Draft, &Forecast),
    ) -> Option<(Placed, (Draft, Judgement))> {
        let machines = packed.placement.machines().len();
        let machines = if machines < 2 * FEWEST_OWNERS_APART { 2 * machines } else { machines };
        let (placement, choices) = self.set_owners_apart(even, machines, draft.choices)?;
        let (ownable, standbys) = (Ownable::find(self.flow, &placement), packed.standbys.clone());
        let placed = Placed { ownable, placement, standbys };
        let (draft, judgement) = self.judge(&placed, choices).ok()?;
        let is_worth_it = avoidable(&judgement.1) <= WORTH_OWNERS_APART * avoidable(forecast);
        (is_worth_it && !draft.backups.is_empty()).then_some((placed, (draft, judgement)))
    }

    /// Replicas on so many machines, and a flat exchange's owners on half as many others. `None` if there are too few, or none stalls.
    fn set_owners_apart(
        &self,
        even: &Placement,
        machines: usize,
        flat: Choices,
    ) -> Option<(Placement, Choices)> {
        let (flow, cluster, costs) = (self.flow, self.cluster, self.request.costs);
        let owners = machines / 2;
        let is_offered = self.request.placer.exchange() == Some(Exchange::default())
            && flat.form == ExchangeForm::Flat
            && owners >= FEWEST_OWNERS_APART
            && costs.measures.iter().any(|it| it.lateness > 0.0);
        let choices =
            Choices { owners: Some(owners as u32), owners_on: OwnersOn::Idle, cover: Cover::Backups, ..flat };
        let placement =
            is_offered.then(|| even.clone().within(Some(machines as u32), choices, None, flow, cluster))?;
        let are_enough = 4 * placement.machines().len() > 3 * machines;
        (are_enough && placement.idle_machines(cluster, costs).len() >= owners)
            .then_some((placement, choices))
    }

    /// Tries fewer owners and more, for as long as that gains. Relays for their rows are not tried, though they save frames: forecasts
    /// are too kind to a further hop.
    fn refine(&self, placed: &Placed, mut best: (Draft, Judgement)) -> (Draft, Judgement) {
        let framing = |draft: &Draft| draft.frames_a_machine() * self.request.costs.link_frame_seconds;
        let score =
            |(draft, (_, forecast)): &(Draft, Judgement)| forecast.seconds + FRAME_PENALTY * framing(draft);
        let has_a_choice = matches!(best.0.choices.form, ExchangeForm::Flat | ExchangeForm::Nested)
            && framing(&best.0) > LEAST_SHARE_OF_FRAMES * best.1.1.seconds;
        let mut untried = if has_a_choice { vec![1, -1] } else { Vec::new() };
        while !untried.is_empty() {
            let usual = best.0.choices;
            let others =
                self.threads.map(&untried, &|&thinning| self.judge(placed, Choices { thinning, ..usual }));
            let all = [best].into_iter().chain(others.into_iter().flatten());
            best = all.min_by(|a, b| score(a).total_cmp(&score(b))).expect("there is one");
            let thinning = best.0.choices.thinning;
            untried = Vec::from_iter(
                (thinning != usual.thinning && thinning.abs() < MOST_THINNING)
                    .then(|| thinning + thinning.signum()),
            );
        }
        best
    }

    /// What is left to choose among, if the precedent or the placer has settled it. Otherwise it gives what the client asks of a search.
    fn given(&self, placed: &Placed, precedent: Option<&Precedent>) -> Result<Vec<Choices>, Exchange> {
        let (possible, placer) = (placed.ownable.forms(), self.request.placer);
        match (precedent.map(|it| it.choices), placer, placer.exchange()) {
            (Some(choices), ..) if possible.contains(&choices.form) => Ok(vec![choices]),
            (None, _, Some(asked)) => Err(asked),
            (None, Placer::Random(seed), _) => {
                let (form, mut rng) = (possible[seed as usize % possible.len()], Rng(seed));
                let (prefers_relays, leaves_rows) = (rng.below(2) == 0, rng.below(4) == 0);
                Ok(vec![Choices {
                    form,
                    prefers_relays,
                    leaves_rows,
                    thinning: rng.below(4) as i8 - 1,
                    owners: None,
                    owners_on: [OwnersOn::Replicas, OwnersOn::Idle][Rng(!seed).below(2)],
                    cover: [Cover::Pairs, Cover::Backups, Cover::None][rng.below(3)],
                }])
            }
            _ => Ok(self.with_relays_or_not(placed, [ExchangeForm::Direct])),
        }
    }

    /// The placement on ever more machines, each with the exchanges that are worth drafting.
    fn candidates(&self, placed: Placed, asked: Exchange) -> Vec<(Vec<Choices>, Placed, Scale)> {
        let (flow, cluster, owners) = (self.flow, self.cluster, asked.owners);
        let (cover, owners_on) = (asked.cover.unwrap_or_default(), asked.owners_on.unwrap_or_default());
        let as_asked = |choices| Choices { owners, owners_on, cover, ..choices };
        let of_all_widths = self.is_vast().then(|| self.scale(&placed));
        let widest =
            placed.placement.within(asked.machines, as_asked(ExchangeForm::Flat.into()), None, flow, cluster);
        let place = |placement| Placed {
            ownable: Ownable::find(flow, &placement),
            placement,
            standbys: placed.standbys.clone(),
        };
        let with_choices = |placement: Placement| {
            let placed = place(placement);
            let scale = of_all_widths.unwrap_or_else(|| self.scale(&placed));
            let mut choices =
                Vec::from_iter(self.forms(&placed, asked.form, scale).into_iter().map(as_asked));
            let usual = choices.last_mut().filter(|_| scale == Scale::VastWithOwners);
            let machines = placed.placement.machines().len();
            if let Some(usual) = usual
                && let Some((placement, apart)) = self.set_owners_apart(&widest, machines, *usual)
            {
                *usual = apart;
                return (choices, place(placement), scale);
            }
            (choices, placed, scale)
        };
        let all = match asked.machines {
            None => widest.clone().and_narrower(flow, cluster),
            Some(_) => vec![widest.clone()],
        };
        all.into_iter().rev().map(with_choices).collect()
    }

    /// The forms that are worth drafting, or else the nearest to the one that is asked for.
    fn forms(&self, placed: &Placed, asked: Option<ExchangeForm>, scale: Scale) -> Vec<Choices> {
        let possible = placed.ownable.forms();
        if let Some(form) = asked {
            let nearest = match form {
                _ if possible.contains(&form) => form,
                ExchangeForm::Flat | ExchangeForm::Nested => possible[possible.len() - 1],
                ExchangeForm::Direct | ExchangeForm::Striped => ExchangeForm::Direct,
            };
            return self.with_relays_or_not(placed, [nearest]);
        }
        let first_of = |forms: [ExchangeForm; 2]| forms.into_iter().find(|form| possible.contains(form));
        let striped = first_of([ExchangeForm::Striped, ExchangeForm::Direct]);
        let striped = striped.map(|form| Choices { prefers_relays: true, ..form.into() });
        let mut choices = match scale {
            Scale::Modest => {
                let forms = possible.iter().copied().filter(|&form| self.is_offered(placed, form));
                self.with_relays_or_not(placed, forms)
            }
            Scale::Vast => Vec::from_iter(striped),
            Scale::VastWithOwners => {
                let owned = first_of([ExchangeForm::Flat, ExchangeForm::Nested]);
                striped.into_iter().chain(owned.map(Choices::from)).collect()
            }
        };
        let leaves_rows = placed.ownable.share_of_rows(self.flow) < LEAST_SHARE_OF_ROWS;
        choices.iter_mut().for_each(|choices| choices.leaves_rows = leaves_rows);
        choices
    }

    fn is_offered(&self, Placed { ownable, .. }: &Placed, form: ExchangeForm) -> bool {
        let costs = self.request.costs;
        match form {
            ExchangeForm::Direct => true,
            // Stripes put more bytes on the links that are the busiest already, unless relays have summed them first. Those are worth
            // their hops if steps overlap.
            ExchangeForm::Striped => {
                let may_have_relays = self.flow.overlap > 1 || ownable.breadths().any(Breadth::needs_relays);
                (!costs.has_slower_wire() || may_have_relays) && ownable.has_more_readers_than_holders()
            }
            // Owners add work to take bytes off the links, and machines that share one host's cores have no links.
            ExchangeForm::Flat | ExchangeForm::Nested => costs.shared_cores.is_none(),
        }
    }

    /// Each form, and a striped one again with relays if it could do without them and frames are dear.
    fn with_relays_or_not(
        &self,
        placed: &Placed,
        forms: impl IntoIterator<Item = ExchangeForm>,
    ) -> Vec<Choices> {
        let is_open = self.request.costs.link_frame_seconds > 0.0
            && placed.ownable.breadths().any(|it| it.has_relays(true) && !it.needs_relays());
        let both = forms
            .into_iter()
            .flat_map(|form| [false, true].map(|prefers_relays| Choices { prefers_relays, ..form.into() }));
        both.filter(|it| !it.prefers_relays || is_open && it.form == ExchangeForm::Striped).collect()
    }

    fn judge(&self, placed: &Placed, choices: Choices) -> Result<(Draft, Judgement), GraphError> {
        let draft = self.draft(placed, choices)?;
        let model = draft.model();
        let forecast = model.forecast(self.cluster, self.request.costs);
        Ok((draft, (model, forecast)))
    }

    /// The first of the choices is the simplest, and any other that does not fit is passed over.
    fn best(
        &self,
        placed: &Placed,
        choices: &[Choices],
        scale: Scale,
    ) -> Result<(Draft, Judgement), GraphError> {
        let is_bulky = |costs: &Costs| {
            let seconds = placed.ownable.bytes(self.flow, false) / costs.network_bytes_per_second;
            costs.runs_in_succession && seconds >= BULKY_SECONDS
        };
        if let Some(&flat) =
            choices.iter().find(|it| it.form == ExchangeForm::Flat && is_bulky(self.request.costs))
            && let Ok(judged) = self.judge(placed, flat)
        {
            return Ok(judged);
        }
        if let (Scale::VastWithOwners, [_, .., usual]) = (scale, choices)
            && let Ok(judged) = self.judge(placed, *usual)
            && judged.0.fit.most_in_flight >= STEPS_FOR_OWNERS
        {
            return Ok(judged);
        }
        let mut drafts = self.threads.map(choices, &|&choices| self.judge(placed, choices)).into_iter();
        let mut best = drafts.next().expect("some exchange is always offered")?;
        // All forms wait for the same machines.
        let seconds = |(_, (_, forecast)): &(Draft, Judgement)| forecast.seconds - forecast.lateness;
        for other in drafts.flatten() {
            let worth = match (best.0.choices.form, other.0.choices.form) {
                (_, ExchangeForm::Striped) => WORTH_STRIPES,
                (ExchangeForm::Flat, _) => WORTH_NESTING,
                _ => WORTH_OWNERS,
            };
            if seconds(&other) < worth * seconds(&best) {
                best = other;
            }
        }
        Ok(best)
    }
}

/// A step's time without the holders' lateness, which is the same on any machines.
fn avoidable(forecast: &Forecast) -> f64 {
    forecast.seconds - forecast.holders_lateness
}
