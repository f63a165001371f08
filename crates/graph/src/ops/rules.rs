//! Reasoning about lengths that may not be known yet.

use stepwise_tensor::{Result, TensorError, ensure, kernels};

use crate::{Dim, TensorType};

/// A shape as users write it, with `?` for what varies.
pub(super) fn show(dims: &[Dim]) -> String {
    let lengths = dims.iter().map(|&dim| dim.known().map_or("?".into(), |length| length.to_string()));
    format!("[{}]", lengths.collect::<Vec<_>>().join(", "))
}

/// Whether two lengths are certain to be equal.
pub(super) fn same(a: Dim, b: Dim) -> bool {
    a == b && a != Dim::Unknown
}

pub(super) fn all_same(a: &[Dim], b: &[Dim]) -> bool {
    a.len() == b.len() && a.iter().zip(b).all(|(&a, &b)| same(a, b))
}

/// The better known of two lengths that the kernel requires to be equal, unless they cannot be.
pub(super) fn unify(a: Dim, b: Dim) -> Option<Dim> {
    match (a, b) {
        (Dim::Known(m), Dim::Known(n)) => (m == n).then_some(a),
        (Dim::Of(first, _), Dim::Of(second, _)) if second < first => Some(b),
        (Dim::Unknown, _) | (_, Dim::Known(_)) => Some(b),
        _ => Some(a),
    }
}

pub(super) fn unify_all(a: &[Dim], b: &[Dim]) -> Result<Vec<Dim>> {
    let dims = a.iter().zip(b).map(|(&a, &b)| unify(a, b)).collect::<Option<_>>();
    dims.filter(|_| a.len() == b.len())
        .ok_or_else(|| TensorError::Mismatch(format!("shapes {} and {} differ", show(a), show(b))))
}

/// NumPy's broadcasting.
pub(super) fn broadcast(a: &[Dim], b: &[Dim]) -> Result<Vec<Dim>> {
    let rank = a.len().max(b.len());
    let at =
        |dims: &[Dim], axis: usize| (axis + dims.len()).checked_sub(rank).map_or(Dim::Known(1), |i| dims[i]);
    let merge = |axis| match (at(a, axis), at(b, axis)) {
        (Dim::Known(1), other) | (other, Dim::Known(1)) => Some(other),
        (a @ Dim::Known(_), b) | (a, b @ Dim::Known(_)) => unify(a, b),
        // Either may turn out to be 1, so the result is not certain to equal either.
        (a, b) => Some(if same(a, b) { a } else { Dim::Unknown }),
    };
    let dims = (0..rank).map(merge).collect::<Option<_>>();
    dims.ok_or_else(|| TensorError::Mismatch(format!("shapes {} and {} do not broadcast", show(a), show(b))))
}

/// Refuses shapes where `from` can never stretch to `to`.
pub(super) fn check_stretches(from: &[Dim], to: &[Dim]) -> Result<()> {
    let fits = |(&from, &to)| from == Dim::Known(1) || unify(from, to).is_some();
    let stretches = from.len() <= to.len() && from.iter().rev().zip(to.iter().rev()).all(fits);
    ensure!(stretches, "shape {} does not broadcast to {}", show(from), show(to));
    Ok(())
}

/// A number of elements: a known factor times some lengths that vary.
pub(super) struct Product {
    factor: usize,
    varying: Vec<Dim>,
}

impl Product {
    pub fn of(dims: &[Dim]) -> Result<Self> {
        let factor = dims.iter().filter_map(|&dim| dim.known()).try_fold(1, usize::checked_mul);
        let factor = factor.ok_or(TensorError::TooLarge(usize::MAX))?;
        let varying = dims.iter().copied().filter(|&dim| factor != 0 && dim.known().is_none()).collect();
        Ok(Self { factor, varying })
    }

    /// The quotient, unless the division can never be exact.
    pub fn over(mut self, mut divisor: Self) -> Option<Dim> {
        divisor.varying.retain(|&dim| {
            let shared = self.varying.iter().position(|&mine| same(mine, dim));
            shared.map(|position| self.varying.remove(position)).is_none()
        });
        let exact = self.factor.checked_rem(divisor.factor)? == 0;
        match (&self.varying[..], &divisor.varying[..]) {
            ([], []) => exact.then(|| Dim::Known(self.factor / divisor.factor)),
            (&[only], []) if self.factor == divisor.factor => Some(only),
            _ => Some(Dim::Unknown),
        }
    }

    pub fn known(&self) -> Option<usize> {
        self.varying.is_empty().then_some(self.factor)
    }
}

/// The length of an axis that must exist.
pub(super) fn dim_at(ty: &TensorType, axis: usize) -> Result<Dim> {
    kernels::check_axis(axis, ty.dims.len())?;
    Ok(ty.dims[axis])
}

/// `dims` with one axis replaced by any number of others.
pub(super) fn splice(dims: &[Dim], axis: usize, with: &[Dim]) -> Result<Vec<Dim>> {
    kernels::check_axis(axis, dims.len())?;
    Ok([&dims[..axis], with, &dims[axis + 1..]].concat())
}

/// A length plus a known amount.
pub(super) fn lengthen(dim: Dim, by: usize) -> Result<Dim> {
    match dim {
        Dim::Known(length) => length.checked_add(by).map(Dim::Known).ok_or(TensorError::TooLarge(usize::MAX)),
        _ => Ok(if by == 0 { dim } else { Dim::Unknown }),
    }
}
