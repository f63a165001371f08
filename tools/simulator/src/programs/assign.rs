//! Sets rows of `cells` to values that depend on the feeds alone, so that a client can work them out and upload them instead.

use stepwise_graph::ops::ExpandDims;
use stepwise_graph::{Pure, UpdateKind, Value};

use super::{Builder, Program, WIDTH, vector};
use crate::random::Random;

/// The variable that these programs write.
pub const ASSIGNED: &str = "cells";

/// Sets the rows that it is fed.
pub fn some_rows(mut g: Builder, _: &mut Random) -> Program {
    let ids = g.ids;
    let values = values_for(&mut g, ids);
    g.update(ASSIGNED, UpdateKind::ScatterAssign, &[ids, values]);
    Program { name: "assign some rows", step: g.finish(&[]), least_ids: 1, is_fussy: false }
}

pub fn every_row(mut g: Builder, _: &mut Random) -> Program {
    let ids = vector(&Vec::from_iter(0..g.rows(ASSIGNED) as i64));
    let ids = g.pure(Pure::Constant(ids), &[]);
    let values = values_for(&mut g, ids);
    g.update(ASSIGNED, UpdateKind::Assign, &[values]);
    Program { name: "assign every row", step: g.finish(&[]), least_ids: 0, is_fussy: false }
}

fn values_for(g: &mut Builder, ids: Value) -> Value {
    let column = g.pure(ExpandDims { axes: vec![1] }, &[ids]);
    let row = g.pure(Pure::Constant(vector(&Vec::from_iter(0..WIDTH as i64))), &[]);
    let salt = g.mix(row, g.token);
    g.mix(column, salt)
}
