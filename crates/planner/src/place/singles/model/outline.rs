//! A step in outline: units that move together are one block, and jobs that run back to back are one segment.

use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::place::singles::problem::{Problem, Site, Spot};

pub(in crate::place::singles) struct Outline {
    pub blocks: Vec<Block>,
    /// For each unit.
    pub block_of: Vec<usize>,
    /// The most urgent come first.
    pub segments: Vec<Segment>,
    pub outputs: Vec<Output>,
    /// Every tensor that passes between blocks, whether segments wait for it or not.
    pub flows: Vec<Flow>,
    /// Whether the segments cover only the chain from variables to their updates, and not the whole step.
    pub is_chain: bool,
}

#[derive(Default)]
pub(in crate::place::singles) struct Block {
    /// Where it was at first.
    pub spot: Option<Spot>,
    /// It may go to the tasks that are in all of these. If there are none, it stays.
    pub allowed: SmallVec<[Rc<[usize]>; 2]>,
    pub bytes: u64,
    /// All its work, on an ordinary task.
    pub seconds: f64,
    pub segments: Vec<usize>,
    /// Once for each tensor that they share.
    pub neighbours: Vec<usize>,
}

impl Block {
    pub fn is_movable(&self) -> bool {
        !self.allowed.is_empty() && self.allowed.iter().all(|tasks| tasks.len() > 1)
    }
}

#[derive(Clone, Default)]
pub(in crate::place::singles) struct Segment {
    pub block: usize,
    pub seconds: f64,
    /// How many outputs it waits for.
    pub needs: u32,
    pub outputs: Range<usize>,
}

/// A product that other segments read.
pub(in crate::place::singles) struct Output {
    pub bytes: u64,
    pub readers: SmallVec<[usize; 3]>,
}

/// A product that other blocks read.
pub(in crate::place::singles) struct Flow {
    pub product: usize,
    pub maker: usize,
    pub readers: SmallVec<[usize; 3]>,
}

impl Outline {
    /// `clusters` and `assignment` are for each unit. Those that are alike in both make a block.
    pub fn new(problem: &Problem, clusters: &[u32], assignment: &[usize]) -> Self {
        let (mut blocks, mut numbers) = (Vec::<Block>::new(), FxHashMap::default());
        let mut block_at = |cluster: Option<u32>, spot: Spot| {
            *numbers.entry((cluster, spot)).or_insert_with(|| {
                blocks.push(Block { spot: Some(spot), ..Block::default() });
                blocks.len() - 1
            })
        };
        let block_of: Vec<usize> = clusters
            .iter()
            .zip(assignment)
            .map(|(&cluster, &task)| block_at(Some(cluster), Spot::Task(task)))
            .collect();
        let job_blocks: Vec<usize> = (problem.jobs.iter())
            .map(|job| match job.site {
                Site::Unit(unit) => block_of[unit],
                Site::Fixed(spot) => block_at(None, spot),
            })
            .collect();
        for (unit, &block) in problem.units.iter().zip(&block_of) {
            let block = &mut blocks[block];
            block.bytes = block.bytes.saturating_add(unit.bytes);
            if !block.allowed.iter().any(|tasks| Rc::ptr_eq(tasks, &unit.tasks)) {
                block.allowed.push(unit.tasks.clone());
            }
        }
        problem.jobs.iter().zip(&job_blocks).for_each(|(job, &block)| blocks[block].seconds += job.seconds);
        let is_chain = is_limited_by_chain(problem);
        let (segments, segment_of) = join_jobs(problem, &job_blocks, is_chain);
        let mut outline =
            Self { blocks, block_of, segments, outputs: Vec::new(), flows: Vec::new(), is_chain };
        outline.connect(problem, &segment_of);
        outline.find_flows(problem, &job_blocks);
        outline
    }

    fn find_flows(&mut self, problem: &Problem, job_blocks: &[usize]) {
        for (index, product) in problem.products.iter().enumerate() {
            let maker = job_blocks[product.maker];
            let readers = product.readers.iter().map(|&reader| job_blocks[reader]);
            let mut readers: SmallVec<[usize; 3]> = readers.filter(|&reader| reader != maker).collect();
            readers.sort_unstable();
            readers.dedup();
            for &reader in &readers {
                self.blocks[maker].neighbours.push(reader);
                self.blocks[reader].neighbours.push(maker);
            }
            self.flows.extend((!readers.is_empty()).then_some(Flow { product: index, maker, readers }));
        }
    }

    fn connect(&mut self, problem: &Problem, segment_of: &[Option<usize>]) {
        let mut outputs = Vec::new();
        for product in &problem.products {
            let Some(maker) = segment_of[product.maker] else { continue };
            let readers = product.readers.iter().filter_map(|&reader| segment_of[reader]);
            let mut readers: SmallVec<[usize; 3]> = readers.filter(|&reader| reader != maker).collect();
            readers.sort_unstable();
            readers.dedup();
            outputs
                .extend((!readers.is_empty()).then_some((maker, Output { bytes: product.bytes, readers })));
        }
        outputs.sort_by_key(|(maker, _)| *maker);
        for (index, (maker, output)) in outputs.into_iter().enumerate() {
            let outputs = &mut self.segments[maker].outputs;
            *outputs = if Range::is_empty(outputs) { index } else { outputs.start }..index + 1;
            for &reader in &output.readers {
                self.segments[reader].needs += 1;
            }
            self.outputs.push(output);
        }
        for (index, segment) in self.segments.iter().enumerate() {
            self.blocks[segment.block].segments.push(index);
        }
    }
}

/// Whether the path from variables to their updates limits the pace more than that through a whole step does. Steps take
/// the first one at a time, and the second as many at once as are in flight.
fn is_limited_by_chain(problem: &Problem) -> bool {
    let (mut ends, mut longest) = (Vec::<[f64; 2]>::new(), [0.0f64; 2]);
    for job in &problem.jobs {
        let start = |path: usize| {
            job.inputs.iter().map(|&input| ends[problem.products[input].maker][path]).fold(0.0, f64::max)
        };
        let [chain, whole] = [if job.chained { start(0) + job.seconds } else { 0.0 }, start(1) + job.seconds];
        longest = [longest[0].max(if job.is_update { chain } else { 0.0 }), longest[1].max(whole)];
        ends.push([chain, whole]);
    }
    longest[0] * f64::from(problem.costs.steps_in_flight) > longest[1] * f64::from(problem.overlap)
}

/// Gives the segments, and the one that each job is in. A job joins the one segment that it waits for if that holds
/// nothing up for long. Reads that stay in their block have none, and nor do jobs off the chain if `is_chain`.
fn join_jobs(problem: &Problem, blocks: &[usize], is_chain: bool) -> (Vec<Segment>, Vec<Option<usize>>) {
    let brief = problem.costs.local_hop() / 2.0;
    let (mut segments, mut segment_of) = (Vec::<Segment>::new(), vec![None; problem.jobs.len()]);
    let mut pasts: Vec<Past> = Vec::new();
    for &index in problem.order.iter().filter(|&&job| problem.jobs[job].chained || !is_chain) {
        let (job, block) = (&problem.jobs[index], blocks[index]);
        let mut readers = problem.products[job.outputs.clone()].iter().flat_map(|product| &product.readers);
        if job.is_read && job.inputs.is_empty() && readers.all(|&reader| blocks[reader] == block) {
            continue;
        }
        let inputs = || job.inputs.iter().map(|&input| &problem.products[input]);
        let makers = || inputs().filter_map(|product| segment_of[product.maker]);
        let only = makers().max().filter(|&last: &usize| makers().all(|other| pasts[last].contains(other)));
        let is_private = inputs().all(|product| product.readers.len() == 1);
        let can_join = |&segment: &usize| {
            let Segment { block: own, seconds, .. } = segments[segment];
            own == block && (job.seconds.min(seconds) < brief || is_private && job.is_update)
        };
        let segment = only.filter(can_join).unwrap_or_else(|| {
            pasts.push(Past::of(segments.len(), makers().map(|maker| &pasts[maker])));
            segments.push(Segment { block, ..Segment::default() });
            segments.len() - 1
        });
        segments[segment].seconds += job.seconds;
        segment_of[index] = Some(segment);
    }
    (segments, segment_of)
}

/// A segment and what it waits for, however indirectly: a bit for each.
struct Past {
    segment: usize,
    words: Vec<u64>,
}

/// Only the first so many segments have their past followed, which bounds its memory.
const MOST_FOLLOWED: usize = 8192;

impl Past {
    fn of<'a>(segment: usize, makers: impl Iterator<Item = &'a Self>) -> Self {
        let mut words = vec![0; if segment < MOST_FOLLOWED { segment / 64 + 1 } else { 0 }];
        words.last_mut().into_iter().for_each(|word| *word = 1 << (segment % 64));
        makers.for_each(|maker| words.iter_mut().zip(&maker.words).for_each(|(own, theirs)| *own |= theirs));
        Self { segment, words }
    }

    fn contains(&self, segment: usize) -> bool {
        segment == self.segment
            || self.words.get(segment / 64).is_some_and(|word| word >> (segment % 64) & 1 == 1)
    }
}
