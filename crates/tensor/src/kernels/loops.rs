//! The innermost loops of elementwise kernels. They take bytes, so that all that leads up to them is compiled once
//! and not for each type and function: a process that has just woken pays for every line of code that it runs.

use bytemuck::{cast, cast_slice, cast_slice_mut};

use super::Number;
use super::walk::Walk;
use crate::cancel::{Counter, in_stretches};
use crate::isa::vectorized;

/// Fills an output from an input, or from itself if there is none.
pub(super) type EachLoop = fn(&mut [u8], Option<&[u8]>);
/// Fills a run of an output from two operands.
pub(super) type PairLoop = fn(&mut [u8], Run<'_>, Run<'_>);

/// The [`EachLoop`] of a function.
macro_rules! each_loop {
    (|$x:ident: $T:ty| $value:expr) => {
        (|output, x| {
            $crate::kernels::loops::each(
                output,
                x,
                #[inline(always)]
                |$x: $T| $value,
            )
        }) as $crate::kernels::loops::EachLoop
    };
}

/// The [`PairLoop`] of a function.
macro_rules! pair_loop {
    (|$a:ident, $b:ident: $T:ty| $value:expr) => {
        (|output, a, b| {
            $crate::kernels::loops::pairs(
                output,
                a,
                b,
                #[inline(always)]
                |$a: $T, $b: $T| $value,
            )
        }) as $crate::kernels::loops::PairLoop
    };
}

/// One operand's share of a run of the output.
#[derive(Clone, Copy)]
pub(super) enum Run<'a> {
    /// What the output holds now.
    Output,
    Each(&'a [u8]),
    /// One element, for the whole run.
    Same(&'a [u8]),
}

#[inline(always)]
pub(super) fn each<T: Number, U: Number>(output: &mut [u8], x: Option<&[u8]>, f: impl Fn(T) -> U) {
    let output = cast_slice_mut(output);
    vectorized(
        #[inline(always)]
        || match x {
            Some(x) => write(output, cast_slice(x), f),
            None => update(output, f),
        },
    );
}

#[inline(always)]
pub(super) fn pairs<T: Number, U: Number>(output: &mut [u8], a: Run, b: Run, f: impl Fn(T, T) -> U) {
    let (output, only) = (cast_slice_mut::<_, U>(output), |same: &[u8]| cast_slice::<_, T>(same)[0]);
    vectorized(
        #[inline(always)]
        || match (a, b) {
            (Run::Each(a), Run::Each(b)) => {
                for ((out, &a), &b) in output.iter_mut().zip(cast_slice(a)).zip(cast_slice(b)) {
                    *out = f(a, b).canonical()
                }
            }
            (Run::Each(a), Run::Same(b)) => {
                let b = only(b);
                write(
                    output,
                    cast_slice(a),
                    #[inline(always)]
                    |a| f(a, b),
                )
            }
            (Run::Same(a), Run::Each(b)) => {
                let a = only(a);
                write(
                    output,
                    cast_slice(b),
                    #[inline(always)]
                    |b| f(a, b),
                )
            }
            (Run::Output, Run::Each(b)) => {
                for (out, &b) in output.iter_mut().zip(cast_slice(b)) {
                    *out = f(cast(*out), b).canonical()
                }
            }
            (Run::Each(a), Run::Output) => {
                for (out, &a) in output.iter_mut().zip(cast_slice(a)) {
                    *out = f(a, cast(*out)).canonical()
                }
            }
            (Run::Output, Run::Same(b)) => {
                let b = only(b);
                update(
                    output,
                    #[inline(always)]
                    |a| f(a, b),
                )
            }
            (Run::Same(a), Run::Output) => {
                let a = only(a);
                update(
                    output,
                    #[inline(always)]
                    |b| f(a, b),
                )
            }
            _ => unreachable!("some operand spans each axis of a broadcast"),
        },
    );
}

#[inline(always)]
fn write<T: Number, U: Number>(output: &mut [U], x: &[T], f: impl Fn(T) -> U) {
    for (out, &x) in output.iter_mut().zip(x) {
        *out = f(x).canonical()
    }
}

/// The two types must be the same.
#[inline(always)]
fn update<T: Number, U: Number>(output: &mut [U], f: impl Fn(T) -> U) {
    for out in output {
        *out = f(cast(*out)).canonical()
    }
}

/// How the broadcast of two shapes is cut into runs.
pub(super) struct Pairing {
    /// The bytes in an element of the operands, and of the output.
    sizes: [usize; 2],
    /// For each operand, whether it has one element for a whole run.
    stays: [bool; 2],
    /// `None` if there is just one run.
    walk: Option<Walk<2>>,
    /// If one operand is a short row that repeats all along the other: which it is, and its bytes.
    short_row: Option<(usize, usize)>,
}

/// A broadcast row of up to this size is repeated into a tile, so that the loop runs over many rows at a time.
const SHORT_ROW_BYTES: usize = 128;
/// The size of the tile that a short broadcast row is repeated into.
const TILE_BYTES: usize = 2048;

impl Pairing {
    #[inline]
    pub fn new(shape: &[usize], operands: [&[usize]; 2], sizes: [usize; 2]) -> Self {
        let length: usize = shape.iter().product();
        let lengths = operands.map(|operand| operand.iter().product::<usize>());
        if length > 0 && lengths.iter().all(|&own| own == 1 || own == length) {
            return Self { sizes, stays: lengths.map(|own| own < length), walk: None, short_row: None };
        }
        let walk = Walk::broadcasting(shape, operands);
        let is_short_row = |&side: &usize| {
            let row = &operands[side][operands[side].iter().take_while(|&&length| length == 1).count()..];
            shape.ends_with(row)
                && lengths[1 - side] == length
                && lengths[side] * sizes[0] <= SHORT_ROW_BYTES
                && length * sizes[0] > 2 * TILE_BYTES
        };
        let short_row = (0..2).find(is_short_row).map(|side| (side, lengths[side] * sizes[0]));
        Self { sizes, stays: walk.steps().map(|step| step == 0), walk: Some(walk), short_row }
    }

    /// An operand that is `None` is the output itself.
    pub fn drive<'a>(&self, kernel: PairLoop, output: &mut [u8], [a, b]: [Option<&'a [u8]>; 2]) {
        let [size, output_size] = self.sizes;
        if let Some((side, row_bytes)) = self.short_row {
            return self.drive_tiled(kernel, output, [a, b], side, row_bytes);
        }
        // A loop stops at the end of its output, so an operand need not be cut there.
        let run = |operand: Option<&'a [u8]>, start: usize, stays: bool| match operand {
            None => Run::Output,
            Some(bytes) if stays => Run::Same(&bytes[start * size..]),
            Some(bytes) => Run::Each(&bytes[start * size..]),
        };
        let visit = |output: &mut [u8], starts: [usize; 2]| {
            in_stretches(output, |done, stretch| {
                let start = |side: usize| {
                    starts[side] + if self.stays[side] { 0 } else { done >> output_size.trailing_zeros() }
                };
                kernel(stretch, run(a, start(0), self.stays[0]), run(b, start(1), self.stays[1]))
            })
        };
        match &self.walk {
            None => visit(output, [0, 0]),
            Some(walk) => walk.for_each(output, output_size, visit),
        }
    }

    #[inline(never)]
    fn drive_tiled(
        &self,
        kernel: PairLoop,
        output: &mut [u8],
        operands: [Option<&[u8]>; 2],
        side: usize,
        row_bytes: usize,
    ) {
        let (mut words, [size, output_size]) = ([0u64; TILE_BYTES / 8], self.sizes);
        let tile = &mut cast_slice_mut::<_, u8>(&mut words)[..TILE_BYTES / row_bytes * row_bytes];
        let row = &operands[side].expect("the output is larger than the row")[..row_bytes];
        tile.chunks_exact_mut(row_bytes).for_each(|copy| copy.copy_from_slice(row));
        let mut covered = Counter::default();
        for (index, output) in output.chunks_mut(tile.len() / size * output_size).enumerate() {
            covered.add(output.len());
            let other =
                operands[1 - side].map_or(Run::Output, |bytes| Run::Each(&bytes[index * tile.len()..]));
            if side == 0 {
                kernel(output, Run::Each(tile), other)
            } else {
                kernel(output, other, Run::Each(tile))
            }
        }
    }
}
