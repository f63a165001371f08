//! Only reads. Later steps may overwrite what it needs before it runs, so it must be given the past.

use super::{Builder, Program};
use crate::random::Random;

pub fn build(mut g: Builder, _: &mut Random) -> Program {
    let fetches = [g.read("cells"), g.lookup("mirror", g.ids), g.read("count"), g.lookup("table", g.ids)];
    Program { name: "observe", step: g.finish(&fetches), least_ids: 1, is_fussy: false }
}
