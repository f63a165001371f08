//! Finds what a new sparse or elastic variable will store, before any task holds it.

use stepwise_graph::{Fit, Import, ImportSource, Initializer, Occupancy, Part, Role, Variable};
use stepwise_ledger::catalog::Declaration;

use super::sources::find_saved;
use crate::context::Context;

/// Whether a new variable is to be elastic. One that is copied is so only if it can take an elastic source's parts as they are, since any
/// other copy may write every row.
pub(super) fn is_elastic(cx: &Context, variable: &Variable) -> bool {
    cx.ledger.log_version() >= 13
        && match &variable.init {
            Initializer::Import(import) => match import.source {
                ImportSource::Checkpoint { .. } => match find_saved(&cx.ledger, variable) {
                    Ok(Some((_, saved))) => {
                        let source = &saved.declaration.variable;
                        source.is_elastic
                            && source.ty() == variable.ty()
                            && !matches!(import.fit, Fit::Moved { .. })
                    }
                    _ => variable.is_elastic,
                },
                _ => false,
            },
            Initializer::Value(value) => variable.is_elastic && value.shape().is_empty(),
            _ => variable.is_elastic,
        }
}

/// What a new variable will store, if it grows: as much as its parts, or as those of its source until it has been copied. One that
/// `was_to_be_elastic`, and cannot be, stores every row, though the step that is being planned still says otherwise.
pub(super) fn first_occupancy(
    cx: &Context,
    Declaration { variable, first_value, .. }: &Declaration,
    was_to_be_elastic: bool,
) -> Occupancy {
    if was_to_be_elastic && !variable.grows() {
        let sharding = variable.sharding();
        return (0..sharding.shards)
            .map(|shard| (sharding.range(shard), variable.shard_bytes(shard)))
            .collect();
    }
    let of_part = |part: &Part| (part.span.clone(), part.bytes);
    if let Some(parts) = first_value.as_ref().filter(|_| variable.grows()) {
        return parts.iter().map(of_part).collect();
    }
    if let Some(import @ Import { source: ImportSource::Checkpoint { .. }, .. }) = variable.import()
        && (variable.role == Role::Unknown || variable.grows())
        && let Ok(Some((_, saved))) = find_saved(&cx.ledger, variable)
        && (saved.declaration.variable.is_sparse() || variable.is_elastic)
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
