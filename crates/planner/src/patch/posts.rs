//! Hands each post back to its home, in a plan that is to have no backups.

use std::sync::Arc;

use stepwise_program::{MachineId, MachinePlan, Takeover};

use super::heirs::hand_over;
use crate::Plan;

/// Gives the takeovers by which every machine but the homes can change its own part.
pub(super) fn dissolve_posts(plan: &mut Plan) -> Vec<Takeover> {
    let mut posts = Vec::new();
    for (&home, part) in &plan.machines {
        let own = part.repeats.guests.get_key_value(&home.post());
        posts.extend(
            own.map(|(&post, it)| (post, Arc::new(MachinePlan { parent: Some(home), ..it.clone() }))),
        );
    }
    plan.machines.extend(posts.iter().cloned());
    let dissolve = |(post, _): (MachineId, _)| {
        let takeover = Takeover::new(post, post.home(), &plan.machines);
        hand_over(takeover, plan.machines.keys().copied().collect(), plan);
        takeover
    };
    posts.into_iter().map(dissolve).collect()
}
