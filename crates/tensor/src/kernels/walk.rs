//! Ways to see a shape as a few plain loops.

use smallvec::SmallVec;

use super::check_axis;
use crate::cancel::Counter;
use crate::tensor::to_shape;
use crate::{Result, Shape, ensure};

/// A shape seen from one axis: `outer` blocks, each of `length` runs, each of `inner` elements.
#[derive(Clone, Copy)]
pub(super) struct Around {
    pub outer: usize,
    pub length: usize,
    pub inner: usize,
}

impl Around {
    pub fn new(shape: &[usize], axis: usize) -> Result<Self> {
        check_axis(axis, shape.len())?;
        let (outer, inner) = (shape[..axis].iter().product(), shape[axis + 1..].iter().product());
        Ok(Self { outer, length: shape[axis], inner })
    }

    pub fn block(self) -> usize {
        self.length * self.inner
    }

    /// Where each line along the axis starts. Its elements are `inner` apart.
    pub fn lines(self) -> impl Iterator<Item = usize> {
        let count = if self.length == 0 { 0 } else { self.outer * self.inner };
        let mut covered = Counter::default();
        (0..count).map(move |line| {
            covered.add(self.length);
            line / self.inner * self.block() + line % self.inner
        })
    }
}

/// `shape` with one axis replaced by any number of others.
pub(super) fn splice(shape: &[usize], axis: usize, with: &[usize]) -> Shape {
    shape[..axis].iter().chain(with).chain(&shape[axis + 1..]).copied().collect()
}

/// NumPy's broadcasting.
#[inline]
pub(super) fn broadcast(a: &[usize], b: &[usize]) -> Result<Shape> {
    let (longer, shorter) = if a.len() >= b.len() { (a, b) } else { (b, a) };
    let mut shape = to_shape(longer);
    for (length, &other) in shape.iter_mut().rev().zip(shorter.iter().rev()) {
        if *length == 1 {
            *length = other;
        }
        ensure!(other == 1 || other == *length, "shapes {a:?} and {b:?} do not broadcast");
    }
    Ok(shape)
}

pub(super) fn check_stretches(from: &[usize], to: &[usize]) -> Result<()> {
    let fits = from.iter().rev().zip(to.iter().rev()).all(|(&from, &to)| from == 1 || from == to);
    ensure!(fits && from.len() <= to.len(), "shape {from:?} does not broadcast to {to:?}");
    Ok(())
}

/// The elements between neighbours along each of `rank` axes, or 0 where `shape` can stretch.
pub(super) fn strides(shape: &[usize], rank: usize) -> Shape {
    let (mut strides, mut stride) = (Shape::from_elem(0, rank), 1);
    for (slot, &length) in strides.iter_mut().rev().zip(shape.iter().rev()) {
        *slot = if length == 1 { 0 } else { stride };
        stride *= length;
    }
    strides
}

#[derive(Clone, Copy)]
struct Axis<const N: usize> {
    length: usize,
    strides: [usize; N],
}

/// Visits a dense output in runs that are as long as the layouts of `N` strided inputs allow.
pub(super) struct Walk<const N: usize> {
    /// Innermost first, and never none.
    axes: SmallVec<[Axis<N>; 4]>,
}

impl<const N: usize> Walk<N> {
    pub fn new(shape: &[usize], strides: [Shape; N]) -> Self {
        let mut axes = SmallVec::<[Axis<N>; 4]>::new();
        for (axis, &length) in shape.iter().enumerate().rev().filter(|(_, length)| **length != 1) {
            let strides = std::array::from_fn(|input| strides[input][axis]);
            match axes.last_mut() {
                Some(inner) if inner.strides.map(|stride| stride * inner.length) == strides => {
                    inner.length *= length
                }
                _ => axes.push(Axis { length, strides }),
            }
        }
        if axes.is_empty() {
            axes.push(Axis { length: 1, strides: [0; N] });
        }
        Self { axes }
    }

    /// For inputs that broadcast to `shape`. Each of their [`Self::steps`] is 0 or 1.
    pub fn broadcasting(shape: &[usize], inputs: [&[usize]; N]) -> Self {
        Self::new(shape, inputs.map(|input| strides(input, shape.len())))
    }

    /// Each input's stride within a run.
    pub fn steps(&self) -> [usize; N] {
        self.axes[0].strides
    }

    /// Calls `visit` with each run of the output, and where it starts in each input. One position of the
    /// shape is `width` elements of the output.
    #[inline(always)]
    pub fn for_each<T>(&self, output: &mut [T], width: usize, mut visit: impl FnMut(&mut [T], [usize; N])) {
        if output.is_empty() {
            return;
        }
        let outer = &self.axes[1..];
        let (mut positions, mut starts) = (Shape::from_elem(0, outer.len()), [0; N]);
        let mut covered = Counter::default();
        for run in output.chunks_exact_mut(self.axes[0].length * width) {
            covered.add(run.len());
            visit(run, starts);
            for (position, axis) in positions.iter_mut().zip(outer) {
                *position += 1;
                if *position < axis.length {
                    starts = std::array::from_fn(|input| starts[input] + axis.strides[input]);
                    break;
                }
                *position = 0;
                starts = std::array::from_fn(|input| starts[input] - axis.strides[input] * (axis.length - 1));
            }
        }
    }
}
