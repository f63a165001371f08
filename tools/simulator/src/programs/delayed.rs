//! `towers` with a delay of two steps. Its gradients wait in variables, which for the table are sparse.

use stepwise_graph::ops::{BinaryOp, Choose};
use stepwise_graph::{Initializer, Op, Role, UpdateKind, Value, Variable};
use stepwise_tensor::Tensor;

use super::towers;
use super::{Builder, Program};
use crate::random::Random;

const ROWS: [&str; 2] = ["rows1", "rows2"];
const DENSE: [&str; 2] = ["dense1", "dense2"];

/// The variables in which the gradients of these two wait.
pub fn stages(table: &Variable, weights: &Variable) -> impl Iterator<Item = Variable> + use<> {
    let stage = |name: &str, like: &Variable, role| Variable {
        name: name.into(),
        init: Initializer::Value(Tensor::scalar(-0f32)),
        role,
        ..like.clone()
    };
    let rows = ROWS.map(|name| stage(name, table, Role::Sparse));
    rows.into_iter().chain(DENSE.map(|name| stage(name, weights, Role::State)))
}

pub fn build(g: Builder, random: &mut Random) -> Program {
    with_replicas(g, random.within(1..=6), random)
}

pub fn build_wide(g: Builder, random: &mut Random) -> Program {
    with_replicas(g, random.within(towers::WIDE), random)
}

fn with_replicas(mut g: Builder, replicas: usize, random: &mut Random) -> Program {
    let (losses, fresh) = towers::gradients(&mut g, replicas);
    // A real warm-up ends once. This one comes back now and then, so that faults meet both its ends.
    let (count, one, period) = (g.read("count"), g.constant(1i64), g.constant(random.one_of([3i64, 11])));
    g.update("count", UpdateKind::Add, &[one]);
    let phase = g.pure(BinaryOp::Mod, &[count, period]);
    let is_early = g.pure(BinaryOp::Lt, &[phase, one]);

    let [first, second] = DENSE.map(|name| g.read(name));
    g.update(DENSE[0], UpdateKind::Assign, &[fresh.dense]);
    g.update(DENSE[1], UpdateKind::Assign, &[first]);
    let dense = g.pure(Choose {}, &[is_early, fresh.dense, second]);
    g.update("weights", UpdateKind::Add, &[dense]);

    let (values, blank) = (|ids| Value { output: 1, ..ids }, g.constant(-0f32));
    let first = g.add(Op::ListRows(g.variable(ROWS[0])), &[]);
    for (name, ids) in ROWS.into_iter().zip([fresh.rows, first]) {
        g.update(name, UpdateKind::Assign, &[blank]);
        g.update(name, UpdateKind::ScatterAssign, &[ids, values(ids)]);
    }
    let due = g.add(Op::ListRows(g.variable(ROWS[1])), &[fresh.rows, values(fresh.rows), is_early]);
    towers::apply_rows(&mut g, due);
    Program { name: "delayed towers", step: g.finish(&[losses]), least_ids: replicas - 1, is_fussy: false }
}

/// Treats a sparse variable as it would any other.
pub fn meddle(mut g: Builder, _: &mut Random) -> Program {
    let (rows, whole, own) = (g.lookup("table", g.ids), g.read(ROWS[1]), g.lookup(ROWS[0], g.ids));
    g.update(ROWS[0], UpdateKind::ScatterAdd, &[g.ids, rows]);
    Program { name: "meddle", step: g.finish(&[whole, own]), least_ids: 0, is_fussy: false }
}
