//! Seeded steps that mix replicas, sharded variables, sparse updates, gradients and control edges.

use std::collections::BTreeSet;

use stepwise_graph::ops::{BinaryOp, Cast, Concat, RandomIntegers, RandomUniform, ReduceOp, UnaryOp};
use stepwise_graph::{Context, Gradient, Op, Pure, Step, TaskKind, UpdateKind, Value, VariableRef};
use stepwise_tensor::{DType, Tensor};

use crate::models::adagrad;
use crate::sketch::Sketch;

/// Every table has this many rows, and every matrix this many columns.
pub const ROWS: usize = 23;
const WIDTH: usize = 3;

/// A linear congruential generator.
pub struct Rng(pub u64);

impl Rng {
    pub fn below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) as usize % bound
    }

    pub fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())]
    }
}

/// Feeds for any step's inputs: ids below `rows` and numbers below one, with `batch` for each free length.
pub fn feeds(step: &Step, batch: usize, rows: usize, rng: &mut Rng) -> Vec<Tensor> {
    let feed = |&input: &stepwise_graph::NodeId| {
        let ty = step.graph.type_of(input.into());
        let shape: Vec<usize> = ty.dims.iter().map(|dim| dim.known().unwrap_or(batch)).collect();
        let draws = (0..shape.iter().product()).map(|_| rng.below(rows));
        match ty.dtype {
            DType::I64 => Tensor::from_slice(&shape, &Vec::from_iter(draws.map(|id| id as i64))),
            _ => Tensor::from_slice(&shape, &Vec::from_iter(draws.map(|n| n as f32 / rows as f32))),
        }
    };
    step.feeds.iter().map(feed).map(Result::unwrap).collect()
}

pub fn random_feeds(step: &Step, rng: &mut Rng) -> Vec<Tensor> {
    feeds(step, rng.below(30), ROWS, rng)
}

struct Grower {
    s: Sketch,
    rng: Rng,
    replicas: [u32; 2],
    tables: Vec<VariableRef>,
    /// Float matrices, and ids with one for each of their rows.
    pairs: Vec<(Value, Value)>,
}

pub fn random_step(seed: u64) -> Step {
    grown(Sketch::default(), Rng(seed))
}

/// As a cluster may come to hold it: with second copies, and with shards that have been cut, mostly alike.
pub fn random_step_with_copies_and_cuts(seed: u64) -> Step {
    let (mut s, mut rng) = (Sketch::default(), Rng(seed));
    s.is_copied = true;
    let mut step = grown(s, Rng(seed));
    let choices = [(); 2].map(|()| BTreeSet::from_iter((0..rng.below(6)).map(|_| rng.below(ROWS))));
    for id in (0..step.graph.variables().len() as u32).map(VariableRef) {
        let (sharding, rows) = (step.graph.variable(id).sharding(), &choices[rng.pick(&[0, 0, 0, 1])]);
        let cuts = rows.iter().copied().filter(|&row| sharding.shards > 1 && sharding.allows(&[row]));
        step.graph.set_cuts(id, cuts.collect());
    }
    step
}

fn grown(mut s: Sketch, mut rng: Rng) -> Step {
    let shardings = [1 + rng.below(9) as u32, 1 + rng.below(2) as u32];
    let tables = (0..4).map(|n| s.variable(&format!("t{n}"), &[ROWS, WIDTH], shardings[n / 3])).collect();
    let batch = rng.pick(&[None, None, Some(24), Some(7)]);
    let pairs = vec![(s.input("x", DType::F32, &[batch, Some(WIDTH)]), s.input("ids", DType::I64, &[batch]))];
    let replicas = [1 + rng.below(40) as u32, rng.pick(&[1, 2, 8, 12])];
    let mut grower = Grower { s, rng, replicas, tables, pairs };
    for _ in 0..10 + grower.rng.below(40) {
        grower.s.context = grower.context();
        let pair = grower.grow();
        grower.pairs.push(pair);
    }
    grower.s.context = Context::default();
    grower.finish()
}

impl Grower {
    fn context(&mut self) -> Context {
        let mut context = Context::default();
        let earlier = self.rng.pick(&self.pairs).0.node;
        match self.rng.below(24) {
            0 | 1 => context.after = vec![earlier],
            2 => context.constraint.near = Some(earlier),
            // Whatever comes to be near it must still find a task, even beside a variable.
            3 => context.constraint.kind = Some(TaskKind::Parameter),
            _ => {}
        }
        context
    }

    fn grow(&mut self) -> (Value, Value) {
        let recent = self.pairs.len().saturating_sub(1 + self.rng.below(8));
        let (x, ids) = self.rng.pick(&self.pairs[recent..]);
        let (table, inside) = (self.rng.pick(&self.tables), self.s.graph.replicas_of(x));
        match (self.rng.below(12), inside) {
            (0, _) => (self.s.op(UnaryOp::Tanh, &[x]), ids),
            (1 | 2, _) => {
                let rows = self.s.add(Op::Lookup(table), &[ids]);
                (self.s.op(self.rng.pick(&[BinaryOp::Mul, BinaryOp::Add]), &[x, rows]), ids)
            }
            (3, _) => (self.mix_with_a_row(x), ids),
            (4, _) => self.reshuffle(x, ids),
            (5, _) => {
                let distinct = self.s.add(Op::SumRows { variable: table }, &[ids, x]);
                (Value { output: 1, ..distinct }, distinct)
            }
            (6, _) => self.fresh(inside),
            (7 | 8, None) => {
                let replicas = self.rng.pick(&self.replicas);
                [x, ids].map(|whole| self.s.add(Op::Split { replicas }, &[whole])).into()
            }
            (9, None) => {
                let kind = self.rng.pick(&[UpdateKind::ScatterAdd, UpdateKind::ScatterAssign]);
                self.s.update(table, kind, &[ids, x]);
                (x, ids)
            }
            (10, None) => (self.update_whole(table, x), ids),
            (7, Some(_)) => {
                let (joined, length) = (self.s.add(Op::Join, &[x]), self.s.op(Pure::Dim { axis: 0 }, &[x]));
                let scaled = self.mix_with_a_row(joined);
                (self.s.add(Op::SplitBy, &[scaled, length]), ids)
            }
            (8 | 9, Some(_)) => [x, ids].map(|part| self.s.add(Op::Join, &[part])).into(),
            _ => {
                let length = self.s.op(Pure::Dim { axis: 0 }, &[x]);
                let length = self.s.op(Cast { dtype: DType::F32 }, &[length]);
                (self.s.op(BinaryOp::Add, &[x, length]), ids)
            }
        }
    }

    /// The sum of all the rows of something, across its replicas too.
    fn total(&mut self, x: Value) -> Value {
        let row = self.s.reduce(ReduceOp::Sum, x, &[0], false);
        if self.s.graph.replicas_of(x).is_some() { self.s.add(Op::ReplicaSum, &[row]) } else { row }
    }

    fn mix_with_a_row(&mut self, x: Value) -> Value {
        let table = self.rng.pick(&self.tables);
        let other = if self.rng.below(2) == 0 { self.s.read(table) } else { self.rng.pick(&self.pairs).0 };
        let row = self.total(other);
        let row = self.s.op(UnaryOp::Sin, &[row]);
        self.s.op(BinaryOp::Mul, &[x, row])
    }

    /// Other ids, with duplicates among them.
    fn reshuffle(&mut self, x: Value, ids: Value) -> (Value, Value) {
        let ids = self.s.op(Cast { dtype: DType::I64 }, &[ids]);
        let [hash, rows] = [self.s.op(UnaryOp::Hash, &[ids]), self.s.constant(Tensor::scalar(ROWS as i64))];
        let others = self.s.op(BinaryOp::Mod, &[hash, rows]);
        if self.rng.below(2) == 0 {
            return (x, self.s.op(Cast { dtype: DType::I32 }, &[others]));
        }
        (self.s.op(Concat { axis: 0 }, &[x, x]), self.s.op(Concat { axis: 0 }, &[ids, others]))
    }

    /// Values made from nothing, which the planner can fold.
    fn fresh(&mut self, inside: Option<u32>) -> (Value, Value) {
        let keys = Vec::from_iter(inside.map(|replicas| self.s.add(Op::ReplicaIndex { replicas }, &[])));
        let (seed, rows) = (self.rng.below(3) as u64, Some(self.rng.pick(&[8, 24, 400])));
        let x = self.s.op(RandomUniform { seed, dtype: DType::F32, shape: vec![rows, Some(WIDTH)] }, &keys);
        let high = self.rng.pick(&[1, ROWS as i64]);
        (x, self.s.op(RandomIntegers { seed, dtype: DType::I64, shape: vec![rows], low: 0, high }, &keys))
    }

    fn update_whole(&mut self, table: VariableRef, x: Value) -> Value {
        let source = self.rng.pick(&self.tables);
        let (whole, row) = (self.s.read(source), self.total(x));
        let row = self.s.op(UnaryOp::Sin, &[row]);
        let value = match self.rng.below(3) {
            0 => self.s.reduce(ReduceOp::Sum, row, &[0], false),
            _ => self.s.op(BinaryOp::Mul, &[whole, row]),
        };
        self.s.update(table, self.rng.pick(&[UpdateKind::Add, UpdateKind::Assign]), &[value]);
        x
    }

    fn finish(mut self) -> Step {
        let mut fetches = Vec::new();
        for _ in 0..4 {
            let (x, ids) = self.rng.pick(&self.pairs[self.pairs.len() / 2..]);
            let inside = self.s.graph.replicas_of(x).is_some();
            fetches.extend([x, ids].map(|x| if inside { self.s.add(Op::Join, &[x]) } else { x }));
        }
        let loss = self.s.reduce(ReduceOp::Sum, fetches[0], &[0, 1], false);
        let reads: Vec<Value> = self.tables.iter().map(|&table| self.s.read(table)).collect();
        // Not everything has a gradient.
        let gradients =
            self.s.graph.gradients(loss, &reads, Context::default()).unwrap_or(vec![Gradient::Zero; 4]);
        self.tables
            .iter()
            .zip(gradients)
            .for_each(|(&table, gradient)| adagrad(&mut self.s, table, gradient));
        self.s.step(&fetches)
    }
}
