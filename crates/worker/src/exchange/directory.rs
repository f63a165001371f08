//! Decides which rows of a table go through their owners, from the ids of the steps before and after.

use rustc_hash::FxHashMap;
use stepwise_program::REACH;
use stepwise_protocol::coverage::Probe;
use stepwise_tensor::account::Reservation;
use stepwise_tensor::cancel::Cancellable;
use stepwise_tensor::{DType, Result, Tensor};

use super::{HASHED_ID_BYTES, hash_secret, mismatch};

/// What is known of a row that this step uses.
#[derive(Clone, Copy, Default)]
struct Row {
    last_write: LastWrite,
    /// Whether a later step is known to read it.
    is_wanted: bool,
}

#[derive(Clone, Copy, Default)]
enum LastWrite {
    /// No predecessor within reach wrote it.
    #[default]
    Old,
    /// Its owner has the result.
    Owned,
    /// Only the shard will have the result. This many predecessors have come since.
    Direct { steps_since: u8 },
}

/// Runs [`Action::Classify`](stepwise_program::Action::Classify).
///
/// Rule: a row is served by its owner only if the last write to it went through that owner. Otherwise it is read from
/// its shard, at a version that has that write.
pub(crate) fn classify(lookups: usize, inputs: &[Tensor]) -> Result<Vec<Tensor>> {
    let lacking = || mismatch("a directory lacks some of its ids");
    let (own, others) = inputs.split_at_checked(1 + lookups).ok_or_else(lacking)?;
    let (past, later) = others.split_at_checked(2 * REACH).ok_or_else(lacking)?;
    let id_bytes = HASHED_ID_BYTES + size_of::<Row>() + size_of::<usize>() + size_of::<i64>();
    let _scratch = Reservation::for_scratch(own.iter().map(Tensor::len).sum::<usize>() * id_bytes)?;
    let (mut rows, capacity) = (Vec::new(), own.iter().map(Tensor::len).max().unwrap_or(0));
    let mut positions: FxHashMap<i64, u32> =
        FxHashMap::with_capacity_and_hasher(capacity, Default::default());
    let secret = hash_secret();
    let mut position_of = |&id: &i64| {
        let next = rows.len() as u32;
        let position = *positions.entry(id ^ secret).or_insert(next);
        rows.extend((position == next).then(Row::default));
        position as usize
    };
    let lists: Vec<Vec<usize>> =
        own.iter().map(|ids| ids.values().iter().cancellable().map(&mut position_of).collect()).collect();

    // The oldest first, so that the latest write is the one that stands.
    for (steps_since, [ids, marks]) in past.as_chunks().0.iter().enumerate().rev() {
        let direct = LastWrite::Direct { steps_since: steps_since as u8 };
        for (id, &mark) in ids.values::<i64>().iter().zip(marks.bytes()).cancellable() {
            if let Some(&position) = positions.get(&(id ^ secret)) {
                rows[position as usize].last_write = if mark != 0 { LastWrite::Owned } else { direct };
            }
        }
    }
    for &position in later
        .iter()
        .flat_map(Tensor::values::<i64>)
        .cancellable()
        .filter_map(|id| positions.get(&(id ^ secret)))
    {
        rows[position as usize].is_wanted = true;
    }

    let (written, read) = lists.split_first().expect("the written ids come first");
    let is_served = |position: usize| matches!(rows[position].last_write, LastWrite::Owned);
    let lent = || {
        written.iter().zip(own[0].values::<i64>()).filter(|&(&it, _)| rows[it].is_wanted && !is_served(it))
    };
    let from_shards = read.iter().flatten().chain(lent().map(|(position, _)| position));
    let slack = from_shards.fold(REACH as u8, |slack, &position| match rows[position].last_write {
        LastWrite::Direct { steps_since } => slack.min(steps_since),
        LastWrite::Old | LastWrite::Owned => slack,
    });
    Probe::RowAwaitedAtItsShard.hit_if(usize::from(slack) < REACH);
    Probe::RowServedByItsOwner.hit_if(read.iter().flatten().any(|&position| is_served(position)));

    let lent: Vec<i64> = lent().map(|(_, &id)| id).collect();
    let decided = [Ok(Tensor::scalar(i64::from(slack))), Tensor::from_slice(&[lent.len()], &lent)];
    let owned = marks(written, |position| rows[position].is_wanted);
    decided.into_iter().chain([owned]).chain(read.iter().map(|list| marks(list, is_served))).collect()
}

fn marks(positions: &[usize], is_marked: impl Fn(usize) -> bool) -> Result<Tensor> {
    let mut marks = Tensor::scratch(DType::Bool, &[positions.len()])?;
    marks
        .bytes_mut()
        .iter_mut()
        .zip(positions)
        .for_each(|(mark, &position)| *mark = is_marked(position).into());
    Ok(marks)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ids(ids: &[i64]) -> Tensor {
        Tensor::from_slice(&[ids.len()], ids).unwrap()
    }

    /// Classifies a step that reads and writes rows 1 to 4, of which a later step reads 3 and 4.
    fn verdict(past: [&[(i64, bool)]; REACH]) -> (i64, Vec<i64>, Vec<u8>) {
        let mut inputs = vec![ids(&[1, 2, 3, 4]); 2];
        for writes in past {
            inputs.push(ids(&Vec::from_iter(writes.iter().map(|write| write.0))));
            inputs.push(marks(&Vec::from_iter(0..writes.len()), |position| writes[position].1).unwrap());
        }
        inputs.push(ids(&[4, 3, 9]));
        let [slack, lent, owned, served] = &classify(1, &inputs).unwrap()[..] else {
            panic!("there are four")
        };
        assert_eq!(owned.bytes(), [0, 0, 1, 1]);
        (slack.values::<i64>()[0], lent.values().to_vec(), served.bytes().to_vec())
    }

    #[test]
    fn only_the_last_write_to_a_row_counts() {
        assert_eq!(verdict([&[(7, false)], &[]]), (2, vec![3, 4], vec![0, 0, 0, 0]));
        assert_eq!(verdict([&[(3, true)], &[(3, false), (1, true)]]), (2, vec![4], vec![1, 0, 1, 0]));
        assert_eq!(verdict([&[(3, true)], &[(2, false)]]), (1, vec![4], vec![0, 0, 1, 0]));
        assert_eq!(verdict([&[(3, false)], &[(3, true)]]), (0, vec![3, 4], vec![0, 0, 0, 0]));
    }
}
