//! Puts each small operation with the large one that it serves.
//!
//! A cut is the same whether a layer's activation function runs with the layer or with one of its readers. But there it is a
//! detour on the way to the other readers. So this goes by the direction of the edges: a small operation stays with the maker of
//! its inputs if they have only one and it does not enlarge them, and otherwise goes to its costliest reader.

use crate::place::singles::problem::{Job, Problem};

/// An operation that takes as long as this many hops may be worth a task of its own, however large its tensors are.
const MOST_HOPS: f64 = 2.0;

/// For each unit, the one that leads its group.
pub(super) fn groups(problem: &Problem) -> Vec<u32> {
    let small = problem.jobs.iter().filter_map(|job| Some((job, job.unit()?)));
    let small: Vec<_> = small.filter(|&(job, unit)| is_small(problem, job, unit)).collect();
    let mut leaders: Vec<Option<usize>> = (0..problem.units.len()).map(Some).collect();
    for &(job, unit) in &small {
        let inputs = job.inputs.iter().map(|&input| &problem.products[input]);
        let inputs = inputs.filter(|input| !problem.jobs[input.maker].is_read);
        let largest = inputs.clone().map(|input| input.bytes).max().unwrap_or(0);
        let outputs = &problem.products[job.outputs.clone()];
        let enlarges = outputs.iter().any(|output| output.bytes > largest);
        let mut makers = inputs.map(|input| leaders[problem.jobs[input.maker].unit()?]);
        let first = makers.next().flatten();
        leaders[unit] = first.filter(|_| !enlarges && makers.all(|other| other == first));
    }
    for &(job, unit) in small.iter().rev() {
        let readers = problem.products[job.outputs.clone()].iter().flat_map(|output| &output.readers);
        let costliest =
            readers.map(|&reader| &problem.jobs[reader]).max_by(|a, b| a.seconds.total_cmp(&b.seconds));
        leaders[unit] = leaders[unit].or(costliest.and_then(|reader| leaders[reader.unit()?])).or(Some(unit));
    }
    leaders.into_iter().flatten().map(|leader| leader as u32).collect()
}

/// Whether a job is free to move by itself, and takes no longer than handing its tensors over would.
fn is_small(problem: &Problem, job: &Job, unit: usize) -> bool {
    let (unit, costs) = (&problem.units[unit], problem.costs);
    let tensors = job.inputs.iter().copied().chain(job.outputs.clone());
    let handover: f64 = tensors.map(|tensor| problem.products[tensor].handover_seconds).sum();
    let most_seconds = (handover + costs.message_seconds / 4.0).min(MOST_HOPS * costs.local_hop());
    unit.jobs.len() == 1 && unit.tasks.len() > 1 && job.seconds < most_seconds
}
