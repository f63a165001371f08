//! Gives a draft the backups that are asked for, or else those that should pay.

use std::collections::BTreeSet;

use stepwise_graph::GraphError;
use stepwise_program::{Backup, Choices, Cover, OwnersOn};

use super::{Draft, Drafter, Placed};
use crate::cover;

/// Backups are chosen unasked only for replicas on at least so many machines. A part is seen to be late only beside others like it.
const FEWEST_MACHINES: usize = 4;

impl Drafter<'_> {
    /// Those of the plan that is being repaired.
    pub(super) fn kept_backups(&self) -> &[Backup] {
        self.repaired.map_or(&[], |precedent| &precedent.backups)
    }

    /// The draft has none yet, whatever its choices say.
    pub(super) fn add_backups(&self, placed: &Placed, mut draft: Draft) -> Result<Draft, GraphError> {
        let (asked, placement) = (self.request.placer.exchange(), &placed.placement);
        // Owners are given machines of their own so that every replica has a backup.
        let is_apart = draft.choices.owners_on == OwnersOn::Idle && draft.choices.cover == Cover::Backups;
        let is_open = self.repaired.is_none() && !is_apart && asked.is_some_and(|it| it.cover.is_none());
        let is_suited = placement.distinct_spreads().any(|spread| {
            BTreeSet::from_iter(spread.iter().map(|task| task.machine)).len() >= FEWEST_MACHINES
        });
        // Transfers that wait their turn on a full link look late, and repeating them would only fill it further.
        let fills_links =
            self.request.costs.has_slower_wire() && draft.messages.iter().any(|it| it.due.is_some());
        let cover = match is_open {
            true if is_suited && !fills_links => Cover::Backups,
            true => Cover::None,
            false => draft.choices.cover,
        };
        let uncovered =
            |draft: Draft| Ok(Draft { choices: Choices { cover: Cover::None, ..draft.choices }, ..draft });
        if cover == Cover::None {
            return uncovered(draft);
        }
        // Unasked, it takes no further machines. Those are the least steady, and a plan that brings them in starts with a pause.
        let is_asked_for = asked.is_none_or(|it| it.cover.is_some());
        let most_machines = asked.and_then(|it| it.machines).map_or(usize::MAX, |it| it as usize);
        let most_machines = if is_asked_for || is_apart { most_machines } else { 0 };
        let (parts, setting) = (
            cover::find_parts(&draft.net, placement.root, is_asked_for),
            (self.flow, self.cluster, placement),
        );
        let (peers, kept) = (cover::Peers::of(&draft.messages), self.kept_backups());
        let backups = cover::choose_hosts(
            (cover, most_machines),
            (&parts, &peers, kept),
            setting,
            &self.pins,
            &draft.fit,
        );
        // Backups take links and memory, so a guess at stalls that nobody has seen is not enough.
        let costs = self.request.costs;
        let has_stalls = backups.iter().any(|backup| costs.measure(backup.part).lateness > 0.0);
        if is_open && !(has_stalls && draft.model().is_quicker_with(&backups, self.cluster, costs)) {
            return uncovered(draft);
        }
        // A draft with posts is lowered again.
        if !draft.may_have_posts() && cover::tie_loose_ends(&mut draft.net, &backups, placement.root) {
            draft = self.arrange(placed, (draft.choices, draft.holders), draft.net)?;
        }
        cover::count_guests(&backups, self.cluster, placement, &mut draft.fit);
        Ok(Draft { choices: Choices { cover, ..draft.choices }, backups, ..draft })
    }
}
