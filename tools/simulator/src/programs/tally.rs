//! Writes without reading or fetching, so nothing but the protocol makes its commit wait for the shards.

use stepwise_graph::UpdateKind;
use stepwise_graph::ops::ExpandDims;

use super::{Builder, Program, WIDTH, vector};
use crate::random::Random;

pub fn build(mut g: Builder, random: &mut Random) -> Program {
    let column = g.pure(ExpandDims { axes: vec![1] }, &[g.ids]);
    let row = g.pure(stepwise_graph::Pure::Constant(vector(&[1; WIDTH])), &[]);
    let salt = g.mix(row, g.token);
    let amounts = g.mix(column, salt);
    g.update(random.one_of(["cells", "mirror"]), UpdateKind::ScatterAdd, &[g.ids, amounts]);
    Program { name: "tally", step: g.finish(&[]), least_ids: 1, is_fussy: false }
}
