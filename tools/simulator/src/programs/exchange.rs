//! Rewrites whole variables from each other, and fails a check in some states. A failure must be reported
//! only for a state that the step would really have seen.

use stepwise_graph::UpdateKind;
use stepwise_graph::ops::{BinaryOp, Check};

use super::{Builder, Program};
use crate::random::Random;

pub fn build(mut g: Builder, random: &mut Random) -> Program {
    let (cells, mirror) = (g.read("cells"), g.lookup("mirror", g.ids));
    let (total, mirrored) = (g.sum(cells, 2), g.sum(mirror, 2));
    let total = g.mix(total, mirrored);
    let mut salt = g.mix(total, g.token);
    // Not behind the check, so a step that fails has usually staged something.
    let image = g.mix(cells, salt);
    g.update("mirror", UpdateKind::Assign, &[image]);
    let is_fussy = random.chance(0.7);
    if is_fussy {
        let (modulus, zero) = (g.constant(7i64), g.constant(0i64));
        let remainder = g.pure(BinaryOp::Mod, &[salt, modulus]);
        let passes = g.pure(BinaryOp::Ne, &[remainder, zero]);
        salt = g.pure(Check { message: "an unlucky state".into() }, &[passes, salt]);
    }
    g.update("count", UpdateKind::Add, &[salt]);
    Program { name: "exchange", step: g.finish(&[total]), least_ids: 0, is_fussy }
}
