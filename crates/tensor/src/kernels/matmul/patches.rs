//! A sum of large products. Each term is packed and multiplied for one patch of the output at a time, so the sums that wait stay in the cache.

use std::sync::{Mutex, PoisonError};

use super::Tiled;
use super::packed::Chains;
use super::sums::Term;
use crate::idle_cores::Borrowed;
use crate::kernels::accumulate;
use crate::{Result, Tensor};

/// A sum of products with a smaller output than this is not packed.
pub(super) const LEAST_ELEMENTS: usize = 256 << 10;
/// Nor is one whose terms have a shorter summed axis than this.
pub(super) const LEAST_DEPTH: usize = 32;
/// The most rows and columns of one patch of a packed sum.
const PATCH: [usize; 2] = [288, 256];

/// Writes the sum, densely. The terms must be one leaf deep, and their joins must make one sum.
pub(super) fn sum<T: Tiled>(output: &mut [T], terms: &[Term<'_, T>]) -> Result<()> {
    let [rows, columns] = [terms[0].a.shape()[0], terms[0].b.shape()[1]];
    let spans =
        |length: usize, most: usize| (0..length).step_by(most).map(move |at| at..length.min(at + most));
    let patches =
        spans(rows, PATCH[0]).flat_map(|band| spans(columns, PATCH[1]).map(move |it| (band.clone(), it)));
    let depth: usize = terms.iter().map(|term| term.b.shape()[0]).sum();
    let (cores, output) = (Borrowed::for_effort(output.len().saturating_mul(depth)), Mutex::new(output));
    cores.share(patches, |patches| {
        for (band, span) in patches {
            let mut waiting = Vec::<Tensor>::new();
            for &Term { a, b, joins } in terms {
                let latest = waiting.pop_if(|_| joins > 0);
                let mut sum =
                    latest.map_or_else(|| Tensor::scratch(T::DTYPE, &[band.len(), span.len()]), Ok)?;
                let factors = [a.some_rows(band.clone()), b.some_columns(span.clone())];
                let chains = Chains { length: b.shape()[0], adds_first: joins > 0 };
                T::tiles().multiply_on(Borrowed::none(), sum.values_mut(), factors, chains)?;
                for earlier in std::iter::from_fn(|| waiting.pop()).take(joins.saturating_sub(1) as usize) {
                    accumulate::<T>(sum.values_mut(), earlier.values());
                }
                waiting.push(sum);
            }
            let output = &mut output.lock().unwrap_or_else(PoisonError::into_inner)[band.start * columns..];
            for (row, sums) in
                output.chunks_exact_mut(columns).zip(waiting[0].values().chunks_exact(span.len()))
            {
                row[span.clone()].copy_from_slice(sums);
            }
        }
        Ok(())
    })
}
