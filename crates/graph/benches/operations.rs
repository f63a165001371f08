//! Times the operations that a small training step is made of: `cargo bench -p stepwise-graph`.
//!
//! "Cold" is after the core's own caches have been emptied, as they are when many tasks share a core.

use std::hint::black_box;
use std::sync::Mutex;
use std::time::Instant;

use stepwise_graph::ops::*;
use stepwise_tensor::kernels::{self, Isa, random::Stream};
use stepwise_tensor::{DType, Memory, Pool, Tensor};

const LINE_BYTES: usize = 64;
const POOLED_BYTES: usize = 512;
const SAMPLES: usize = 201;
const EVICTING_BYTES: usize = 8 << 20;

/// Reuses aligned blocks without clearing them, as a worker's pool does.
struct Recycler;

struct Block(Vec<u8>);

static FREE: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

impl Pool for Recycler {
    fn allocate(&self, bytes: usize) -> Option<Box<dyn Memory>> {
        let padded = (bytes >= POOLED_BYTES).then_some(bytes + LINE_BYTES)?;
        let mut free = FREE.lock().unwrap();
        let found = free.iter().rposition(|block| block.len() == padded);
        Some(Box::new(Block(found.map_or_else(|| vec![0; padded], |found| free.remove(found)))))
    }
}

impl Memory for Block {
    fn bytes(&self) -> &[u8] {
        &self.0[self.0.as_ptr().align_offset(LINE_BYTES)..]
    }

    fn bytes_mut(&mut self) -> Option<&mut [u8]> {
        let start = self.0.as_ptr().align_offset(LINE_BYTES);
        Some(&mut self.0[start..])
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        FREE.lock().unwrap().push(std::mem::take(&mut self.0));
    }
}

fn median(sample: impl FnMut() -> f64) -> f64 {
    let mut samples: Vec<f64> = std::iter::repeat_with(sample).take(SAMPLES).collect();
    samples.sort_by(f64::total_cmp);
    samples[SAMPLES / 2]
}

fn microseconds(calls: u32, work: &mut impl FnMut()) -> f64 {
    let start = Instant::now();
    (0..calls).for_each(|_| work());
    start.elapsed().as_secs_f64() * 1e6 / f64::from(calls)
}

fn report(name: &str, mut work: impl FnMut()) {
    let mut evicting = vec![0u8; EVICTING_BYTES];
    let hot = median(|| microseconds(20, &mut work));
    let cold = median(|| {
        black_box(&mut evicting).iter_mut().step_by(64).for_each(|byte| *byte = byte.wrapping_add(1));
        microseconds(1, &mut work)
    });
    println!("{name:44} {hot:9.3} µs hot {cold:9.3} µs cold");
}

fn floats(shape: &[usize]) -> Tensor {
    let mut tensor = Tensor::scratch(DType::F32, shape).unwrap();
    Stream::new(1).fill_uniform(&mut tensor, 0, 1.0, 1000.0).unwrap();
    tensor
}

/// The inputs stay shared, so nothing is done in place.
fn time(name: &str, op: impl Into<Pure>, inputs: &[Tensor]) {
    let (op, mut held) = (op.into(), inputs.to_vec());
    report(name, || drop(black_box(op.eval(&mut held).unwrap())));
}

#[allow(unsafe_code)]
fn time_product([m, k, n]: [usize; 3], transpose_a: bool, transpose_b: bool) {
    let stored = |rows, columns, transposed| match transposed {
        true => (floats(&[columns, rows]), 1, rows as isize),
        false => (floats(&[rows, columns]), columns as isize, 1),
    };
    let ((a, a_rows, a_columns), (b, b_rows, b_columns)) =
        (stored(m, k, transpose_a), stored(k, n, transpose_b));
    let mark = |transposed| if transposed { "ᵀ" } else { "" };
    let name = format!("{m}×{k}×{n} a{}·b{}", mark(transpose_a), mark(transpose_b));
    for isa in [Isa::Avx2, Isa::Avx512] {
        isa.limit_this_thread();
        time(
            &format!("{name} {:?}", isa.min(Isa::best())),
            Matmul { transpose_a, transpose_b },
            &[a.clone(), b.clone()],
        );
    }
    report(&format!("{name} matrixmultiply"), || {
        let mut output = Tensor::scratch(DType::F32, &[m, n]).unwrap();
        let (a, b, c) = (a.values().as_ptr(), b.values().as_ptr(), output.values_mut().as_mut_ptr());
        // SAFETY: the strides describe the three tensors.
        unsafe {
            matrixmultiply::sgemm(
                m, k, n, 1.0, a, a_rows, a_columns, b, b_rows, b_columns, 0.0, c, n as isize, 1,
            )
        };
        black_box(output);
    });
}

fn main() {
    stepwise_tensor::use_pool(Box::new(Recycler));
    time_product([16, 845, 64], false, false);
    time_product([16, 64, 845], false, true);
    time_product([845, 16, 64], true, false);
    time_product([16, 32, 1], false, false);
    time_product([256, 256, 256], false, false);

    let (rows, layer, ids) = (floats(&[840, 32]), floats(&[16, 64]), floats(&[16, 26]));
    let cast = |x: &Tensor, dtype| kernels::cast(x, dtype).unwrap();
    let (whole, wide) = (cast(&ids, DType::I64), cast(&ids, DType::F64));
    time("scalar add", BinaryOp::Add, &[Tensor::scalar(1i64), Tensor::scalar(2i64)]);
    time("[16, 64] + [64]", BinaryOp::Add, &[layer.clone(), floats(&[64])]);
    time("relu [16, 64]", UnaryOp::Relu, std::slice::from_ref(&layer));
    time("sum [16, 64] over rows", Reduce { op: ReduceOp::Sum, axes: vec![0], keep_dims: false }, &[layer]);
    time("reshape", Reshape { shape: vec![Some(-1), Some(832)] }, &[floats(&[16, 26, 32])]);
    time("concat [16, 832] [16, 13]", Concat { axis: 1 }, &[floats(&[16, 832]), floats(&[16, 13])]);
    time("slice [16, 845]", Slice { axis: 1, start: None, stop: Some(832), step: 1 }, &[floats(&[16, 845])]);
    time("cross-entropy [16]", SigmoidCrossEntropy {}, &[floats(&[16]), floats(&[16])]);
    time("pow float64 [416]", BinaryOp::Pow, &[wide.clone(), Tensor::scalar(-10f64)]);
    time("float64 to int64 [416]", Cast { dtype: DType::I64 }, &[wide]);
    time("hash [416]", UnaryOp::Hash, std::slice::from_ref(&whole));
    time("mod int64 [416]", BinaryOp::Mod, &[whole, Tensor::scalar(1_201_923i64)]);
    time("[840, 32] × [840, 32]", BinaryOp::Mul, &[rows.clone(), rows.clone()]);
    time("[840, 32] ÷ [840, 32]", BinaryOp::Div, &[rows.clone(), rows.clone()]);
    time("sqrt [840, 32]", UnaryOp::Sqrt, std::slice::from_ref(&rows));
    time("rsqrt [840, 32]", UnaryOp::Rsqrt, std::slice::from_ref(&rows));
    time("exp [840, 32]", UnaryOp::Exp, &[rows]);
    time("uniform [10000]", RandomUniform { seed: 1, dtype: DType::F32, shape: vec![Some(10_000)] }, &[]);
    time("normal [10000]", RandomNormal { seed: 1, dtype: DType::F32, shape: vec![Some(10_000)] }, &[]);
}
