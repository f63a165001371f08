//! Steps shaped like real jobs.

use stepwise_graph::ops::{
    BinaryOp, Concat, Matmul, RandomIntegers, RandomUniform, ReduceOp, Reshape, SigmoidCrossEntropy, UnaryOp,
};
use stepwise_graph::{Context, Gradient, Initializer, Op, Step, UpdateKind, Value, VariableRef};
use stepwise_tensor::{DType, Tensor};

use crate::delay::Delay;
use crate::random_graph::Rng;
use crate::sketch::Sketch;

const MATMUL: Matmul = Matmul { transpose_a: false, transpose_b: false };

/// Towers that look rows up in a table, pass them through three layers, and train everything with Adagrad.
#[derive(Clone, Copy)]
pub struct Ranker {
    pub towers: u32,
    pub rows: usize,
    pub shards: u32,
    pub hidden: usize,
    /// Whether the batch is fed, with a size that varies, or made from a counter.
    pub is_fed: bool,
    pub delay: Option<Delay>,
}

impl Ranker {
    pub const FULL: Self =
        Self { towers: 400, rows: 31_250_000, shards: 80, hidden: 64, is_fed: false, delay: None };
    pub const FEATURES: usize = 26;

    pub fn step(self) -> Step {
        self.step_in(Sketch::default())
    }

    /// The constraint in force in `s` applies to the towers alone.
    pub fn step_in(self, mut s: Sketch) -> Step {
        let inside = std::mem::take(&mut s.context);
        let table = s.variable("table", &[self.rows, 32], self.shards);
        let sizes = [Self::FEATURES * 32 + 13, self.hidden, self.hidden / 2, 1];
        let layer = |n: usize| {
            [("w", &sizes[n..n + 2]), ("b", &sizes[n + 1..n + 2])]
                .map(|(name, shape)| s.variable(&format!("{name}{n}"), shape, 1))
        };
        let layers: Vec<_> = (0..3).map(layer).collect();
        let [ids, numbers, labels] =
            if self.is_fed { self.fed_batch(&mut s) } else { self.made_batch(&mut s, &inside) };
        s.context = inside;
        let rows = s.add(Op::Lookup(table), &[ids]);
        let flat = s.op(Reshape { shape: vec![Some(-1), Some(Self::FEATURES as i64 * 32)] }, &[rows]);
        let mut x = s.op(Concat { axis: 1 }, &[flat, numbers]);
        for (depth, layer) in layers.iter().enumerate() {
            let [w, b] = layer.map(|variable| s.read(variable));
            let product = s.op(MATMUL, &[x, w]);
            x = s.op(BinaryOp::Add, &[product, b]);
            x = if depth < 2 { s.op(UnaryOp::Relu, &[x]) } else { s.reduce(ReduceOp::Sum, x, &[1], false) };
        }
        let losses = s.op(SigmoidCrossEntropy {}, &[x, labels]);
        s.context = Context::default();
        let joined = s.add(Op::Join, &[losses]);
        let loss = s.reduce(ReduceOp::Mean, joined, &[0], false);
        let trained: Vec<VariableRef> = [table].into_iter().chain(layers.into_iter().flatten()).collect();
        let reads: Vec<Value> = trained.iter().map(|&variable| s.read(variable)).collect();
        let gradients = s.graph.gradients(loss, &reads, Context::default()).unwrap();
        for (variable, mut gradient) in trained.into_iter().zip(gradients) {
            if let Some(delay) = self.delay {
                gradient = delay.due(&mut s, variable, gradient);
            }
            adagrad(&mut s, variable, gradient);
        }
        s.step(&[loss])
    }

    fn fed_batch(self, s: &mut Sketch) -> [Value; 3] {
        let ids = s.input("ids", DType::I64, &[None, Some(Self::FEATURES)]);
        let numbers = s.input("numbers", DType::F32, &[None, Some(13)]);
        let labels = s.input("labels", DType::F32, &[None]);
        [ids, numbers, labels].map(|whole| s.add(Op::Split { replicas: self.towers }, &[whole]))
    }

    fn made_batch(self, s: &mut Sketch, inside: &Context) -> [Value; 3] {
        let counter = s.declare("counter", DType::I64, &[], 1, Initializer::Value(Tensor::scalar(0i64)));
        let one = s.constant(Tensor::scalar(1i64));
        s.update(counter, UpdateKind::Add, &[one]);
        s.context = inside.clone();
        let keys = [s.read(counter), s.add(Op::ReplicaIndex { replicas: self.towers }, &[])];
        let shape = vec![Some(16), Some(Self::FEATURES)];
        let ids =
            s.op(RandomIntegers { seed: 1, dtype: DType::I64, shape, low: 0, high: self.rows as i64 }, &keys);
        let numbers =
            s.op(RandomUniform { seed: 2, dtype: DType::F32, shape: vec![Some(16), Some(13)] }, &keys);
        [ids, numbers, s.reduce(ReduceOp::Mean, numbers, &[1], false)]
    }
}

pub fn adagrad(s: &mut Sketch, variable: VariableRef, gradient: Gradient) {
    let declared = s.graph.variable(variable).clone();
    let name = format!("{}/adagrad{}", declared.name, s.graph.variables().len());
    let squares = s.variable(&name, &declared.shape, declared.shards);
    let (ids, gradient, before) = match gradient {
        Gradient::Zero => return,
        Gradient::Dense(gradient) => (None, gradient, s.read(squares)),
        Gradient::Rows { ids, values } => (Some(ids), values, s.add(Op::Lookup(squares), &[ids])),
    };
    let square = s.op(BinaryOp::Mul, &[gradient, gradient]);
    let after = s.op(BinaryOp::Add, &[before, square]);
    let (root, scaled) = (s.op(UnaryOp::Sqrt, &[after]), s.scale(gradient, -0.05));
    let change = s.op(BinaryOp::Div, &[scaled, root]);
    if let Some(ids) = ids {
        s.update(squares, UpdateKind::ScatterAssign, &[ids, after]);
        s.update(variable, UpdateKind::ScatterAdd, &[ids, change]);
    } else {
        s.update(squares, UpdateKind::Assign, &[after]);
        s.update(variable, UpdateKind::Add, &[change]);
    }
}

/// About `operations` distinct operations in `lanes` lanes of uneven cost, which now and then meet.
pub fn irregular(operations: usize, lanes: usize, is_trained: bool) -> Step {
    let (mut s, mut rng) = (Sketch::default(), Rng(7));
    let state = s.variable("state", &[16, 64], 1);
    let start = if is_trained { s.read(state) } else { s.input("x", DType::F32, &[Some(16), Some(64)]) };
    let mut tips: Vec<Value> = (0..lanes).map(|lane| s.scale(start, lane as f32)).collect();
    for n in 0..operations / 3 {
        let (lane, width) = (n % lanes, 64 << rng.below(7));
        let [up, down] = [[64, width], [width, 64]].map(|shape| {
            s.op(
                RandomUniform { seed: width as u64, dtype: DType::F32, shape: shape.map(Some).to_vec() },
                &[],
            )
        });
        let wide = s.op(MATMUL, &[tips[lane], up]);
        let narrow = s.op(MATMUL, &[wide, down]);
        let other = if rng.below(8) == 0 { rng.below(lanes) } else { lane };
        tips[lane] = s.op(BinaryOp::Add, &[narrow, tips[other]]);
    }
    let all = s.op(Concat { axis: 0 }, &tips);
    let total = s.reduce(ReduceOp::Mean, all, &[0, 1], false);
    if is_trained {
        s.update(state, UpdateKind::Add, &[total]);
    }
    s.step(&[total])
}
