//! Writes a variable that may be dropped under it at any time, and has to be made again.

use stepwise_graph::UpdateKind;

use super::{Builder, Program, SCRATCH};
use crate::random::Random;

pub fn build(mut g: Builder, _: &mut Random) -> Program {
    let count = g.read("count");
    let mixed = g.mix(count, g.token);
    g.update(SCRATCH, UpdateKind::Assign, &[mixed]);
    g.update("count", UpdateKind::Assign, &[mixed]);
    Program { name: "scribble", step: g.finish(&[count]), least_ids: 0, is_fussy: false }
}
