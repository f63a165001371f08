//! Copies rows back through a route.

use std::ops::Range;

use smallvec::SmallVec;
use stepwise_tensor::cancel::Counter;
use stepwise_tensor::{
    Form, Result, Shape, Tensor, copy_row, for_each_cold_row, prefetch, prefetch_output, with_row_bytes,
};

use super::map::Map;
use super::{alike_rows, cut, mismatch};

/// From each target's rows to each source's.
pub(crate) fn stitch(map: &Tensor, targets: &[Tensor]) -> Result<Vec<Tensor>> {
    let map = Map::from_tensor(map);
    let all = pick_rows(&map, map.picks, Shape::from_slice(&[map.picks.len()]), targets)?;
    let lengths = map.sources.windows(2).map(|own| (own[1] - own[0]) as usize);
    let shaped = |(rows, mut shape): (Tensor, Shape)| {
        shape.extend_from_slice(all.row_shape());
        if rows.shape() == &shape[..] { Ok(rows) } else { rows.reshaped(&shape) }
    };
    cut(&all, lengths).zip(map.shapes()).map(shaped).collect()
}

/// From each target's rows to one source's.
pub(crate) fn stitch_one(source: u32, map: &Tensor, targets: &[Tensor]) -> Result<Tensor> {
    let map = Map::from_tensor(map);
    let shape = map.shapes().nth(source as usize).ok_or_else(|| mismatch("the route has no such source"))?;
    pick_rows(&map, map.picks_of(source as usize), shape, targets)
}

/// The rows for some `picks`, whose ids have this `shape`.
fn pick_rows(map: &Map, picks: &[[u32; 2]], mut shape: Shape, targets: &[Tensor]) -> Result<Tensor> {
    prefetch(bytemuck::cast_slice(picks));
    let first = routed_rows(map, targets)?;
    shape.extend_from_slice(first.row_shape());
    let mut rows = Tensor::scratch(first.dtype(), &shape)?;
    copy_rows(map, picks, targets, rows.bytes_mut(), (usize::MAX, 0))?;
    Ok(rows)
}

/// Writes what [`stitch_one`] gives as some `columns` of `out`, which has so many `lines`. `None` unless it would have this `form`,
/// and whole rows in each line.
pub(crate) fn stitch_into(
    (source, form): (u32, &Form),
    map: &Tensor,
    targets: &[Tensor],
    (out, lines, columns): (&mut [u8], usize, Range<usize>),
) -> Option<()> {
    let map = Map::from_tensor(map);
    let (ids, picks) = (map.shapes().nth(source as usize)?, map.picks_of(source as usize));
    prefetch(bytemuck::cast_slice(picks));
    let first = routed_rows(&map, targets).ok()?;
    let has_form = first.dtype() == form.dtype && ids.iter().chain(first.row_shape()).eq(&form.shape);
    (has_form && picks.len().is_multiple_of(lines)).then_some(())?;
    let gap_bytes = out.len() / lines - columns.len();
    copy_rows(&map, picks, targets, &mut out[columns.start..], (picks.len() / lines, gap_bytes)).ok()
}

/// The first of the `targets`, if they are the rows of the map's ids.
fn routed_rows<'a>(map: &Map, targets: &'a [Tensor]) -> Result<&'a Tensor> {
    let first = alike_rows(targets)?;
    if !targets.iter().map(Tensor::rows).eq(map.counts()) {
        return Err(mismatch("the rows do not match the ids that were routed"));
    }
    Ok(first)
}

/// Leaves a gap after each run of so many rows.
fn copy_rows(
    map: &Map,
    picks: &[[u32; 2]],
    targets: &[Tensor],
    out: &mut [u8],
    (run_rows, gap_bytes): (usize, usize),
) -> Result<()> {
    let first = &targets[0];
    let zeroes = map.has_no_row().then(|| Tensor::zeros(first.dtype(), first.row_shape())).transpose()?;
    let targets: SmallVec<[&[u8]; 64]> = targets.iter().chain(&zeroes).map(Tensor::bytes).collect();
    let targets = &targets[..];
    with_row_bytes(
        first.row_bytes(),
        #[inline(always)]
        |width| {
            let (mut covered, mut run_end, mut skipped) = (Counter::default(), run_rows, 0);
            // The rows were written by other cores, so each is a miss.
            for_each_cold_row(
                picks,
                width,
                move |[target, position]| {
                    targets[target as usize].as_ptr().wrapping_add(position as usize * width)
                },
                #[inline(always)]
                move |at, [target, position]| {
                    covered.add(width);
                    if at == run_end {
                        (run_end, skipped) = (run_end + run_rows, skipped + gap_bytes);
                    }
                    let out = &mut out[skipped + at * width..][..width];
                    prefetch_output(out);
                    copy_row(out, &targets[target as usize][position as usize * width..][..width]);
                },
            )
        },
    );
    Ok(())
}
