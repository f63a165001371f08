//! Routes, and what goes back and forward through them, against their definitions.

use std::collections::BTreeMap;

use proptest::prelude::*;
use stepwise_graph::Sharding;
use stepwise_graph::ops::Reduce;
use stepwise_program::{BagSums, Bags, OwnerRouting, Pooling};
use stepwise_tensor::kernels::random::Stream;
use stepwise_tensor::kernels::{ReduceOp, broadcast_to};
use stepwise_tensor::{DType, NO_ROW};

use super::*;

fn rows_of(ids: &[i64], width: usize) -> Tensor {
    let row = |&id: &i64| {
        (0..width).map(move |column| if id == NO_ROW { 0.0 } else { (id * 7 + column as i64) as f32 })
    };
    Tensor::from_slice(&[ids.len(), width], &Vec::from_iter(ids.iter().flat_map(row))).unwrap()
}

fn check(routed: &[Tensor], sources: &[Vec<i64>], width: usize) {
    let (map, targets) = routed.split_first().unwrap();
    let rows = Vec::from_iter(targets.iter().map(|ids| rows_of(ids.values(), width)));
    let stitched = stitch(map, &rows).unwrap();
    for (source, ids) in sources.iter().enumerate() {
        assert_eq!(stitched[source], rows_of(ids, width));
        assert_eq!(stitched[source], stitch_one(source as u32, map, &rows).unwrap());
    }
    let mut times = BTreeMap::new();
    sources
        .iter()
        .flatten()
        .filter(|&&id| id != NO_ROW)
        .for_each(|&id| *times.entry(id).or_insert(0.0) += 1.0);
    let leaves = Vec::from_iter(0..sources.len() as u32);
    for (target, sums) in combine(&leaves, &[width], map, &stitched).unwrap().iter().enumerate() {
        assert_eq!(*sums, combine_one(&leaves, &[width], target as u32, map, &stitched).unwrap());
        let sum = |id: &i64| {
            let times = times.remove(id).expect("an id is listed once");
            Vec::from_iter(rows_of(&[*id], width).values::<f32>().iter().map(|x| x * times))
        };
        assert_eq!(sums.values::<f32>(), Vec::from_iter(targets[target].values().iter().flat_map(sum)));
    }
    assert!(times.is_empty());
}

proptest! {
    #[test]
    fn rows_and_sums_reach_those_that_named_them(
        sources in prop::collection::vec(prop::collection::vec(prop_oneof![9 => 0..90i64, 1 => Just(NO_ROW)], 0..60), 1..6),
        width in prop::sample::select(vec![0, 1, 2, 5, 16, 32, 41, 64, 128, 300]),
    ) {
        let routing = Routing { sharding: Sharding::even(90, 4), target_of_shard: vec![2, 0, 0, 1], targets: 3, by_key: false, takes_slots: true };
        let ids = Vec::from_iter(sources.iter().map(|ids| Tensor::from_slice(&[ids.len()], ids).unwrap()));
        let routed = route(&routing, &ids).unwrap();
        check(&routed, &sources, width);

        let marks = |ids: &Tensor| Vec::from_iter(ids.values::<i64>().iter().map(|id| u8::from(id % 3 == 0)));
        let marks = routed[1..].iter().map(|ids| Tensor::from_slice(ids.shape(), &marks(ids)).unwrap());
        let (near, targets) = (OwnerRouting { owners: 4, stride: 2, targets: 2 }, routed[1..].iter().cloned().chain(marks));
        let targets = Vec::from_iter(targets);
        let rerouted = reroute(&routing, near, &routed[0], &targets).unwrap();
        assert_eq!(unmarked(&targets).unwrap(), rerouted[1..routed.len()]);
        check(&rerouted, &sources, width);
    }
}

#[test]
fn bags_and_sums_keep_their_bits_on_borrowed_cores() {
    let routing = Routing {
        sharding: Sharding::even(5000, 2),
        target_of_shard: vec![0, 1],
        targets: 2,
        by_key: false,
        takes_slots: false,
    };
    // Half of the ids are one, which is more than a piece.
    let id = |at: i64| if at % 2 == 0 { 17 } else { at * at % 4999 };
    let ids = [1, 7, 11].map(|step| Vec::from_iter((0..7000).map(|at| id(at * step))));
    let routed = route(&routing, &ids.map(|ids| Tensor::from_slice(&[100, 70], &ids).unwrap())).unwrap();
    let random = |seed: u64, shape: &[usize]| {
        let mut x = Tensor::scratch(DType::F32, shape).unwrap();
        Stream::new(seed).fill_uniform(&mut x, 0, -1.0, 1.0).unwrap();
        x
    };
    let rows = [1, 2].map(|target| random(target as u64, &[routed[target].len(), 48]));
    let gradients = [3, 4, 5].map(|seed| random(seed, &[100, 70, 48]));
    let pooling = Pooling {
        sources: 0..3,
        bags: Bags { is_ragged: false, is_weighted: false, undoes_broadcast: false },
        sum: Reduce { op: ReduceOp::Mean, axes: vec![1], keep_dims: false }.into(),
    };
    let both = || {
        [pool(&pooling, &routed[0], &rows), combine(&[0, 1, 2], &[48], &routed[0], &gradients)]
            .map(Result::unwrap)
    };
    let (alone, (sender, helpers)) = (both(), std::sync::mpsc::channel());
    stepwise_tensor::idle_cores::lend(
        2 << 20,
        Box::new(move |_| {
            let sender = sender.clone();
            vec![Box::new(move |job| sender.send(std::thread::spawn(move || job.run(&|| true))).unwrap())]
        }),
    );
    assert!(both() == alone);
    assert_eq!(helpers.try_iter().map(|helper| helper.join().unwrap()).count(), 2);
}

#[test]
fn busy_ids_have_the_sums_of_a_row_for_each_id() {
    let routing = Routing {
        sharding: Sharding::even(3000, 2),
        target_of_shard: vec![0, 1],
        targets: 2,
        by_key: false,
        takes_slots: false,
    };
    let leaves = vec![0, 1, 2, 4, 8, 9, 11, 12, 13];
    for (bags, width) in [(1500, 16), (1300, 32), (400, 75), (600, 128)] {
        // Most of a source's busy ids are in few of the others.
        let id =
            |source: i64, at: i64| 2900 / (1 + at * at % 2887) + if at % 2 == 0 { 9 * source } else { 0 };
        let ids = (0..9).map(|source| {
            Vec::from_iter(
                (0..12 * bags as i64)
                    .map(|at| if at % 12 == 5 { at * source % 2999 } else { id(source, at) }),
            )
        });
        let ids = Vec::from_iter(ids.map(|ids| Tensor::from_slice(&[bags, 12], &ids).unwrap()));
        let gradients = Vec::from_iter((0..9).map(|seed| {
            let mut x = Tensor::scratch(DType::F32, &[bags, 1, width]).unwrap();
            Stream::new(seed).fill_uniform(&mut x, 0, -1.0, 1.0).unwrap();
            x.values_mut::<f32>().iter_mut().step_by(width).for_each(|first| *first = -0.0);
            x.values_mut::<f32>()[1] = -f32::NAN;
            x
        }));
        let rows = Vec::from_iter(gradients.iter().map(|it| broadcast_to(it, &[bags, 12, width]).unwrap()));
        let (map, kind) = (
            &route(&routing, &ids).unwrap()[0],
            Bags { is_ragged: false, is_weighted: false, undoes_broadcast: false },
        );
        let expected = combine(&leaves, &[width], map, &rows).unwrap();
        for first in [0, 1] {
            let sums = BagSums { leaves: leaves.clone(), row: [width].into(), targets: first..2, bags: kind };
            assert!(combine_bags(&sums, map, &gradients).unwrap() == expected[first as usize..]);
        }
    }
}
