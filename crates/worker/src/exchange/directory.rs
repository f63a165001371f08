//! Decides which rows of a table go through their owners, from the ids of the steps before and after.

use std::hint::select_unpredictable;

use stepwise_protocol::coverage::Probe;
use stepwise_tensor::cancel::stretches;
use stepwise_tensor::{DType, Result, Tensor};

use super::id_table::IdTable;
use super::{cut, mismatch};

/// What is known of a row that this step uses is one word. These bits of it say how recently a predecessor wrote the row at its shard
/// alone: the reach for the latest, and 0 if the last write was older or went through the row's owner.
const RECENCY: u32 = 0xff;
/// Set if the last write went through the row's owner, which therefore has the result.
const OWNED: u32 = 1 << 8;
/// Set if a later step is known to read the row.
const WANTED: u32 = 1 << 9;

/// Runs [`Action::Classify`](stepwise_program::Action::Classify).
///
/// Rule: a row is served by its owner only if the last write to it went through that owner. Otherwise it is read from
/// its shard, at a version that has that write.
pub(crate) fn classify(lookups: usize, reach: usize, inputs: &[Tensor]) -> Result<Vec<Tensor>> {
    assert!(reach <= RECENCY as usize, "a recency fits in its bits");
    let lacking = || mismatch("a directory lacks some of its ids");
    let (own, others) = inputs.split_at_checked(1 + lookups).ok_or_else(lacking)?;
    let (past, later) = others.split_at_checked(2 * reach).ok_or_else(lacking)?;
    // A step usually writes the very ids that it reads.
    let is_written = |ids: &Tensor| ids.bytes() == own[0].bytes();
    let lists =
        || own[..1].iter().chain(own[1..].iter().filter(|ids| !is_written(ids))).map(Tensor::values::<i64>);
    let total = lists().map(<[_]>::len).sum();
    let (mut memory, mut numbers) = (IdTable::memory(total)?, Tensor::scratch(DType::I32, &[total])?);
    let ((mut table, rows), numbers) = (IdTable::new(&mut memory, total), numbers.values_mut::<i32>());
    let mut unfilled = &mut *numbers;
    for ids in lists() {
        let numbers = unfilled.split_off_mut(..ids.len()).expect("they were counted");
        stretches(ids.len()).flatten().for_each(|at| numbers[at] = table.add(ids[at]) as i32);
    }

    let sieve = table.into_sieve()?;
    // The oldest first, so that the latest write is the one that stands.
    for (steps_since, [ids, marks]) in past.as_chunks().0.iter().enumerate().rev() {
        let (ids, marks, direct) = (ids.values::<i64>(), marks.bytes(), (reach - steps_since) as u32);
        let note =
            |at: usize, number: usize| rows[number] = select_unpredictable(marks[at] != 0, OWNED, direct);
        sieve.search(&ids[..ids.len().min(marks.len())], note);
    }
    for ids in later.iter().map(Tensor::values::<i64>) {
        sieve.search(ids, |_, number| rows[number] |= WANTED);
    }

    let (written, mut others) = numbers.split_at(own[0].len());
    let (mut lent, mut count, mut recency) = (Tensor::scratch(DType::I64, &[written.len()])?, 0, 0);
    let room = lent.values_mut::<i64>();
    for (&number, &id) in written.iter().zip(own[0].values::<i64>()) {
        let row = rows[number as usize];
        let is_lent = row & (WANTED | OWNED) == WANTED;
        room[count] = id;
        count += usize::from(is_lent);
        recency = recency.max((row & RECENCY) * u32::from(is_lent));
    }
    let mut outputs = vec![lent.slice_rows(0..count), marks(written, |number| rows[number] & WANTED != 0)?];
    let mut is_any_served = false;
    for ids in &own[1..] {
        let read =
            if is_written(ids) { written } else { others.split_off(..ids.len()).expect("they were counted") };
        outputs.push(marks(read, |number| {
            let is_served = rows[number] & OWNED != 0;
            (recency, is_any_served) = (recency.max(rows[number] & RECENCY), is_any_served | is_served);
            is_served
        })?);
    }
    Probe::RowAwaitedAtItsShard.hit_if(recency > 0);
    Probe::RowServedByItsOwner.hit_if(is_any_served);
    outputs.insert(0, Tensor::scalar(reach as i64 - i64::from(recency)));
    Ok(outputs)
}

/// Runs [`Action::Unmarked`](stepwise_program::Action::Unmarked).
///
/// Rule: both ends of a link list its far rows in one order, which is that of the ids that were first sent. A route puts a target's
/// ids in an order that depends only on where and how often each was mentioned, so leaving some out moves none of the rest.
pub(crate) fn unmarked(lists: &[Tensor]) -> Result<Vec<Tensor>> {
    let (ids, marks) = lists.split_at(lists.len() / 2);
    if !ids.iter().map(Tensor::len).eq(marks.iter().map(Tensor::len)) {
        return Err(mismatch("the marks do not match the ids that were routed"));
    }
    let mut all = Tensor::scratch(DType::I64, &[ids.iter().map(Tensor::len).sum()])?;
    let (room, mut count, mut lengths) = (all.values_mut::<i64>(), 0, Vec::with_capacity(ids.len()));
    for (ids, marks) in ids.iter().zip(marks) {
        let (ids, marks, before) = (ids.values::<i64>(), marks.bytes(), count);
        for at in stretches(ids.len()).flatten() {
            room[count] = ids[at];
            count += usize::from(marks[at] == 0);
        }
        lengths.push(count - before);
    }
    Ok(cut(&all, lengths).collect())
}

fn marks(numbers: &[i32], mut is_marked: impl FnMut(usize) -> bool) -> Result<Tensor> {
    let mut marks = Tensor::scratch(DType::Bool, &[numbers.len()])?;
    marks
        .bytes_mut()
        .iter_mut()
        .zip(numbers)
        .for_each(|(mark, &number)| *mark = is_marked(number as usize).into());
    Ok(marks)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ids(ids: &[i64]) -> Tensor {
        Tensor::from_slice(&[ids.len()], ids).unwrap()
    }

    /// Classifies a step that reads and writes rows 1 to 4, of which a later step reads 3 and 4.
    fn verdict<const REACH: usize>(past: [&[(i64, bool)]; REACH]) -> (i64, Vec<i64>, Vec<u8>) {
        let mut inputs = vec![ids(&[1, 2, 3, 4]); 2];
        for writes in past {
            inputs.push(ids(&Vec::from_iter(writes.iter().map(|write| write.0))));
            inputs
                .push(marks(&Vec::from_iter(0..writes.len() as i32), |position| writes[position].1).unwrap());
        }
        inputs.push(ids(&[4, 3, 9]));
        let [slack, lent, owned, served] = &classify(1, REACH, &inputs).unwrap()[..] else {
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

    #[test]
    fn the_slack_is_the_number_of_steps_since_the_last_write_without_an_owner() {
        assert_eq!(verdict([&[], &[], &[], &[], &[(1, true)]]), (5, vec![3, 4], vec![1, 0, 0, 0]));
        assert_eq!(verdict([&[], &[], &[], &[(2, false)], &[(1, false)]]), (3, vec![3, 4], vec![0; 4]));
    }
}
