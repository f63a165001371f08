use proptest::prelude::*;
use stepwise_graph::UpdateKind;
use stepwise_graph::VariableRef;
use stepwise_graph::ops::{BinaryOp, CheckFinite};
use stepwise_protocol::Ticket;

use super::*;

const ROWS: usize = 400;

/// `state = check_finite(state + x)`, and then `weights += state * rate`.
fn update() -> RowUpdate {
    let shard = |variable| ShardRef { variable: VariableRef(variable), index: 0 };
    let terms = vec![
        Term::Old(0),
        Term::Input(1),
        Term::Compute(BinaryOp::Add.into(), vec![0, 1]),
        Term::Compute(CheckFinite { message: "".into() }.into(), vec![2]),
        Term::Input(2),
        Term::Compute(BinaryOp::Mul.into(), vec![3, 4]),
    ];
    RowUpdate { writes: vec![(shard(0), 3, false), (shard(1), 5, true)], terms, formula: OnceLock::new() }
}

proptest! {
    #[test]
    fn it_writes_a_first_run_of_rows_and_leaves_the_rest(
        ids in Just(Vec::from_iter(0..ROWS as i64)).prop_shuffle(),
        count in 2..ROWS,
        width in prop::sample::select(vec![1, 5, 32, 128, 700]),
        flaw in prop::option::of((any::<prop::sample::Index>(), any::<bool>())),
    ) {
        let (mut ids, mut x) = (ids[..count].to_vec(), Vec::from_iter((0..count * width).map(|at| at as f32)));
        let flawed = flaw.map_or(count, |(at, repeats)| {
            let at = 1 + at.index(count - 1);
            if repeats { ids[at] = ids[0] } else { x[at * width] = f32::NAN }
            at
        });
        let ones = || Tensor::from_slice(&[ROWS, width], &vec![1f32; ROWS * width]).unwrap();
        let (old, new) = (Version::default(), Version { ticket: Ticket(1), ..Version::default() });
        let mut shards = [(); 2].map(|()| Shard::new(0, ones(), old));
        let inputs = [Tensor::from_slice(&[count], &ids)?, Tensor::from_slice(&[count, width], &x)?, Tensor::scalar(0.5f32)];
        let left = update().run((3, None), &inputs, &mut shards.each_mut(), new, None)?;
        let done = count - left[0].len();
        prop_assert!(done <= flawed && (flaw.is_some() || done == count));
        prop_assert_eq!(&left[1], &inputs[1].slice_rows(done..count));

        let mut expected = [ones(), ones()];
        for (at, x) in x[..done * width].iter().enumerate() {
            let element = ids[at / width] as usize * width + at % width;
            expected[0].values_mut::<f32>()[element] += x;
            expected[1].values_mut::<f32>()[element] += (1.0 + x) * 0.5;
        }
        for (shard, expected) in shards.iter_mut().zip(expected) {
            prop_assert_eq!(shard.read(old), Some(ones()));
            let mut none = [inputs[0].slice_rows(0..0), inputs[1].slice_rows(0..0)];
            shard.stage(new, &[UpdateKind::ScatterAdd], &mut none)?;
            prop_assert_eq!(shard.read(new), Some(expected));
            prop_assert!(shard.rewind(old) && *shard.value() == ones());
        }
    }
}
