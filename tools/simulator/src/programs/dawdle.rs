//! Steps that take a long way round before they touch a variable, so that others overtake them.

use stepwise_graph::ops::{BinaryOp, ExpandDims};
use stepwise_graph::{Pure, UpdateKind, Value};

use super::{Builder, Program, WIDTH, vector};
use crate::random::Random;

/// Only reads, and long after later steps have committed and their writes have been folded in.
pub fn evaluate(mut g: Builder, random: &mut Random) -> Program {
    let ids = late_ids(&mut g, random);
    let fetches = ["cells", "mirror", "table"].map(|name| g.lookup(name, ids));
    Program { name: "evaluate", step: g.finish(&fetches), least_ids: 1, is_fussy: false }
}

/// Writes at once and fetches late, so that its write stays staged while later steps commit, save and fail.
pub fn linger(mut g: Builder, random: &mut Random) -> Program {
    let column = g.pure(ExpandDims { axes: vec![1] }, &[g.ids]);
    let row = g.pure(Pure::Constant(vector(&[1; WIDTH])), &[]);
    let salt = g.mix(row, g.token);
    let amounts = g.mix(column, salt);
    g.update("mirror", UpdateKind::ScatterAdd, &[g.ids, amounts]);
    let ids = late_ids(&mut g, random);
    Program { name: "linger", step: g.finish(&[ids]), least_ids: 1, is_fussy: false }
}

/// The ids as they were fed, after a chain of operations that a random placer sends from task to task.
fn late_ids(g: &mut Builder, random: &mut Random) -> Value {
    let noise = (0..random.within(5..=40)).fold(g.ids, |x, _| g.mix(x, g.token));
    let noisy = g.pure(BinaryOp::Add, &[g.ids, noise]);
    g.pure(BinaryOp::Sub, &[noisy, noise])
}
