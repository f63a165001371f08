//! Training in small: replicas look rows up, their gradients are summed, and Adagrad updates a sharded table
//! and dense weights. The sums are of floats, so their order shows in the bits.

use stepwise_graph::ops::{BinaryOp, UnaryOp};
use stepwise_graph::{Op, UpdateKind, Value};

use super::{Builder, Program};
use crate::random::Random;

/// Enough replicas for each of several machines to have some.
pub const WIDE: std::ops::RangeInclusive<usize> = 4..=12;

pub fn build(g: Builder, random: &mut Random) -> Program {
    with_replicas(g, random.within(1..=6))
}

pub fn build_wide(g: Builder, random: &mut Random) -> Program {
    with_replicas(g, random.within(WIDE))
}

pub fn with_replicas(mut g: Builder, replicas: usize) -> Program {
    let (losses, Gradients { dense, rows }) = gradients(&mut g, replicas);
    g.update("weights", UpdateKind::Add, &[dense]);
    apply_rows(&mut g, rows);
    Program { name: "towers", step: g.finish(&[losses]), least_ids: replicas - 1, is_fussy: false }
}

pub struct Gradients {
    pub dense: Value,
    /// The distinct ids of the table's. The next output has their values.
    pub rows: Value,
}

/// The losses, and the sums of the replicas' gradients.
pub fn gradients(g: &mut Builder, replicas: usize) -> (Value, Gradients) {
    let ids = g.add(Op::Split { replicas: replicas as u32 }, &[g.ids]);
    let (rows, weights) = (g.lookup("table", ids), g.read("weights"));
    let logits = g.pure(BinaryOp::Add, &[rows, weights]);
    let errors = g.pure(UnaryOp::Cos, &[logits]);
    let losses = g.add(Op::Join, &[errors]);

    let own = g.sum(errors, 1);
    let dense = g.add(Op::ReplicaSum, &[own]);
    let rows = g.add(Op::SumRows { variable: g.variable("table") }, &[ids, errors]);
    (losses, Gradients { dense, rows })
}

pub fn apply_rows(g: &mut Builder, distinct: Value) {
    let gradient = Value { output: 1, ..distinct };
    let (squared, before) = (g.pure(UnaryOp::Square, &[gradient]), g.lookup("squares", distinct));
    let after = g.pure(BinaryOp::Add, &[before, squared]);
    let scale = g.pure(UnaryOp::Rsqrt, &[after]);
    let change = g.pure(BinaryOp::Mul, &[gradient, scale]);
    g.update("squares", UpdateKind::ScatterAssign, &[distinct, after]);
    g.update("table", UpdateKind::ScatterAdd, &[distinct, change]);
}
