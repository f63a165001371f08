//! Has a step planned on only some of its variables' shards.
//!
//! The planner is shown a variable with just those shards, each stretched over the rows up to the next. No id falls in the
//! extra rows, so the plan is right for the real shards too, once it names them by their real numbers.

use std::sync::Arc;

use stepwise_graph::VariableRef;
use stepwise_planner::Plan;
use stepwise_program::{Homes, Standbys};

use super::search::Search;

/// What was hidden from the planner.
pub(crate) struct Reduction(Vec<Hidden>);

struct Hidden {
    variable: VariableRef,
    /// The real number of each shard that the planner sees.
    shards: Vec<u32>,
    homes: Homes,
    standbys: Standbys,
}

impl Reduction {
    /// Takes the shards that may not be used out of a search.
    pub fn apply(search: &mut Search) -> Self {
        let mut hidden = Vec::new();
        for (variable, subset) in (0..).map(VariableRef).zip(&search.subsets) {
            let (Some(subset), Some(homes)) = (subset, &mut search.homes[variable.index()]) else { continue };
            let (shards, sharding) = (subset.shards.clone(), search.step.graph.variable(variable).sharding());
            let cuts = shards[1..].iter().map(|&shard| sharding.range(shard).start).collect();
            Arc::make_mut(&mut search.step).graph.divide_at(variable, cuts);
            let (homes, standbys) =
                (keep(homes, &shards), keep(&mut search.standbys[variable.index()], &shards));
            hidden.push(Hidden { variable, shards, homes, standbys });
        }
        Self(hidden)
    }

    /// Makes the result that of the real variables.
    pub fn undo(self, (mut plan, mut all_homes): (Plan, Vec<Homes>)) -> (Plan, Vec<Homes>) {
        for Hidden { variable, shards, homes, standbys } in self.0 {
            for shard in plan.shards_mut().filter(|shard| shard.variable == variable) {
                shard.index = shards[shard.index as usize];
            }
            all_homes[variable.index()] = homes;
            plan.standbys[variable.index()] = standbys;
        }
        (plan, all_homes)
    }
}

/// Leaves only the items of some shards, and gives back all of them.
fn keep<T: Clone>(items: &mut Vec<T>, shards: &[u32]) -> Vec<T> {
    let kept = shards.iter().map(|&shard| items[shard as usize].clone()).collect();
    std::mem::replace(items, kept)
}
