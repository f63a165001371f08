//! Parts and merges give the bits of the whole operation, however a tensor is divided.

use proptest::prelude::*;
use stepwise_tensor::DType;

use super::*;
use crate::ops::{Argmax, Argmin, Gather, Matmul, Reduce, ReduceOp, Slice, TakeAlongAxis, TopK};
use crate::{Dim, TensorType};

/// With `ties`, there are few distinct values, among them both zeroes and NaN.
fn random(seed: u64, shape: &[usize], ties: bool) -> Tensor {
    let mut x = Tensor::scratch(DType::F32, shape).unwrap();
    Stream::new(seed).fill_uniform(&mut x, 0, -2.0, 2.0).unwrap();
    if ties {
        x.values_mut::<f32>().iter_mut().for_each(|x| *x = if *x > 1.999 { f32::NAN } else { x.trunc() });
    }
    x
}

fn type_of(x: &Tensor) -> TensorType {
    TensorType { dtype: x.dtype(), dims: x.shape().iter().map(|&length| Dim::Known(length)).collect() }
}

fn assert_merges(op: Pure, inputs: &[Tensor], axis: usize, shards: u32) {
    let types: Vec<_> = inputs.iter().map(type_of).collect();
    let axes = op.axes_for_merge(&Vec::from_iter(&types), 0, axis).expect("it can be merged");
    let rows = inputs[0].shape()[axis];
    let along = ShardedAxis { axis, sharding: Sharding::even(rows, shards.min(rows as u32)), length: rows };
    let (expected, sharded) = (op.eval(&mut inputs.to_vec()).unwrap(), ShardedOp { op, along });
    let mut parts = Vec::new();
    for shard in 0..sharded.along.sharding.shards {
        let piece = |(x, axis): (&Tensor, &Option<usize>)| {
            axis.map_or(x.clone(), |axis| cut(x, axis, sharded.along.range(shard)).unwrap())
        };
        let part = sharded.part(shard, &mut Vec::from_iter(inputs.iter().zip(&axes).map(piece))).unwrap();
        assert_eq!(part.len(), sharded.part_outputs());
        parts.extend(part);
    }
    parts.extend(sharded.merge_reads_ids().then(|| inputs[1].clone()));
    let merged = sharded.merge(&parts).unwrap();
    assert_eq!((merged.shape(), merged.bytes()), (expected[0].shape(), expected[0].bytes()), "{sharded:?}");
}

/// A shape with one long axis, that axis, and a number of shards.
fn divided_shape() -> impl Strategy<Value = (Vec<usize>, usize, u32)> {
    (prop::collection::vec(1..4usize, 1..5), 0..4usize, 1..3000usize, 1..12u32).prop_map(
        |(mut shape, axis, rows, shards)| {
            let axis = axis % shape.len();
            shape[axis] = rows;
            (shape, axis, shards)
        },
    )
}

proptest! {
    #[test]
    fn reductions((shape, axis, shards) in divided_shape(), others: u8, keep_dims: bool, seed: u64) {
        let axes = Vec::from_iter((0..shape.len()).filter(|&other| other == axis || others >> other & 1 == 1));
        for &op in ReduceOp::ALL {
            let x = random(seed, &shape, matches!(op, ReduceOp::Min | ReduceOp::Max));
            let x = if op.check(DType::F32).is_ok() { x } else { kernels::cast(&x, DType::Bool).unwrap() };
            assert_merges(Reduce { op, axes: axes.clone(), keep_dims }.into(), &[x], axis, shards);
        }
    }

    #[test]
    fn products(depth in 1..9000usize, shards in 1..12u32, transposes: [bool; 2], ranks in [1..4usize, 1..4]) {
        let matmul = Matmul { transpose_a: transposes[0], transpose_b: transposes[1] };
        let axes = axes::summed_axes(&matmul, ranks);
        let factors = [0, 1].map(|side| {
            let shape = Vec::from_iter((0..ranks[side]).map(|axis| if axis == axes[side] { depth } else { 3 }));
            random(side as u64, &shape, false)
        });
        assert_merges(matmul.into(), &factors, axes[0], shards);
    }

    #[test]
    fn picks((shape, axis, shards) in divided_shape(), k in 0..400usize, largest: bool, seed: u64) {
        let (x, rows) = (random(seed, &shape, true), shape[axis]);
        let slice = Slice { axis, start: Some(k as i64 - 200), stop: Some(-3), step: 1 + (seed % 5) as i64 };
        let top = TopK { axis, k: k.min(rows), largest };
        for op in [Argmax { axis }.into(), Argmin { axis }.into(), top.into(), slice.into()] {
            assert_merges(op, std::slice::from_ref(&x), axis, shards);
        }
        let mut ids = shape.clone();
        ids[axis] = k % 7;
        let mut ids = Tensor::scratch(DType::I32, &ids).unwrap();
        Stream::new(seed).fill_integers(&mut ids, 0, -(rows as i64), rows as i64).unwrap();
        for op in [Gather { axis }.into(), TakeAlongAxis { axis }.into()] {
            assert_merges(op, &[random(seed, &shape, false), ids.clone()], axis, shards);
        }
    }
}
