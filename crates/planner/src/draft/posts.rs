//! Gives a finished draft's owners and relays [posts](stepwise_program::MachineId::post), if it has backups.
//!
//! A post runs on its home in most steps, so drafts are judged without any, and only the chosen one is lowered again.

use stepwise_graph::GraphError;
use stepwise_program::ExchangeForm;

use super::{Draft, Drafter, Placed};
use crate::cover;

impl Draft {
    pub(super) fn may_have_posts(&self) -> bool {
        matches!(self.choices.form, ExchangeForm::Flat | ExchangeForm::Nested)
    }
}

impl Drafter<'_> {
    /// `None` if it is to run as it is.
    pub(super) fn with_posts(&self, placed: &Placed, draft: &Draft) -> Result<Option<Draft>, GraphError> {
        let Draft { choices, holders, .. } = *draft;
        if draft.backups.is_empty() || !draft.may_have_posts() {
            return Ok(None);
        }
        // The draft's backups say which readers may be repeated.
        let (root, find_parts) = (placed.placement.root, |net: &_, root| cover::find_parts(net, root, true));
        let homes = find_parts(&draft.net, root).0.into_iter().filter(|(_, part)| !part.is_bound);
        let mut net = self.lower(placed, (choices, holders), &homes.map(|(machine, _)| machine).collect())?;
        let (parts, mut backups) = (find_parts(&net, root), draft.backups.clone());
        backups.retain(|it| parts.0.get(&it.part).is_some_and(|part| !part.is_bound && !part.owns));
        let setting = (&parts, &cover::Peers::of(&draft.messages), self.kept_backups());
        backups.extend(cover::choose_spares(choices.cover, setting, self.cluster, self.request.costs));
        cover::tie_loose_ends(&mut net, &backups, root);
        Ok(Some(Draft { backups, ..self.arrange(placed, (choices, holders), net)? }))
    }
}
