//! A checkpoint leaves out the rows that still have their first value, so what an initializer gives is part of the stored
//! format. If this test fails, existing checkpoints would restore wrongly: change the code, and never these numbers.

use stepwise_graph::Initializer;
use stepwise_tensor::DType;
use stepwise_tensor::kernels::cast;

const ROWS: usize = 1 << 20;

/// The sum of the value's 32-bit words, each weighted by an odd number that depends on its position.
fn digest(init: &Initializer, dtype: DType, rows_at_once: usize) -> u64 {
    let slices = (0..ROWS).step_by(rows_at_once).map(|start| start..ROWS.min(start + rows_at_once));
    let bytes: Vec<_> =
        slices.flat_map(|rows| init.rows(dtype, &[ROWS, 8], rows).unwrap().bytes().to_vec()).collect();
    let words = bytes.as_chunks().0.iter().map(|&word| u64::from(u32::from_le_bytes(word)));
    words.zip((1..).step_by(2)).fold(0, |sum, (word, weight)| sum.wrapping_add(word.wrapping_mul(weight)))
}

#[test]
fn initializers_give_their_golden_values_however_the_rows_are_sliced() {
    let uniform = Initializer::Uniform { low: -0.05, high: 0.05, seed: 1, zero_row: None };
    let normal = Initializer::Normal { mean: 0.5, std: 2.0, seed: 7, zero_row: None };
    for (init, dtype, golden) in [
        (&uniform, DType::F32, 0x0b44_a944_6ce6_9494),
        (&uniform, DType::F64, 0xd41b_84fc_5e88_d77e),
        (&normal, DType::F32, 0x948a_807d_a4a1_8925),
        (&normal, DType::F64, 0xd4b1_94ad_01cb_56bb),
    ] {
        assert_eq!([ROWS, 999].map(|rows| digest(init, dtype, rows)), [golden; 2], "{init:?} as {dtype}");
    }
}

#[test]
fn a_zero_row_is_zero_in_any_slice_and_changes_no_other_row() {
    let [plain, padded] =
        [None, Some(2)].map(|zero_row| Initializer::Normal { mean: 5.0, std: 1.0, seed: 7, zero_row });
    let mut expected = plain.rows(DType::F32, &[5, 3], 0..5).unwrap().bytes().to_vec();
    expected[24..36].fill(0);
    for rows in [0..5, 0..2, 1..3, 2..3, 2..2, 3..5] {
        let actual = padded.rows(DType::F32, &[5, 3], rows.clone()).unwrap();
        assert_eq!(actual.bytes(), &expected[12 * rows.start..12 * rows.end]);
    }
}

#[test]
fn initializers_of_16_bits_give_those_of_float32_rounded() {
    let uniform = Initializer::Uniform { low: -0.05, high: 0.05, seed: 1, zero_row: None };
    let normal = Initializer::Normal { mean: 0.5, std: 2.0, seed: 7, zero_row: None };
    for init in [uniform, normal] {
        let rows = |dtype| init.rows(dtype, &[ROWS, 7], 999..5000).unwrap();
        for dtype in [DType::F16, DType::BF16] {
            assert!(rows(dtype) == cast(&rows(DType::F32), dtype).unwrap(), "{init:?} as {dtype}");
        }
    }
}
