//! Seeded training steps: towers over several tables and dense weights, under a mix of optimizers.
//!
//! Most updates are row-wise in their summed gradient. The rest are near misses, which a planner must not take for
//! row-wise: a norm over all rows, a second kind of update, a control edge, or ids that depend on a weight.

use std::collections::BTreeSet;

use stepwise_graph::ops::{BinaryOp, Cast, Matmul, ReduceOp, UnaryOp};
use stepwise_graph::{Context, Gradient, Initializer, Op, Step, UpdateKind, Value, VariableRef};
use stepwise_tensor::{DType, Tensor};

use crate::models::adagrad;
use crate::random_graph::Rng;
use crate::sketch::Sketch;

/// Every table has this many rows.
pub const TABLE_ROWS: usize = 61;
const WIDTH: usize = 3;
const MATMUL: Matmul = Matmul { transpose_a: false, transpose_b: false };

pub fn random_trainer(seed: u64) -> Step {
    let mut trainer = Trainer { s: Sketch::default(), rng: Rng(seed), trained: Vec::new() };
    trainer.s.is_copied = trainer.rng.below(3) == 0;
    let loss = trainer.loss();
    trainer.minimize(loss);
    let mut step = trainer.s.step(&[loss]);
    let cuts = BTreeSet::from_iter((0..trainer.rng.pick(&[0, 0, 3])).map(|_| trainer.rng.below(TABLE_ROWS)));
    for id in (0..step.graph.variables().len() as u32).map(VariableRef) {
        let sharding = step.graph.variable(id).sharding();
        let is_table = sharding.shards > 1 && sharding.rows == TABLE_ROWS;
        step.graph
            .set_cuts(id, cuts.iter().copied().filter(|&row| is_table && sharding.allows(&[row])).collect());
    }
    step
}

struct Trainer {
    s: Sketch,
    rng: Rng,
    trained: Vec<VariableRef>,
}

/// One variable's gradient: for the rows with these ids, or else for all of it.
#[derive(Clone, Copy)]
struct Target {
    variable: VariableRef,
    ids: Option<Value>,
    gradient: Value,
}

impl Trainer {
    fn parameter(&mut self, shape: &[usize], shards: u32) -> VariableRef {
        let variable = self.s.variable(&format!("p{}", self.trained.len()), shape, shards);
        self.trained.push(variable);
        variable
    }

    fn loss(&mut self) -> Value {
        let most_towers = self.rng.pick(&[4, 20, 70]);
        let replicas = 1 + self.rng.below(most_towers) as u32;
        let split = |s: &mut Sketch, name: &str, dtype, dims: &[Option<usize>]| {
            let whole = s.input(name, dtype, dims);
            s.add(Op::Split { replicas }, &[whole])
        };
        let mut x = split(&mut self.s, "x", DType::F32, &[None, Some(WIDTH)]);
        let id_lists = ["ids", "other ids"].map(|name| split(&mut self.s, name, DType::I64, &[None]));
        for _ in 0..self.rng.pick(&[0, 1, 1, 2]) {
            let shards = 1 + self.rng.below(7) as u32;
            let table = self.parameter(&[TABLE_ROWS, WIDTH], shards);
            for _ in 0..self.rng.pick(&[1, 1, 2]) {
                let ids = if self.rng.below(10) == 0 { self.ids_from(x) } else { self.rng.pick(&id_lists) };
                let rows = self.s.add(Op::Lookup(table), &[ids]);
                x = self.s.op(self.rng.pick(&[BinaryOp::Add, BinaryOp::Mul]), &[x, rows]);
            }
        }
        let mut width = WIDTH;
        for _ in 0..1 + self.rng.below(3) {
            let (next, shards) = (self.rng.pick(&[1, 5, 90]), self.rng.pick(&[1, 1, 1, 2]).min(width));
            let weights = self.parameter(&[width, next], shards as u32);
            let bias_shape = if self.rng.below(4) == 0 { vec![] } else { vec![next] };
            let bias = self.parameter(&bias_shape, 1);
            let [weights, bias] = [weights, bias].map(|variable| self.s.read(variable));
            let product = self.s.op(MATMUL, &[x, weights]);
            let sum = self.s.op(BinaryOp::Add, &[product, bias]);
            (x, width) = (self.s.op(UnaryOp::Sin, &[sum]), next);
        }
        let losses = self.s.add(Op::Join, &[x]);
        self.s.reduce(ReduceOp::Sum, losses, &[0, 1], false)
    }

    /// Ids that depend on every weight that `x` does.
    fn ids_from(&mut self, x: Value) -> Value {
        let sums = self.s.reduce(ReduceOp::Sum, x, &[1], false);
        let spread = self.s.scale(sums, 1000.0);
        let integers = self.s.op(Cast { dtype: DType::I64 }, &[spread]);
        let rows = self.s.constant(Tensor::scalar(TABLE_ROWS as i64));
        self.s.op(BinaryOp::Mod, &[integers, rows])
    }

    fn minimize(&mut self, loss: Value) {
        let reads: Vec<Value> = self.trained.iter().map(|&variable| self.s.read(variable)).collect();
        let gradients = self.s.graph.gradients(loss, &reads, Context::default()).unwrap();
        for (variable, gradient) in self.trained.clone().into_iter().zip(gradients) {
            match gradient {
                Gradient::Zero => {}
                Gradient::Dense(gradient) => self.optimize(Target { variable, ids: None, gradient }, loss),
                Gradient::Rows { ids, values } => {
                    self.optimize(Target { variable, ids: Some(ids), gradient: values }, loss)
                }
            }
        }
    }

    fn optimize(&mut self, mut target: Target, loss: Value) {
        match self.rng.below(12) {
            0 => target.gradient = self.clipped(target.gradient),
            1 => target.gradient = self.s.op(BinaryOp::Mul, &[target.gradient, loss]),
            2 => {
                let mask = self.state(target, None);
                let mask = self.read(Target { variable: mask, ..target });
                target.gradient = self.s.op(BinaryOp::Mul, &[target.gradient, mask]);
            }
            3 => {
                let scalar = self.s.constant(Tensor::scalar(1e-3f32));
                self.s.update(target.variable, UpdateKind::Add, &[scalar]);
            }
            4 => self.s.context.after = vec![loss.node],
            _ => {}
        }
        match self.rng.below(6) {
            0 => {}
            1 => self.descend(target),
            2 => self.with_momentum_and_decay(target),
            3 => self.with_one_total_a_row(target),
            _ => {
                let Target { variable, ids, gradient } = target;
                let gradient =
                    ids.map_or(Gradient::Dense(gradient), |ids| Gradient::Rows { ids, values: gradient });
                adagrad(&mut self.s, variable, gradient);
            }
        }
        self.s.context = Context::default();
    }

    fn clipped(&mut self, gradient: Value) -> Value {
        let (square, rank) = (self.s.op(UnaryOp::Square, &[gradient]), self.rank(gradient));
        let total = self.s.reduce(ReduceOp::Sum, square, &Vec::from_iter(0..rank), false);
        let scale = self.s.op(UnaryOp::Tanh, &[total]);
        self.s.op(BinaryOp::Mul, &[gradient, scale])
    }

    fn descend(&mut self, target: Target) {
        let change = self.s.scale(target.gradient, -0.05);
        self.write(target, true, change);
    }

    /// As AdamW does, it updates the variable twice, and its rate depends on a counter.
    fn with_momentum_and_decay(&mut self, target: Target) {
        let (name, zero) = (format!("steps{}", self.s.graph.variables().len()), Tensor::scalar(0f32));
        let counter = self.s.declare(&name, DType::F32, &[], 1, Initializer::Value(zero));
        let (steps, one) = (self.s.read(counter), self.s.constant(Tensor::scalar(1f32)));
        self.s.update(counter, UpdateKind::Add, &[one]);
        let rate = self.s.op(UnaryOp::Cos, &[steps]);

        let old = self.read(target);
        let decay = self.s.scale(old, -0.01);
        self.write(target, true, decay);

        let state = Target { variable: self.state(target, None), ..target };
        let before = self.read(state);
        let kept = self.s.scale(before, 0.9);
        let velocity = self.s.op(BinaryOp::Add, &[kept, target.gradient]);
        self.write(state, false, velocity);
        let change = self.s.op(BinaryOp::Mul, &[velocity, rate]);
        self.write(target, true, change);
    }

    fn with_one_total_a_row(&mut self, target: Target) {
        let shape = self.s.graph.variable(target.variable).shape.clone();
        let &[rows, _] = &shape[..] else { return self.descend(target) };
        let state = Target { variable: self.state(target, Some(&[rows, 1])), ..target };
        let square = self.s.op(UnaryOp::Square, &[target.gradient]);
        let (mean, before) = (self.s.reduce(ReduceOp::Mean, square, &[1], true), self.read(state));
        let total = self.s.op(BinaryOp::Add, &[before, mean]);
        self.write(state, true, mean);
        let scale = self.s.op(UnaryOp::Rsqrt, &[total]);
        let gradient = self.s.op(BinaryOp::Mul, &[target.gradient, scale]);
        self.descend(Target { gradient, ..target });
    }

    /// A new variable that is sharded as the target's is, and by default has its shape.
    fn state(&mut self, target: Target, shape: Option<&[usize]>) -> VariableRef {
        let like = self.s.graph.variable(target.variable).clone();
        let name = format!("state{}", self.s.graph.variables().len());
        self.s.variable(&name, shape.unwrap_or(&like.shape), like.shards)
    }

    fn read(&mut self, Target { variable, ids, .. }: Target) -> Value {
        match ids {
            Some(ids) => self.s.add(Op::Lookup(variable), &[ids]),
            None => self.s.read(variable),
        }
    }

    fn write(&mut self, Target { variable, ids, .. }: Target, adds: bool, value: Value) {
        match (ids, adds) {
            (Some(ids), true) => self.s.update(variable, UpdateKind::ScatterAdd, &[ids, value]),
            (Some(ids), false) => self.s.update(variable, UpdateKind::ScatterAssign, &[ids, value]),
            (None, true) => self.s.update(variable, UpdateKind::Add, &[value]),
            (None, false) => self.s.update(variable, UpdateKind::Assign, &[value]),
        }
    }

    fn rank(&self, value: Value) -> usize {
        self.s.graph.type_of(value).dims.len()
    }
}
