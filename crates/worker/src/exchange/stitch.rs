//! Copies rows back through a route.

use smallvec::SmallVec;
use stepwise_tensor::cancel::Counter;
use stepwise_tensor::{
    Result, Shape, Tensor, copy_row, for_each_cold_row, prefetch, prefetch_output, with_row_bytes,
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
    let first = alike_rows(targets)?;
    if !targets.iter().map(Tensor::rows).eq(map.counts()) {
        return Err(mismatch("the rows do not match the ids that were routed"));
    }
    shape.extend_from_slice(first.row_shape());
    let mut rows = Tensor::scratch(first.dtype(), &shape)?;
    let zeroes = map.has_no_row().then(|| Tensor::zeros(first.dtype(), first.row_shape())).transpose()?;
    let targets: SmallVec<[&[u8]; 64]> = targets.iter().chain(&zeroes).map(Tensor::bytes).collect();
    let (targets, out) = (&targets[..], rows.bytes_mut());
    with_row_bytes(
        first.row_bytes(),
        #[inline(always)]
        |width| {
            let mut covered = Counter::default();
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
                    let out = &mut out[at * width..][..width];
                    prefetch_output(out);
                    copy_row(out, &targets[target as usize][position as usize * width..][..width]);
                },
            )
        },
    );
    Ok(rows)
}
