//! The chain in outline: units that move together are one block, and jobs that run back to back are one stint.

use std::ops::Range;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::place::singles::problem::{Problem, Site, Spot};

pub(super) struct Outline {
    pub blocks: Vec<Block>,
    /// For each unit.
    pub block_of: Vec<usize>,
    /// The most urgent come first.
    pub stints: Vec<Stint>,
    pub parcels: Vec<Parcel>,
}

#[derive(Default)]
pub(super) struct Block {
    /// Where it was at first.
    pub spot: Option<Spot>,
    /// It may go to the tasks that are in all of these. If there are none, it stays.
    pub allowed: SmallVec<[Rc<[usize]>; 2]>,
    pub bytes: u64,
    pub stints: Vec<usize>,
    /// Once for each tensor that they share.
    pub neighbours: Vec<usize>,
}

#[derive(Clone, Default)]
pub(super) struct Stint {
    pub block: usize,
    pub seconds: f64,
    /// How many parcels it waits for.
    pub needs: u32,
    pub parcels: Range<usize>,
}

/// A product that other stints read.
pub(super) struct Parcel {
    pub bytes: u64,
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
        let (stints, stint_of) = join_jobs(problem, &job_blocks);
        let mut outline = Self { blocks, block_of, stints, parcels: Vec::new() };
        outline.connect(problem, &stint_of);
        outline
    }

    fn connect(&mut self, problem: &Problem, stint_of: &[Option<usize>]) {
        let mut parcels = Vec::new();
        for product in &problem.products {
            let Some(maker) = stint_of[product.maker] else { continue };
            let readers = product.readers.iter().filter_map(|&reader| stint_of[reader]);
            let mut readers: SmallVec<[usize; 3]> = readers.filter(|&reader| reader != maker).collect();
            readers.sort_unstable();
            readers.dedup();
            parcels
                .extend((!readers.is_empty()).then_some((maker, Parcel { bytes: product.bytes, readers })));
        }
        parcels.sort_by_key(|(maker, _)| *maker);
        for (index, (maker, parcel)) in parcels.into_iter().enumerate() {
            let Stint { block, parcels, .. } = &mut self.stints[maker];
            *parcels = if Range::is_empty(parcels) { index } else { parcels.start }..index + 1;
            let from = *block;
            for &reader in &parcel.readers {
                self.stints[reader].needs += 1;
                let to = self.stints[reader].block;
                if to != from {
                    self.blocks[from].neighbours.push(to);
                    self.blocks[to].neighbours.push(from);
                }
            }
            self.parcels.push(parcel);
        }
        for (index, stint) in self.stints.iter().enumerate() {
            self.blocks[stint.block].stints.push(index);
        }
    }
}

/// Gives the stints, and the one that each job is in. A job joins the one stint that it waits for if that holds
/// nothing up for long. Jobs off the chain have none, and nor do reads that stay in their block.
fn join_jobs(problem: &Problem, blocks: &[usize]) -> (Vec<Stint>, Vec<Option<usize>>) {
    let trifle = problem.costs.local_hop() / 2.0;
    let (mut stints, mut stint_of) = (Vec::<Stint>::new(), vec![None; problem.jobs.len()]);
    let mut pasts: Vec<Past> = Vec::new();
    for &index in problem.order.iter().filter(|&&job| problem.jobs[job].chained) {
        let (job, block) = (&problem.jobs[index], blocks[index]);
        let mut readers = problem.products[job.outputs.clone()].iter().flat_map(|product| &product.readers);
        if job.is_read && job.inputs.is_empty() && readers.all(|&reader| blocks[reader] == block) {
            continue;
        }
        let inputs = || job.inputs.iter().map(|&input| &problem.products[input]);
        let makers = || inputs().filter_map(|product| stint_of[product.maker]);
        let only = makers().max().filter(|&last: &usize| makers().all(|other| pasts[last].contains(other)));
        let is_private = inputs().all(|product| product.readers.len() == 1);
        let can_join = |&stint: &usize| {
            let Stint { block: own, seconds, .. } = stints[stint];
            own == block && (job.seconds.min(seconds) < trifle || is_private && job.is_update)
        };
        let stint = only.filter(can_join).unwrap_or_else(|| {
            pasts.push(Past::of(stints.len(), makers().map(|maker| &pasts[maker])));
            stints.push(Stint { block, ..Stint::default() });
            stints.len() - 1
        });
        stints[stint].seconds += job.seconds;
        stint_of[index] = Some(stint);
    }
    (stints, stint_of)
}

/// A stint and all that it waits for, however indirectly: a bit for each.
struct Past(Vec<u64>);

impl Past {
    fn of<'a>(stint: usize, makers: impl Iterator<Item = &'a Self>) -> Self {
        let mut words = vec![0; stint / 64 + 1];
        words[stint / 64] = 1 << (stint % 64);
        makers.for_each(|maker| words.iter_mut().zip(&maker.0).for_each(|(own, theirs)| *own |= theirs));
        Self(words)
    }

    fn contains(&self, stint: usize) -> bool {
        self.0[stint / 64] >> (stint % 64) & 1 == 1
    }
}
