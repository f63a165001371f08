//! Kernels that borrow idle cores.

use std::cell::Cell;
use std::rc::Rc;

use stepwise_tensor::cancel::CancelToken;
use stepwise_tensor::kernels::random::Stream;
use stepwise_tensor::kernels::{self, Attention, GeluForm, Isa};
use stepwise_tensor::{DType, Tensor, idle_cores};

fn random(dtype: DType, shape: &[usize]) -> Tensor {
    let mut tensor = Tensor::scratch(dtype, shape).unwrap();
    Stream::new(shape.iter().sum::<usize>() as u64).fill_uniform(&mut tensor, 0, -2.0, 2.0).unwrap();
    tensor
}

fn assert_same_on_more_cores(kernel: impl Fn() -> Vec<Tensor>) {
    idle_cores::lend(|| 0);
    let alone = kernel();
    for (isa, cores) in [(Isa::Portable, 2), (Isa::Avx2, 1), (Isa::Avx2, 3), (Isa::Avx512, 9)] {
        let was_asked = Rc::new(Cell::new(false));
        let asked = was_asked.clone();
        isa.limit_this_thread();
        idle_cores::lend(move || {
            asked.set(true);
            cores
        });
        assert!(kernel() == alone && was_asked.get(), "{isa:?} with {cores} more");
    }
}

#[test]
fn products_keep_their_bits() {
    for (dtype, [m, k, n]) in
        [(DType::F32, [97, 2100, 301]), (DType::F64, [3001, 65, 47]), (DType::F32, [33, 99, 2999])]
    {
        for [flips_a, flips_b] in [[false, false], [false, true], [true, false]] {
            let a = random(dtype, &if flips_a { [k, m] } else { [m, k] });
            let b = random(dtype, &if flips_b { [n, k] } else { [k, n] });
            assert_same_on_more_cores(|| vec![kernels::matmul(&a, flips_a, &b, flips_b).unwrap()]);
        }
    }
    let [a, b] = [101, 259].map(|columns| random(DType::F32, &[23, 50, columns]));
    assert_same_on_more_cores(|| vec![kernels::sum_over_stack(&a, &b).unwrap()]);
}

#[test]
fn attention_keeps_its_bits() {
    let [value, key, query, grad] = [[70, 9], [70, 20], [61, 20], [61, 9]]
        .map(|[rows, columns]| random(DType::F32, &[11, rows, 3, columns]));
    let (factor, mask) = (Tensor::scalar(0.3f32), random(DType::F32, &[11, 1, 1, 70]));
    let attention = Attention::new([&value, &key, &query], &factor, Some(&mask), true).unwrap();
    assert_same_on_more_cores(|| vec![attention.forward().unwrap()]);
    assert_same_on_more_cores(|| attention.backward(&grad).unwrap().into());
}

#[test]
fn gelu_keeps_its_bits_whether_or_not_it_works_in_place() {
    let (fresh, form) = (|| random(DType::F32, &[300_007]), GeluForm::Divided);
    let (x, grad) = (fresh(), kernels::gelu(form, &mut fresh()).unwrap());
    assert_same_on_more_cores(|| {
        [fresh(), x.clone()].map(|mut x| kernels::gelu(form, &mut x).unwrap()).into()
    });
    let gradient = |mut x| kernels::gelu_gradient(form, &mut x, &mut grad.clone()).unwrap();
    assert_same_on_more_cores(|| [fresh(), x.clone()].map(gradient).into());
}

#[test]
fn a_cancelled_product_leaves_the_threads_for_the_next() {
    let (x, token) = (random(DType::F32, &[300, 300]), CancelToken::default());
    let (product, own) = (|| vec![kernels::matmul(&x, false, &x, false).unwrap()], token.clone());
    idle_cores::lend(move || {
        own.cancel();
        3
    });
    let has_ended = Cell::new(false);
    token.run(|| has_ended.set(!product().is_empty()));
    assert!(!has_ended.get());
    assert_same_on_more_cores(product);
}
