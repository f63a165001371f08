//! Kernels that borrow idle cores.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use stepwise_tensor::cancel::CancelToken;
use stepwise_tensor::idle_cores::{self, Job};
use stepwise_tensor::kernels::random::Stream;
use stepwise_tensor::kernels::{self, Attention, BinaryOp, Isa, NormRules, UnaryOp};
use stepwise_tensor::{DType, Tensor};

fn random(dtype: DType, shape: &[usize]) -> Tensor {
    let mut tensor = Tensor::scratch(dtype, shape).unwrap();
    Stream::new(shape.iter().sum::<usize>() as u64).fill_uniform(&mut tensor, 0, -2.0, 2.0).unwrap();
    tensor
}

/// Lends so many cores, each of which does this with its job. The result counts the jobs.
fn lend(cores: usize, start: impl Fn(Job) + Clone + 'static) -> Rc<Cell<usize>> {
    let jobs = Rc::new(Cell::new(0));
    let counted = jobs.clone();
    let core = move |job| {
        counted.set(counted.get() + 1);
        start(job)
    };
    idle_cores::lend(
        2 << 20,
        Box::new(move |wanted| (0..cores.min(wanted)).map(|_| Box::new(core.clone()) as _).collect()),
    );
    jobs
}

fn on_a_thread(job: Job) {
    std::thread::spawn(move || job.run(&|| true));
}

/// Another thread takes two pieces and gives its core back, before the kernel's own thread takes any.
fn for_two_pieces(job: Job) {
    let help = move || {
        let asked = Cell::new(0);
        job.run(&|| asked.replace(asked.get() + 1) < 2);
        assert!(asked.get() > 0);
    };
    std::thread::spawn(help).join().unwrap();
}

fn assert_same_on_more_cores(kernel: impl Fn() -> Vec<Tensor>) {
    lend(0, drop);
    let alone = kernel();
    for (isa, cores) in [(Isa::Portable, 2), (Isa::Avx2, 1), (Isa::Avx2, 3), (Isa::Avx512, 9)] {
        isa.limit_this_thread();
        for start in [on_a_thread, for_two_pieces, drop] {
            let jobs = lend(cores, start);
            assert!(kernel() == alone && jobs.get() > 0, "{isa:?} with {cores} more");
        }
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
fn elementwise_kernels_keep_their_bits() {
    let x = random(DType::F32, &[1, 701, 9, 131]);
    let copy = || kernels::unary(UnaryOp::Neg, &mut x.clone()).unwrap();
    assert_same_on_more_cores(|| vec![kernels::cast(&x, DType::I64).unwrap()]);
    assert_same_on_more_cores(|| vec![kernels::unary(UnaryOp::Exp, &mut copy()).unwrap()]);
    for shape in [&[][..], &[131], &[9, 1], &[701, 1, 131], &[1, 701, 9, 131], &[2, 1, 1, 1]] {
        let y = random(DType::F32, shape);
        assert_same_on_more_cores(|| {
            let pairs = || [[x.clone(), y.clone()], [copy(), y.clone()], [y.clone(), copy()]];
            let all = |op| pairs().map(|[mut a, mut b]| kernels::binary(op, &mut a, &mut b).unwrap());
            [all(BinaryOp::Sub), all(BinaryOp::Lt)].concat()
        });
    }
}

#[test]
fn a_concatenation_keeps_its_bits() {
    let parts = [700, 0, 3, 64, 500, 16].map(|columns| random(DType::F32, &[509, columns]));
    assert_same_on_more_cores(|| vec![kernels::concat(&parts, 1).unwrap()]);
}

#[test]
fn layer_norm_keeps_its_bits() {
    let rules = NormRules { overflows_to_nan: false, squares_by_product: false };
    for [rows, width] in [[9001, 70], [403, 1500]] {
        let [x, mean, scale] = [&[rows, width][..], &[rows, 1], &[width]].map(|it| random(DType::F32, it));
        let (grad, epsilon) = (kernels::unary(UnaryOp::Exp, &mut x.clone()).unwrap(), Tensor::scalar(0.1f32));
        let inputs = [&x, &mean, &scale, &scale, &epsilon];
        assert_same_on_more_cores(|| vec![kernels::layer_norm(inputs, rules).unwrap()]);
        assert_same_on_more_cores(|| kernels::layer_norm_gradient(inputs, &grad, rules).unwrap().into());
    }
}

#[test]
fn a_long_product_takes_a_core_that_falls_idle_after_it_has_begun() {
    let x = random(DType::F32, &[600, 600]);
    let product = || kernels::matmul(&x, false, &x, false).unwrap();
    let (alone, has_asked, (sender, jobs)) = (product(), Cell::new(false), std::sync::mpsc::channel());
    let core = move |job| {
        for_two_pieces(job);
        sender.send(()).unwrap();
    };
    let lender = move |_| Vec::from_iter(has_asked.replace(true).then(|| Box::new(core.clone()) as _));
    idle_cores::lend(1 << 20, Box::new(lender));
    assert!(product() == alone && jobs.try_iter().count() > 0);
}

fn square() -> impl Fn() -> Vec<Tensor> {
    let x = random(DType::F32, &[300, 300]);
    move || vec![kernels::matmul(&x, false, &x, false).unwrap()]
}

#[test]
fn a_product_is_cancelled_though_only_another_thread_notices() {
    let (product, token, has_ended) = (square(), CancelToken::default(), Cell::new(false));
    let own = token.clone();
    lend(1, move |job| {
        own.cancel();
        for_two_pieces(job);
    });
    token.run(|| has_ended.set(!product().is_empty()));
    assert!(!has_ended.get());
    assert_same_on_more_cores(product);
}

#[test]
fn a_panic_in_another_thread_is_the_kernels_own() {
    lend(1, |job| std::thread::spawn(move || job.run(&|| panic!("in a piece"))).join().unwrap());
    let panic = catch_unwind(AssertUnwindSafe(square())).unwrap_err();
    assert_eq!(panic.downcast_ref(), Some(&"in a piece"));
}

#[test]
fn a_job_that_starts_after_its_kernel_has_ended_does_nothing() {
    let (sender, late) = std::sync::mpsc::channel();
    lend(1, move |job| sender.send(job).unwrap());
    square()();
    let was_asked = Cell::new(false);
    late.try_recv().unwrap().run(&|| was_asked.replace(true));
    assert!(!was_asked.get());
}

#[test]
fn work_that_gives_way_borrows_nothing() {
    let (jobs, token) = (lend(3, on_a_thread), CancelToken::default());
    token.give_way();
    assert!(token.run(square()).is_some() && jobs.get() == 0);
}
