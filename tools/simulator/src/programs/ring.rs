//! Rewrites some rows from one another, so that shards which disagree about the past give other bits.

use stepwise_graph::UpdateKind;

use super::{Builder, Program};
use crate::random::Random;

pub fn build(mut g: Builder, random: &mut Random) -> Program {
    let (rows, count) = (g.lookup("cells", g.ids), g.read("count"));
    let total = g.sum(rows, 2);
    let salt = g.mix(total, g.token);
    let mixed = g.mix(rows, salt);
    g.update("cells", UpdateKind::ScatterAssign, &[g.ids, mixed]);
    if random.chance(0.5) {
        g.update("cells", UpdateKind::ScatterAdd, &[g.ids, rows]);
    }
    let one = g.constant(1i64);
    g.update("count", UpdateKind::Add, &[one]);
    Program { name: "ring", step: g.finish(&[rows, count]), least_ids: 0, is_fussy: false }
}
