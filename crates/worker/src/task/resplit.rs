//! Makes the shards that a new epoch names from the rows that a task holds.
//!
//! Rule: a version names one value of the whole variable, so rows at that version are right however they were
//! divided. No order to cut or join is needed, and a task may have missed any number of them. Shards of one variable
//! can have different versions, but only those of equal versions are ever joined.

use std::collections::BTreeMap;
use std::ops::Range;

use stepwise_protocol::control::ShardAssignment;
use stepwise_protocol::{VariableId, Version, WorkspaceId};
use stepwise_shard::{Marks, Packing, Shard, Value};
use stepwise_tensor::Result;

use crate::executor::Shards;

/// Leaves the workspace with those of `assignments` that can be made, at their versions, and nothing else.
pub(super) fn take_up(workspace: WorkspaceId, assignments: &[ShardAssignment], shards: &mut Shards) {
    let mut variables = BTreeMap::<(VariableId, Version), (Vec<&ShardAssignment>, Vec<Shard>)>::new();
    let mut by_end = BTreeMap::new();
    for assignment in assignments {
        variables.entry((assignment.shard.variable, assignment.version)).or_default().0.push(assignment);
        by_end.insert(
            (assignment.shard.variable, assignment.rows.end, assignment.rows.start),
            assignment.version,
        );
    }
    for ((_, id), mut shard) in shards.extract_if(.., |(owner, _), _| *owner == workspace) {
        // That of the same shard, or else of the first that ends after this one begins.
        let Range { start, end } = shard.rows();
        let overlapping = || by_end.range((id.variable, start + 1, 0)..).next().map(|(_, version)| version);
        if let Some(&version) = by_end.get(&(id.variable, end, start)).or_else(overlapping)
            && let Some((assignments, held)) = variables.get_mut(&(id.variable, version))
            && bring_to_version(&mut shard, version, assignments)
        {
            held.push(shard);
        }
    }
    for (assignments, held) in variables.into_values() {
        let mut held = by_first_row(held);
        let mut others = Vec::new();
        for assignment in assignments {
            match held
                .extract_if(assignment.rows.start..=assignment.rows.start, |_, it| {
                    it.rows() == assignment.rows
                })
                .next()
            {
                Some((_, shard)) => drop(shards.insert((workspace, assignment.shard), shard)),
                None => others.push(assignment),
            }
        }
        if held.values().any(Shard::is_sparse) {
            let made = others.into_iter().filter_map(|it| Some(((workspace, it.shard), repack(&held, it)?)));
            shards.extend(made);
            continue;
        }
        let mut fragments = Fragments::of(held.into_values(), &others);
        for ShardAssignment { shard, rows, version, .. } in others {
            if let Some(Ok((value, marks))) = fragments.take(rows) {
                shards.insert((workspace, *shard), Shard::with_marks(rows.start, value, *version, marks));
            }
        }
    }
}

/// False if the shard's past does not have that value.
fn bring_to_version(shard: &mut Shard, version: Version, assignments: &[&ShardAssignment]) -> bool {
    if shard.rewind(version) {
        return true;
    }
    // Shards may have been saved at different versions, so only its own assignment says which to go back to.
    let own = assignments.iter().find(|assignment| assignment.rows == shard.rows());
    own.and_then(|assignment| assignment.restored_from).is_some_and(|old| shard.restore(old, version))
}

/// A shard of a sparse variable, if those that are `held` have all its rows between them.
fn repack(
    held: &BTreeMap<usize, Shard>,
    ShardAssignment { rows, version, .. }: &ShardAssignment,
) -> Option<Shard> {
    let (mut packings, mut end) = (Vec::new(), rows.start);
    while end < rows.end {
        let (_, shard) = held.range(..=end).next_back().filter(|(_, it)| it.rows().contains(&end))?;
        packings.push(shard.packing());
        end = shard.rows().end;
    }
    packings.first()?;
    Some(Shard::sparse(rows.clone(), Packing::join(&packings, rows).ok()?, *version))
}

fn by_first_row(shards: Vec<Shard>) -> BTreeMap<usize, Shard> {
    shards.into_iter().map(|shard| (shard.rows().start, shard)).collect()
}

/// Runs of one variable's rows, by their first. None crosses the edge of a shard that is wanted.
struct Fragments(BTreeMap<usize, (Value, Marks)>);

impl Fragments {
    fn of(shards: impl Iterator<Item = Shard>, wanted: &[&ShardAssignment]) -> Self {
        let mut fragments = BTreeMap::new();
        for shard in shards.filter(|_| !wanted.is_empty()) {
            let rows = shard.rows();
            let edges = wanted.iter().flat_map(|assignment| [assignment.rows.start, assignment.rows.end]);
            let mut edges: Vec<_> =
                edges.filter(|edge| rows.contains(edge)).chain([rows.start, rows.end]).collect();
            edges.sort_unstable();
            edges.dedup();
            let lengths: Vec<_> = edges.windows(2).map(|pair| pair[1] - pair[0]).collect();
            let all = shard.marks();
            let marks: Vec<_> =
                edges.windows(2).map(|pair| all.slice(pair[0] - rows.start..pair[1] - rows.start)).collect();
            let portions = match lengths.len() {
                0 | 1 => vec![shard.into_value()],
                // What cannot be had is reported missing, like any other loss.
                _ => shard.into_value().into_portions(&lengths).unwrap_or_default(),
            };
            fragments.extend(edges.into_iter().zip(portions.into_iter().zip(marks)));
        }
        Self(fragments)
    }

    /// `None` unless all the rows are here.
    fn take(&mut self, rows: &Range<usize>) -> Option<Result<(Value, Marks)>> {
        let (mut runs, mut marks, mut end) = (Vec::new(), Vec::new(), rows.start);
        while end < rows.end {
            let (run, own_marks) = self.0.remove(&end)?;
            marks.push(own_marks);
            end += run.rows();
            runs.push(run);
        }
        let value = if runs.len() > 1 { Value::join(runs) } else { Ok(runs.pop()?) };
        Some(value.map(|value| (value, Marks::join(&marks))))
    }
}
