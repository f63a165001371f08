//! Holds every plan to what users' own code needs, whichever pass has moved or repeated work.

use rustc_hash::{FxHashMap, FxHashSet};
use stepwise_graph::ops::Pass;
use stepwise_graph::{GraphError, NodeId, Pure};
use stepwise_program::{Action, Place};

use crate::flow::Flow;
use crate::net::Net;

/// Rule: each replica of a stage runs once, on a task, and its tape never leaves that.
pub(crate) fn check_stages(flow: &Flow, net: &Net) -> Result<(), GraphError> {
    let (mut runs, mut tapes) = (FxHashMap::<NodeId, u32>::default(), FxHashSet::default());
    for work in &net.work {
        let Some(Action::Compute(Pure::Stage(stage))) = &work.action else { continue };
        let count = runs.entry(work.node).or_default();
        *count += 1;
        if stage.gives_tape() {
            tapes.extend(work.outputs().last());
        }
        let is_backward = matches!(stage.pass, Pass::Backward { .. });
        if *count > flow.graph.node(work.node).replicas.unwrap_or(1)
            || !matches!(work.place, Place::Task(_))
            || is_backward && !tapes.contains(&work.inputs[stage.lengths()])
        {
            return Err(flow
                .graph
                .blame(work.node, "it cannot be placed so that it runs once, beside its gradient"));
        }
    }
    Ok(())
}
