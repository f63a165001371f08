//! Finds what a new sparse variable will store, before any task holds it.

use stepwise_graph::{Import, ImportSource, Occupancy, Part, Role};
use stepwise_ledger::catalog::Declaration;

use super::sources::find_saved;
use crate::context::Context;

/// What a new variable will store, if it is sparse: as much as its parts, or as those of its source until it has been copied.
pub(super) fn first_occupancy(
    cx: &Context,
    Declaration { variable, first_value, .. }: &Declaration,
) -> Occupancy {
    let of_part = |part: &Part| (part.span.clone(), part.bytes);
    if let Some(parts) = first_value.as_ref().filter(|_| variable.is_sparse()) {
        return parts.iter().map(of_part).collect();
    }
    if let Some(import @ Import { source: ImportSource::Checkpoint { .. }, .. }) = variable.import()
        && (variable.role == Role::Unknown || variable.is_sparse())
        && let Ok(Some((_, saved))) = find_saved(&cx.ledger, variable)
        && saved.declaration.variable.is_sparse()
    {
        let source: Occupancy = saved.parts_for(saved.rows()).into_iter().map(of_part).collect();
        let (sharding, mut copied) = (variable.sharding(), Vec::new());
        for run in import.fit.row_runs(saved.rows().end, sharding.rows).iter().filter(|it| !it.to.is_empty())
        {
            let shards = sharding.shard_of(run.to.start)..=sharding.shard_of(run.to.end - 1);
            let pieces = shards.map(|shard| run.within(&sharding.range(shard)));
            copied.extend(pieces.map(|piece| (piece.to.clone(), source.bytes_in(&piece.source()))));
        }
        return copied.into_iter().collect();
    }
    Occupancy::default()
}
