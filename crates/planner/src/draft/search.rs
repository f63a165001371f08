//! Chooses the form of a step's exchange, and how many machines its replicas use, by the forecasts of drafts.

use stepwise_graph::GraphError;
use stepwise_program::{Choices, ExchangeForm, Placer};

use super::{Draft, Drafter, Placed};
use crate::lower::{Breadth, Ownable};
use crate::place::Placement;
use crate::{Forecast, Model, Precedent};

/// A striped exchange is chosen if a step should take no more than this share of a direct one's time.
const WORTH_STRIPES: f64 = 1.0;
/// Owners of rows are chosen only if they cut a step to this share, since they take more processor time than shards alone.
const WORTH_OWNERS: f64 = 0.95;
/// A nested exchange replaces a flat one only if it cuts a step to this share. Each of its further hops waits for the slowest
/// of many frames, which a forecast leaves out.
const WORTH_NESTING: f64 = 0.65;
/// Replicas go on more machines only if that should cut a step to this share.
const WORTH_MORE_MACHINES: f64 = 0.95;

/// What a draft should cost.
type Judgement = (Model, Forecast);

impl Drafter<'_> {
    /// The best draft and its placement. It has been judged if there was any other.
    pub(super) fn choose(
        &self,
        placed: Placed,
        precedent: Option<&Precedent>,
    ) -> Result<(Placed, Draft, Option<Judgement>), GraphError> {
        let widths = match self.given(&placed, precedent) {
            Some(choices) => vec![(choices, placed)],
            None => self.candidates(placed),
        };
        let mut best = None;
        let is_open = widths.len() > 1 || widths[0].0.len() > 1;
        for (choices, placed) in widths {
            if !is_open {
                return self.draft(&placed, choices[0]).map(|draft| (placed, draft, None));
            }
            let wider = self.best(&placed, &choices);
            if let (Some(Ok((_, _, Some((_, known))))), Ok((_, (_, forecast)))) = (&best, &wider)
                && !is_worth_more_machines(forecast, known)
            {
                break;
            }
            best = Some(wider.map(|(draft, judgement)| (placed, draft, Some(judgement))));
        }
        best.expect("there is a placement")
    }

    /// What is left to choose among, if the precedent or the placer has settled the form.
    fn given(&self, placed: &Placed, precedent: Option<&Precedent>) -> Option<Vec<Choices>> {
        let possible = placed.ownable.forms();
        let form = match (precedent.map(|it| it.choices), self.request.placer) {
            (Some(choices), _) if possible.contains(&choices.form) => return Some(vec![choices]),
            (None, Placer::Cost | Placer::Wide) => return None,
            (None, Placer::CostWith(form)) if possible.contains(&form) => form,
            (None, Placer::CostWith(ExchangeForm::Flat | ExchangeForm::Nested)) => {
                possible[possible.len() - 1]
            }
            (None, Placer::Random(seed)) => possible[seed as usize % possible.len()],
            _ => ExchangeForm::Direct,
        };
        Some(self.with_relays_or_not(placed, [form]))
    }

    /// The placement on ever more machines, each with the exchanges that are worth drafting.
    fn candidates(&self, placed: Placed) -> Vec<(Vec<Choices>, Placed)> {
        let pack = |placement: &Placement| placement.packed(self.flow, self.cluster);
        let first = Some(&placed.placement).filter(|_| self.request.placer == Placer::Cost).and_then(pack);
        let packed = std::iter::successors(first, pack).map(|placement| Placed {
            ownable: Ownable::find(self.flow, &placement),
            placement,
            standbys: placed.standbys.clone(),
        });
        let is_vast = placed.ownable.forms().contains(&ExchangeForm::Striped)
            && placed.ownable.breadths().all(Breadth::suits_stripes);
        let with_choices = |placed: Placed| {
            let forms =
                placed.ownable.forms().into_iter().filter(|&form| self.is_offered(&placed, form, is_vast));
            match is_vast {
                true => (forms.map(|form| Choices { form, prefers_relays: true }).collect(), placed),
                false => (self.with_relays_or_not(&placed, forms), placed),
            }
        };
        Vec::from_iter(packed).into_iter().rev().chain([placed]).map(with_choices).collect()
    }

    fn is_offered(&self, Placed { ownable, .. }: &Placed, form: ExchangeForm, is_vast: bool) -> bool {
        let costs = self.request.costs;
        // Owners add work to take bytes off the links, and machines that share one host's cores have no links.
        let has_links = costs.shared_cores.is_none();
        match form {
            // On hundreds of machines this has the fewest frames and hops, and each draft puts the first step off.
            ExchangeForm::Striped if is_vast => true,
            // Owners of rows may do better there, but take several times the frames. So they are tried once there is a pace to beat.
            _ if is_vast => {
                form == ExchangeForm::Nested && has_links && ownable.has_tables() && !costs.timings.is_empty()
            }
            ExchangeForm::Direct => true,
            // Stripes put more bytes on the links that are the busiest already, unless relays have summed them first. Those are worth
            // their hops if steps overlap.
            ExchangeForm::Striped => {
                let may_have_relays = self.flow.overlap > 1 || ownable.breadths().any(Breadth::needs_relays);
                (!costs.has_slower_wire() || may_have_relays) && ownable.has_more_readers_than_holders()
            }
            ExchangeForm::Flat | ExchangeForm::Nested => has_links,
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
            .flat_map(|form| [false, true].map(|prefers_relays| Choices { form, prefers_relays }));
        both.filter(|it| !it.prefers_relays || is_open && it.form == ExchangeForm::Striped).collect()
    }

    /// The first of the choices is the simplest, and any other that does not fit is passed over.
    fn best(&self, placed: &Placed, choices: &[Choices]) -> Result<(Draft, Judgement), GraphError> {
        let judge = |&choices: &Choices| {
            let draft = self.draft(placed, choices)?;
            let model = draft.model();
            let forecast = model.forecast(self.cluster, self.request.costs);
            Ok((draft, model, forecast))
        };
        let mut drafts = self.threads.map(choices, &judge).into_iter();
        let (mut draft, mut model, mut forecast) = drafts.next().expect("some exchange is always offered")?;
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
}

fn is_worth_more_machines(wider: &Forecast, known: &Forecast) -> bool {
    wider.seconds <= WORTH_MORE_MACHINES * known.seconds
}
