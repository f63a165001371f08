//! What a client may ask of the planner. None of it changes a bit of any result.

use std::fmt;

use serde::{Deserialize, Serialize};

/// How operations are assigned to tasks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placer {
    /// Minimizes the predicted time per step in the steady state.
    #[default]
    Cost,
    /// Each operation where it would finish earliest. Kept for comparison.
    Greedy,
    /// Each operation on the next task. Kept for comparison.
    RoundRobin,
    /// Replicas, operations and shards anywhere that is allowed, drawn from a seed. For tests.
    Random(u64),
    /// As [`Placer::Wide`], but with this exchange wherever the step allows it. Kept for comparison.
    CostWith(ExchangeForm),
    /// As [`Placer::Cost`], but replicas and shards are spread over all the machines, even if fewer would be quicker.
    Wide,
    /// As [`Placer::Cost`], but with these settings wherever the step allows them.
    Exchange(Exchange),
}

impl Placer {
    /// The settings that it fixes, if it goes by forecasts.
    pub fn exchange(self) -> Option<Exchange> {
        let wide = Exchange { machines: Some(Exchange::ALL_MACHINES), ..Exchange::default() };
        match self {
            Self::Cost => Some(Exchange::default()),
            Self::Wide => Some(wide),
            Self::CostWith(form) => Some(Exchange { form: Some(form), cover: Some(Cover::None), ..wide }),
            Self::Exchange(exchange) => Some(exchange),
            Self::Greedy | Self::RoundRobin | Self::Random(_) => None,
        }
    }
}

/// As a program in Python names it.
impl fmt::Display for Placer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let word = |value: &dyn fmt::Debug| format!("{value:?}").to_lowercase();
        match *self {
            Self::RoundRobin => f.write_str("round_robin"),
            Self::Cost | Self::Greedy | Self::Wide | Self::Random(_) => f.write_str(&word(self)),
            Self::CostWith(form) => f.write_str(&word(&form)),
            Self::Exchange(Exchange { form, owners, owners_on, machines, cover }) => {
                let machines =
                    machines.map(|it| if it == Exchange::ALL_MACHINES { "'all'".into() } else { word(&it) });
                let settings = [
                    form.map(|it| format!("form='{}'", word(&it))),
                    owners.map(|it| format!("owners={it}")),
                    owners_on.map(|it| format!("owners_on='{}'", word(&it))),
                    machines.map(|it| format!("machines={it}")),
                    cover.map(|it| format!("cover='{}'", word(&it))),
                ];
                write!(f, "Exchange({})", Vec::from_iter(settings.into_iter().flatten()).join(", "))
            }
        }
    }
}

/// The settings of the exchange between replicas and their variables. The planner chooses each that is `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Exchange {
    /// Its form.
    pub form: Option<ExchangeForm>,
    /// How many owners it has, if it is flat or nested.
    pub owners: Option<u32>,
    /// Where those are.
    pub owners_on: Option<OwnersOn>,
    /// The most machines that run replicas, both of a pair counted. New shards then keep off no machine for its stalls.
    pub machines: Option<u32>,
    /// What repeats the work of a machine that is late.
    pub cover: Option<Cover>,
}

impl Exchange {
    /// Stands for as many machines as there are.
    pub const ALL_MACHINES: u32 = u32::MAX;
}

/// How replicas get the variables that they train, and give back their gradients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExchangeForm {
    /// From the shards and to them.
    Direct,
    /// Through owners, to which every machine sends directly.
    Flat,
    /// Through owners, with groups of machines merging what they send on the way.
    Nested,
    /// Rows as in [`ExchangeForm::Direct`]. Dense variables have owners on the machines that hold the rows, and share their frames.
    Striped,
}

/// The machines that a flat or nested exchange has its owners on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OwnersOn {
    /// The steadiest of those that run replicas. Their replicas then have no backups.
    #[default]
    Replicas,
    /// The steadiest of all, which replicas leave to them if there are enough others.
    Idle,
}

/// What repeats the work of a machine's replicas, so that a step need not wait for that machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cover {
    /// Nothing does.
    #[default]
    None,
    /// A machine with no replicas of its own does, in every step.
    Pairs,
    /// A machine with replicas of its own does, when it is asked to.
    Backups,
}
