//! Kernels against their definitions, at sizes and values that random calls of operations do not reach.

use stepwise_tensor::kernels::random::{Stream, hash};
use stepwise_tensor::kernels::{self, BinaryOp, Isa, Number, ReduceOp, UnaryOp};
use stepwise_tensor::{DType, Tensor};

fn uniform(seed: u64, dtype: DType, shape: &[usize], low: f64, high: f64) -> Tensor {
    let mut tensor = Tensor::scratch(DType::F64, shape).unwrap();
    Stream::new(seed).fill_uniform(&mut tensor, 0, low, high).unwrap();
    kernels::cast(&tensor, dtype).unwrap()
}

fn check_product<T: Number>(m: usize, k: usize, n: usize) {
    let (a, b) = (uniform(1, T::DTYPE, &[m, k], -9.0, 9.0), uniform(2, T::DTYPE, &[k, n], -9.0, 9.0));
    let (left, right) = (a.values::<T>(), b.values::<T>());
    let chain = |at: usize| {
        (0..k).fold(T::ZERO, |sum, i| left[at / n * k + i].times_plus(right[i * n + at % n], sum))
    };
    let expected = Tensor::from_slice(&[m, n], &(0..m * n).map(chain).collect::<Vec<_>>()).unwrap();
    let layouts = |x: &Tensor| [(x.clone(), false), (kernels::transpose(x, &[1, 0]).unwrap(), true)];
    for isa in Isa::ALL {
        isa.limit_this_thread();
        for (a, transpose_a) in layouts(&a) {
            for (b, transpose_b) in layouts(&b) {
                let product = kernels::matmul(&a, transpose_a, &b, transpose_b).unwrap();
                assert_eq!(product, expected, "{m}×{k}×{n} {transpose_a} {transpose_b} {isa:?}");
            }
        }
    }
}

#[test]
fn each_element_of_a_product_is_one_chain_of_fused_multiply_adds() {
    let fixed = [[16, 845, 64], [16, 64, 845], [845, 16, 64], [16, 32, 1], [1, 700, 1], [70, 300, 131]];
    let packed =
        [[101, 1024, 147], [53, 200, 700], [1301, 33, 49], [97, 777, 290], [33, 900, 81], [407, 1, 230]];
    let in_bands = [[3001, 37, 1], [1203, 100, 3], [3, 37, 3001], [1, 1000, 203]];
    let drawn =
        (0..150).map(|case| [40, 220, 150].map(|bound| 1 + (hash(case * 1000 + bound) % bound) as usize));
    for (case, [m, k, n]) in fixed.into_iter().chain(packed).chain(in_bands).chain(drawn).enumerate() {
        check_product::<f32>(m, k, n);
        [check_product::<f64>, check_product::<i32>, check_product::<i64>][case % 3](m, k, n);
    }
}

#[test]
fn a_product_gives_one_nan_and_keeps_the_infinities_beside_it() {
    for [m, k, n] in [[16, 200, 64], [13, 7, 37], [101, 900, 147]] {
        let [mut a, mut b] = [[m, k], [k, n]].map(|shape| uniform(1, DType::F32, &shape, -9.0, 9.0));
        a.values_mut()[2 * k] = f32::INFINITY;
        a.values_mut()[m * k - 1] = f32::from_bits(0xffc0_1234);
        b.values_mut()[n - 1] = 0f32;
        let (left, right) = (a.values::<f32>(), b.values::<f32>());
        let chain =
            |at: usize| (0..k).fold(0.0, |sum, i| left[at / n * k + i].mul_add(right[i * n + at % n], sum));
        let expected = Vec::from_iter((0..m * n).map(|at| chain(at).canonical()));
        for isa in Isa::ALL {
            isa.limit_this_thread();
            assert_eq!(
                kernels::matmul(&a, false, &b, false),
                Tensor::from_slice(&[m, n], &expected),
                "{isa:?}"
            );
        }
    }
}

#[test]
fn a_long_dot_product_has_the_bits_of_one_element_of_a_wider_product() {
    for (depth, dtype) in [1025, 5003, 8192, 70_001].into_iter().zip([DType::F32, DType::F64].repeat(2)) {
        let [a, b] = [1, 2].map(|seed| uniform(seed, dtype, &[depth], -9.0, 9.0));
        let twice = kernels::broadcast_to(&a, &[2, depth]).unwrap();
        for isa in Isa::ALL {
            isa.limit_this_thread();
            let [one, two] = [&a, &twice].map(|a| kernels::matmul(a, false, &b, false).unwrap());
            assert_eq!(one.bytes(), two.slice_rows(0..1).bytes(), "{depth} {isa:?}");
        }
    }
}

#[test]
fn each_row_of_a_deep_packed_product_has_the_bits_that_it_has_alone() {
    let [a, b] = [[50, 3001], [3001, 70]].map(|shape| uniform(1, DType::F32, &shape, -9.0, 9.0));
    for isa in Isa::ALL {
        isa.limit_this_thread();
        let whole = kernels::matmul(&a, false, &b, false).unwrap();
        for rows in [0..1, 47..50] {
            assert_eq!(
                kernels::matmul(&a.slice_rows(rows.clone()), false, &b, false).unwrap(),
                whole.slice_rows(rows)
            );
        }
    }
}

#[test]
fn a_sum_over_a_stack_has_the_bits_of_its_products_summed() {
    for [count, depth, rows, columns] in
        [[150, 7, 50, 70], [5, 300, 9, 33], [3, 1024, 2, 300], [2, 1025, 3, 3], [99, 2, 1, 1]]
    {
        let [a, b] = [rows, columns].map(|width| uniform(1, DType::F32, &[count, depth, width], -9.0, 9.0));
        let expected = kernels::sum_to(&kernels::matmul(&a, true, &b, false).unwrap(), &[rows, columns]);
        for isa in Isa::ALL {
            isa.limit_this_thread();
            assert_eq!(kernels::sum_over_stack(&a, &b), expected, "{count}×{depth} {isa:?}");
        }
    }
}

#[test]
fn the_sum_of_a_line_has_the_same_bits_among_others() {
    for (length, dtype) in (2..70).chain([1000, 1024]).flat_map(|it| [(it, DType::F32), (it, DType::F64)]) {
        let x = uniform(3, dtype, &[19, length], -9.0, 9.0);
        let sum = |x: &Tensor| kernels::reduce(ReduceOp::Sum, x, &[1], false).unwrap();
        let alone = Vec::from_iter((0..19).map(|row| sum(&x.slice_rows(row..row + 1))));
        for isa in Isa::ALL {
            isa.limit_this_thread();
            assert_eq!(sum(&x), kernels::concat(&alone, 0).unwrap(), "{length} {isa:?}");
        }
    }
}

#[test]
fn a_long_sum_is_accurate_and_the_same_on_every_instruction_set() {
    let x = uniform(3, DType::F32, &[3_000_017], 0.0, 1.0);
    let exact: f64 = x.values::<f32>().iter().map(|&x| f64::from(x)).sum();
    let sums = Isa::ALL.map(|isa| {
        isa.limit_this_thread();
        kernels::reduce(ReduceOp::Sum, &x, &[0], false).unwrap().values::<f32>()[0]
    });
    assert_eq!(sums, [sums[0]; 3]);
    assert!((f64::from(sums[0]) / exact - 1.0).abs() < 3e-7);
}

const SPECIAL: [f64; 14] =
    [0.0, 1.0, 0.5, 2.0, 3.0, 2.5, 1e-20, 5e-324, 1e-310, 709.7, 745.0, 1e300, f64::INFINITY, f64::NAN];

fn special() -> Vec<f64> {
    SPECIAL.into_iter().flat_map(|x| [x, -x]).collect()
}

/// The references may themselves be a unit out.
fn assert_close(got: f64, expected: f64, units: u64, what: std::fmt::Arguments<'_>) {
    let close = got.to_bits().abs_diff(expected.canonical().to_bits())
        <= if expected.is_finite() { units } else { 0 };
    assert!(close, "{what} gave {got:e}, not {expected:e}");
}

#[test]
fn functions_of_one_element_are_accurate_everywhere() {
    let mut xs = special();
    xs.extend((0..50_000).map(|bits| f64::from_bits(hash(bits))));
    for bound in [1e-3, 2.0, 760.0] {
        xs.extend(uniform(4, DType::F64, &[50_000], -bound, bound).values::<f64>());
    }
    let check = |op, units, reference: fn(f64) -> f64| {
        let ys = kernels::unary(op, &mut Tensor::from_slice(&[xs.len()], &xs).unwrap()).unwrap();
        for (&x, &y) in xs.iter().zip(ys.values()) {
            assert_close(y, reference(x), units, format_args!("{op:?} of {x:e}"));
        }
    };
    check(UnaryOp::Expm1, 4, libm::expm1);
    check(UnaryOp::Tanh, 4, libm::tanh);
    check(UnaryOp::Erf, 3, libm::erf);
    check(UnaryOp::Sin, 2, libm::sin);
    check(UnaryOp::Cos, 2, libm::cos);
    check(UnaryOp::Tan, 4, libm::tan);
    check(UnaryOp::Atan, 3, libm::atan);
    check(UnaryOp::Exp, 1, libm::exp);
    check(UnaryOp::Log, 1, libm::log);
    check(UnaryOp::Log2, 1, libm::log2);
    check(UnaryOp::Log10, 1, libm::log10);
    check(UnaryOp::Log1p, 2, libm::log1p);
    check(UnaryOp::Sigmoid, 4, |x| if x < -40.0 { libm::exp(x) } else { 1.0 / (1.0 + libm::exp(-x)) });
    check(UnaryOp::Softplus, 4, |x| if x > 40.0 { x } else { libm::log1p(libm::exp(x)) });
}

#[test]
fn they_are_in_single_precision_too_and_the_same_on_every_instruction_set() {
    let mut xs: Vec<f32> = special().into_iter().map(|x| x as f32).collect();
    xs.extend((0..200_000).map(|bits| f32::from_bits(hash(bits) as u32)));
    for bound in [1e-3, 2.0, 110.0, 1e5] {
        xs.extend(uniform(4, DType::F32, &[100_000], -bound, bound).values::<f32>());
    }
    let check = |op, units, reference: fn(f64) -> f64| {
        let results = Isa::ALL.map(|isa| {
            isa.limit_this_thread();
            kernels::unary(op, &mut Tensor::from_slice(&[xs.len()], &xs).unwrap()).unwrap()
        });
        assert!(results.iter().all(|ys| ys.bytes() == results[0].bytes()), "{op:?}");
        for (&x, &y) in xs.iter().zip(results[0].values::<f32>()) {
            let expected = (reference(x.into()) as f32).canonical();
            assert!(
                y.to_bits().abs_diff(expected.to_bits()) <= units,
                "{op:?} of {x:e} gave {y:e}, not {expected:e}"
            );
        }
    };
    check(UnaryOp::Exp, 1, libm::exp);
    check(UnaryOp::Log, 1, libm::log);
    check(UnaryOp::Log2, 1, libm::log2);
    check(UnaryOp::Log10, 1, libm::log10);
    check(UnaryOp::Log1p, 2, libm::log1p);
    check(UnaryOp::Expm1, 3, libm::expm1);
    check(UnaryOp::Tanh, 3, libm::tanh);
    check(UnaryOp::Erf, 2, libm::erf);
    check(UnaryOp::Sin, 2, libm::sin);
    check(UnaryOp::Cos, 2, libm::cos);
    check(UnaryOp::Tan, 4, libm::tan);
    check(UnaryOp::Atan, 3, libm::atan);
    check(UnaryOp::Sigmoid, 3, |x| 1.0 / (1.0 + libm::exp(-x)));
    check(UnaryOp::Softplus, 3, |x| if x > 40.0 { x } else { libm::log1p(libm::exp(x)) });
}

/// One divisor for a whole tensor takes another path than a divisor for each element.
#[test]
fn dividing_by_one_integer_is_exact() {
    let edges = || (0..63).flat_map(|bit| [-1, 0, 1].map(|offset| (1i64 << bit) + offset)).chain([i64::MAX]);
    let drawn = || (0..300).map(|seed| hash(seed) as i64 >> (seed % 64));
    let dividends: Vec<i64> = edges().flat_map(|x| [x, !x]).chain(drawn()).collect();
    for dtype in [DType::I32, DType::I64] {
        let typed = |values: &[i64]| {
            kernels::cast(&Tensor::from_slice(&[values.len()], values).unwrap(), dtype).unwrap()
        };
        for divisor in edges().chain(drawn()).filter(|&divisor| divisor as i32 != 0) {
            for op in [BinaryOp::Floordiv, BinaryOp::Mod] {
                let [once, each] = [1, dividends.len()].map(|count| {
                    kernels::binary(op, &mut typed(&dividends), &mut typed(&vec![divisor; count]))
                });
                assert_eq!(once.unwrap(), each.unwrap(), "{op:?} {dtype} {divisor}");
            }
        }
    }
}

#[test]
fn floats_become_integers_by_truncating_and_saturating() {
    let powers =
        [31, 63].map(|bits| 2f64.powi(bits)).into_iter().flat_map(|x| [x, x - 0.5, x.next_down(), x + 1.0]);
    let xs: Vec<f64> = powers.flat_map(|x| [x, -x]).chain(special()).collect();
    let wide = Tensor::from_slice(&[xs.len()], &xs).unwrap();
    for x in [kernels::cast(&wide, DType::F32).unwrap(), wide] {
        let [floats, short, long] =
            [DType::F64, DType::I32, DType::I64].map(|dtype| kernels::cast(&x, dtype).unwrap());
        assert!(floats.values::<f64>().iter().map(|&x| x as i32).eq(short.values::<i32>().iter().copied()));
        assert!(floats.values::<f64>().iter().map(|&x| x as i64).eq(long.values::<i64>().iter().copied()));
    }
}

fn pairs(op: BinaryOp, a: &[f64], b: &[f64]) -> Vec<(f64, f64, f64)> {
    let (mut rows, mut columns) =
        (Tensor::from_slice(&[a.len(), 1], a).unwrap(), Tensor::from_slice(&[b.len()], b).unwrap());
    let results = kernels::binary(op, &mut rows, &mut columns).unwrap();
    results.values().iter().enumerate().map(|(at, &y)| (a[at / b.len()], b[at % b.len()], y)).collect()
}

#[test]
fn powers_are_accurate_and_exact_where_they_can_be() {
    let drawn =
        |seed, low, high| [&special(), uniform(seed, DType::F64, &[300], low, high).values()].concat();
    for (bases, exponents) in
        [(drawn(5, 0.6, 1.5), drawn(6, -2000.0, 2000.0)), (drawn(7, 0.0, 1e6), drawn(8, -50.0, 50.0))]
    {
        for (a, b, y) in pairs(BinaryOp::Pow, &bases, &exponents) {
            assert_close(y, libm::pow(a, b), 1, format_args!("{a:e} ** {b:e}"));
        }
    }
    let (bases, exponents): (Vec<_>, Vec<_>) =
        ((-99..100).map(f64::from).collect(), (0..8).map(f64::from).collect());
    for (a, b, y) in pairs(BinaryOp::Pow, &bases, &exponents) {
        assert_eq!(y, (a as i64).pow(b as u32) as f64);
    }
}

#[test]
fn any_range_of_a_stream_can_be_made_alone() {
    for (fill, mean, variance) in [
        (Stream::fill_uniform as fn(_, &mut _, _, _, _) -> _, 2.0, 1.0 / 3.0),
        (Stream::fill_normal, 1.0, 9.0),
    ] {
        let range = |first, count| {
            let mut tensor = Tensor::scratch(DType::F32, &[count]).unwrap();
            fill(Stream::new(9), &mut tensor, first, 1.0, 3.0).unwrap();
            tensor
        };
        let whole = range(0, 1_000_000);
        assert_eq!(range(777, 1001), whole.slice_rows(777..1778));
        let moment =
            |n| whole.values::<f32>().iter().map(|&x| (f64::from(x) - mean).powi(n)).sum::<f64>() / 1e6;
        assert!(moment(1).abs() < 0.01 && (moment(2) / variance - 1.0).abs() < 0.01);
    }
}

/// Saved workspaces are initialized again from these streams, so they may never change.
#[test]
fn the_generator_is_splitmix64() {
    assert_eq!([hash(0), hash(0x9e37_79b9_7f4a_7c15)], [0xe220_a839_7b1d_cdaf, 0x6e78_9e6a_a1b9_65f4]);
}

#[test]
fn each_element_of_a_long_gelu_has_the_bits_that_it_has_alone_whichever_input_is_overwritten() {
    let fresh = |seed: u64| uniform(seed, DType::F32, &[777], -6.0, 6.0);
    let (x, grad) = (fresh(1), fresh(2));
    for (&form, isa) in kernels::GeluForm::ALL.iter().flat_map(|form| Isa::ALL.map(|isa| (form, isa))) {
        isa.limit_this_thread();
        let value = |mut x: Tensor, _: Tensor| kernels::gelu(form, &mut x).unwrap();
        let gradient =
            |mut x: Tensor, mut grad: Tensor| kernels::gelu_gradient(form, &mut x, &mut grad).unwrap();
        for kernel in [&value as &dyn Fn(_, _) -> _, &gradient] {
            let alone = (0..x.len()).map(|at| kernel(x.slice_rows(at..at + 1), grad.slice_rows(at..at + 1)));
            let expected = kernels::concat(&Vec::from_iter(alone), 0).unwrap();
            for (x, grad) in [(x.clone(), grad.clone()), (fresh(1), grad.clone()), (x.clone(), fresh(2))] {
                assert_eq!(kernel(x, grad), expected, "{form:?} {isa:?}");
            }
        }
    }
}
