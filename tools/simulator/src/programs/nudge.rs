//! Changes just one of the variables that `towers` trains, so that any copy of it that is kept too long shows.

use stepwise_graph::UpdateKind;
use stepwise_graph::ops::UnaryOp;

use super::{Builder, Program};
use crate::random::Random;

pub fn build(mut g: Builder, random: &mut Random) -> Program {
    let name = random.one_of(["table", "squares", "weights"]);
    let before = g.read(name);
    let after = g.pure(UnaryOp::Sigmoid, &[before]);
    g.update(name, UpdateKind::Assign, &[after]);
    Program { name: "nudge", step: g.finish(&[]), least_ids: 0, is_fussy: false }
}
