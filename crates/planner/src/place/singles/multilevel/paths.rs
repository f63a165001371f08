//! Covers the clusters with as few paths as possible, which is known as linear clustering.
//!
//! Each cluster of a path reads from the one before, so none ever waits for another to leave their task. A cut cannot see
//! that: it puts neighbours together even if they are due at the same time.

use super::hypergraph::Hypergraph;
use super::timing::Timing;
use crate::place::singles::problem::Problem;

/// Stands for no vertex.
const NONE: usize = usize::MAX;
/// The search for an augmenting path gives up at this depth, which bounds its time and its stack.
const DEEPEST: usize = 16;

/// For each vertex, the first one of its path. `clusters` has the vertex of each unit.
pub(super) fn cover(problem: &Problem, graph: &Hypergraph, timing: &Timing, clusters: &[u32]) -> Vec<u32> {
    let count = graph.vertices.len();
    let work = |vertex: usize| graph.vertices[vertex].load.total();
    let (order, mut makers) = forward_edges(problem, count, timing, clusters);
    let mut ends = vec![0.0f32; count];
    for &vertex in &order {
        // The input that comes last is the one that should not have to travel.
        makers[vertex].sort_by(|&a, &b| ends[b].total_cmp(&ends[a]).then(a.cmp(&b)));
        makers[vertex].dedup();
        ends[vertex] = makers[vertex].first().map_or(0.0, |&maker| ends[maker]) + work(vertex);
    }
    let mut remaining = vec![0.0f32; count];
    for &vertex in order.iter().rev() {
        let onward = remaining[vertex] + work(vertex);
        makers[vertex].iter().for_each(|&maker| remaining[maker] = remaining[maker].max(onward));
    }
    let mut by_criticality = order.clone();
    by_criticality.sort_by(|&a, &b| (ends[b] + remaining[b]).total_cmp(&(ends[a] + remaining[a])));
    let mut matching = Matching { makers: &makers, followers: vec![NONE; count], visits: vec![NONE; count] };
    for vertex in by_criticality {
        matching.augment(vertex, vertex, DEEPEST);
    }
    let mut firsts: Vec<u32> = (0..count as u32).collect();
    for &vertex in order.iter().filter(|&&vertex| matching.followers[vertex] != NONE) {
        firsts[matching.followers[vertex]] = firsts[vertex];
    }
    firsts
}

/// The vertices in the order in which a step reaches them, and for each the earlier ones that it reads from. In training, the
/// way back follows the same edges.
fn forward_edges(
    problem: &Problem,
    count: usize,
    timing: &Timing,
    clusters: &[u32],
) -> (Vec<usize>, Vec<Vec<usize>>) {
    let vertex_of = |job: usize| problem.jobs[job].unit().map(|unit| clusters[unit] as usize);
    let jobs =
        || (0..problem.jobs.len()).filter_map(|job| Some((job, vertex_of(job)?, problem.jobs[job].seconds)));
    let (mut longest, mut begins) = (vec![0.0f64; count], vec![f64::INFINITY; count]);
    jobs().for_each(|(_, vertex, seconds)| longest[vertex] = longest[vertex].max(seconds));
    // Reads and other trifles could run at any time.
    for (job, vertex, _) in jobs().filter(|&(_, vertex, seconds)| seconds >= longest[vertex] / 4.0) {
        begins[vertex] = begins[vertex].min(timing.earliest_start(job));
    }
    let mut makers = vec![Vec::new(); count];
    for product in &problem.products {
        let Some(maker) = vertex_of(product.maker) else { continue };
        let readers = product.readers.iter().filter_map(|&reader| vertex_of(reader));
        readers
            .filter(|&reader| begins[maker] < begins[reader])
            .for_each(|reader| makers[reader].push(maker));
    }
    let mut order: Vec<usize> = (0..count).collect();
    order.sort_by(|&a, &b| begins[a].total_cmp(&begins[b]));
    (order, makers)
}

/// Gives each vertex at most one follower among its readers, by Kuhn's algorithm.
struct Matching<'a> {
    /// For each vertex, those that it could follow, the best first.
    makers: &'a [Vec<usize>],
    followers: Vec<usize>,
    /// For each vertex, the last search that tried to give it another follower.
    visits: Vec<usize>,
}

impl Matching<'_> {
    /// Finds a maker for a reader to follow, if need be by having other readers follow other makers.
    fn augment(&mut self, reader: usize, search: usize, depth: usize) -> bool {
        let makers = &self.makers[reader];
        let free = makers.iter().find(|&&maker| self.followers[maker] == NONE);
        let found = free.or_else(|| {
            makers.iter().find(|&&maker| {
                depth > 0
                    && std::mem::replace(&mut self.visits[maker], search) != search
                    && self.augment(self.followers[maker], search, depth - 1)
            })
        });
        found.inspect(|&&maker| self.followers[maker] = reader).is_some()
    }
}
