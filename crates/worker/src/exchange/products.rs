//! A sum over replicas that makes its own terms.

use stepwise_graph::ops::Matmul;
use stepwise_tensor::{Result, Tensor, kernels};

use super::tree_sum;

/// Like [`tree_sum`], for terms that are each the product of two of `factors`.
pub(crate) fn sum_of_products(matmul: &Matmul, leaves: &[u32], factors: &[Tensor]) -> Result<Tensor> {
    let (pairs, (flip_a, flip_b)) = (factors.as_chunks().0, (matmul.transpose_a, matmul.transpose_b));
    if let Some(sum) = kernels::sum_of_products(pairs, [flip_a, flip_b], &joins(leaves))? {
        return Ok(sum);
    }
    let terms = pairs.iter().map(|[a, b]| kernels::matmul(a, flip_a, b, flip_b));
    tree_sum(leaves, &terms.collect::<Result<Vec<_>>>()?)
}

/// For each leaf, how many subtrees to its left it joins before it can wait for the next leaf.
fn joins(leaves: &[u32]) -> Vec<u32> {
    let mut waiting_heights = Vec::new();
    let join = |(position, &leaf): (usize, &u32)| {
        let height =
            leaves.get(position + 1).map_or(u32::MAX, |next| u32::BITS - (leaf ^ next).leading_zeros());
        let joined = std::iter::from_fn(|| waiting_heights.pop_if(|waiting| *waiting <= height)).count();
        waiting_heights.push(height);
        joined as u32
    };
    leaves.iter().enumerate().map(join).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use stepwise_tensor::DType;
    use stepwise_tensor::idle_cores::{Job, lend};
    use stepwise_tensor::kernels::Isa;
    use stepwise_tensor::kernels::random::Stream;

    use super::*;

    fn factor(seed: u64, dtype: DType, [rows, columns]: [usize; 2], is_transposed: bool) -> Tensor {
        let shape = if is_transposed { [columns, rows] } else { [rows, columns] };
        let mut x = Tensor::scratch(DType::F64, &shape).unwrap();
        Stream::new(seed).fill_uniform(&mut x, 0, -9.0, 9.0).unwrap();
        if let (Some(first), 0) = (x.values_mut::<f64>().first_mut(), seed % 7) {
            *first = f64::INFINITY;
        }
        kernels::cast(&x, dtype).unwrap()
    }

    #[test]
    fn a_large_sum_has_those_bits_too_on_any_number_of_cores() {
        let (leaves, [rows, columns]) = ([8, 9, 10, 11, 12, 14, 15], [577, 519]);
        for (transpose_a, transpose_b) in [(true, false), (false, true)] {
            let pairs = leaves.map(|leaf: u32| {
                let (seed, depth) = (u64::from(leaf), 80 - 5 * leaf as usize);
                [
                    factor(seed, DType::F32, [rows, depth], transpose_a),
                    factor(seed + 100, DType::F32, [depth, columns], transpose_b),
                ]
            });
            let terms =
                pairs.each_ref().map(|[a, b]| kernels::matmul(a, transpose_a, b, transpose_b).unwrap());
            for (isa, cores) in [(Isa::Portable, 2), (Isa::Avx2, 0), (Isa::Avx512, 3)] {
                let core = |_| Box::new(|job: Job| drop(std::thread::spawn(move || job.run(&|| true)))) as _;
                isa.limit_this_thread();
                lend(1 << 20, Box::new(move |_| (0..cores).map(core).collect()));
                let sum =
                    sum_of_products(&Matmul { transpose_a, transpose_b }, &leaves, pairs.as_flattened());
                assert!(sum.unwrap() == tree_sum(&leaves, &terms).unwrap(), "{isa:?}");
            }
        }
    }

    proptest! {
        #[test]
        fn has_the_bits_of_separate_products_summed_along_the_tree(
            depths in prop::collection::btree_map(0..40u32, 0..40usize, 1..12),
            (rows, columns) in (1..30usize, 1..150usize),
            (transpose_a, transpose_b) in any::<(bool, bool)>(),
            dtype in prop::sample::select(vec![DType::F32, DType::F64, DType::I32]),
        ) {
            let pair = |(&leaf, &depth): (&u32, &usize)| [
                factor(leaf.into(), dtype, [rows, depth], transpose_a),
                factor(u64::from(leaf) + 100, dtype, [depth, columns], transpose_b),
            ];
            let (pairs, leaves) = (Vec::from_iter(depths.iter().map(pair)), Vec::from_iter(depths.keys().copied()));
            let terms = pairs.iter().map(|[a, b]| kernels::matmul(a, transpose_a, b, transpose_b).unwrap());
            let expected = tree_sum(&leaves, &terms.collect::<Vec<_>>()).unwrap();
            for isa in Isa::ALL {
                isa.limit_this_thread();
                let sum = sum_of_products(&Matmul { transpose_a, transpose_b }, &leaves, pairs.as_flattened());
                prop_assert_eq!(&sum.unwrap(), &expected);
            }
        }
    }
}
