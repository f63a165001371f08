//! The tree of parts behind every exchange.
//!
//! What is exchanged is divided into *stripes*: the shards of one holder, the rows of one owner, or a range of a dense tensor's rows.
//! A *part* is where one aligned subtree of replicas meets for a run of stripes. A *leaf* has a few replicas and every stripe, and an
//! *end* has every replica and one stripe. Each level between them merges subtrees and divides stripes, as a butterfly network does.

use std::collections::BTreeSet;
use std::ops::Range;

use stepwise_program::{Hub, MachineId, OwnerRouting, Place};

use super::hosts::{Loads, Subtree, appoint};
use crate::Costs;
use crate::fan::{aligned_parts, even_ranges};
use crate::place::Incumbents;

/// All that tells one exchange from another that has the same leaves.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(in crate::lower) struct Shape {
    /// Those between the leaves and the ends.
    pub levels: Vec<Level>,
    pub ends: Ends,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(in crate::lower) enum Level {
    /// Subtrees form at most so many groups, and stripes so many sets. One member of each group has its part for each set.
    Relays { groups: usize, sets: usize },
    /// A machine's tasks merge what they have for each end that is on another machine.
    InsideMachines,
    /// Stripes form so many sets, and the last end of each stands for the others.
    Deputies { sets: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(in crate::lower) enum Ends {
    /// One at each of these places.
    At(Vec<Place>),
    /// So many, at the places of the level before.
    Among(usize),
}

impl Shape {
    /// Every leaf deals with each of these places itself.
    pub fn straight_to(ends: impl IntoIterator<Item = Place>) -> Self {
        Self { levels: Vec::new(), ends: Ends::At(ends.into_iter().collect()) }
    }
}

#[derive(Clone)]
pub(in crate::lower) struct Part {
    pub subtree: Subtree,
    pub stripes: Range<usize>,
    pub is_leaf: bool,
    /// The parts among which it divides its stripes, in order, and the stripes of each.
    targets: Vec<(usize, Range<usize>)>,
}

impl Part {
    pub fn place(&self) -> Place {
        self.subtree.place
    }

    pub fn is_end(&self) -> bool {
        self.targets.is_empty()
    }

    /// The stripes of each of its targets.
    pub fn sets(&self) -> impl ExactSizeIterator<Item = Range<usize>> {
        self.targets.iter().map(|(_, stripes)| stripes.clone())
    }
}

pub(in crate::lower) struct Tree {
    /// The leaves first, and each other part after those that it merges.
    parts: Vec<Part>,
}

impl Tree {
    pub fn new(leaves: &[Subtree], shape: &Shape, costs: &Costs, incumbents: &Incumbents) -> Self {
        let stripes = match &shape.ends {
            Ends::At(places) => 0..places.len(),
            Ends::Among(count) => 0..*count,
        };
        let leaf = |leaf: &Subtree| Part {
            subtree: leaf.clone(),
            stripes: stripes.clone(),
            is_leaf: true,
            targets: Vec::new(),
        };
        let (parts, loads) =
            (leaves.iter().map(leaf).collect(), vec![Loads::default(); shape.levels.len() + 1]);
        let mut grower = Grower { parts, shape, loads, costs, incumbents };
        grower.grow(&Vec::from_iter(0..leaves.len()), stripes, 0);
        Self { parts: grower.parts }
    }

    pub fn leaves(&self) -> impl Iterator<Item = &Part> {
        self.parts.iter().take_while(|part| part.is_leaf)
    }

    pub fn subtrees(&self) -> Vec<Subtree> {
        self.leaves().map(|leaf| leaf.subtree.clone()).collect()
    }

    /// The place of each stripe's end.
    pub fn ends(&self) -> impl Iterator<Item = Place> {
        self.parts.iter().filter(|part| part.is_end()).map(Part::place)
    }

    pub fn hubs(&self) -> impl Iterator<Item = Hub> {
        let hub = |part: &Part| match part.place() {
            Place::Agent(machine) => {
                let Range { start, end } = part.subtree.replicas;
                let (replicas, stripe) = ([start as u32, end as u32], part.stripes.start as u32);
                Some(Hub { machine, ends: self.stripes() as u32, is_end: part.is_end(), replicas, stripe })
            }
            Place::Task(_) => None,
        };
        self.parts.iter().filter(|part| !part.is_leaf).filter_map(hub)
    }

    pub fn stripes(&self) -> usize {
        self.parts[0].stripes.len()
    }

    /// How a part divides ids among its targets, if the stripes are their owners. An end keeps them all together.
    pub fn routing(&self, part: &Part) -> OwnerRouting {
        let targets = part.targets.len().max(1);
        let stride = part.stripes.len() / targets;
        assert!(part.sets().all(|set| set.len() == stride), "a hash can divide ids only among like sets");
        OwnerRouting { owners: self.stripes() as u32, stride: stride as u32, targets: targets as u32 }
    }

    /// The same tree, in which the post of each of these machines has all its parts but the leaves.
    pub fn at_posts(&self, homes: &BTreeSet<MachineId>) -> Self {
        let mut parts = self.parts.clone();
        for part in parts.iter_mut().filter(|part| !part.is_leaf && homes.contains(&part.place().machine())) {
            part.subtree.place = Place::Agent(part.place().machine().post());
        }
        Self { parts }
    }

    /// The tree of only some of its stripes, which are numbered afresh.
    pub fn within(&self, kept: Range<usize>) -> Self {
        let clip = |stripes: &Range<usize>| {
            let [start, end] =
                [stripes.start, stripes.end].map(|it| it.clamp(kept.start, kept.end) - kept.start);
            (start < end).then_some(start..end)
        };
        let positions =
            Vec::from_iter((0..self.parts.len()).filter(|&at| clip(&self.parts[at].stripes).is_some()));
        let target = |(at, stripes): &(usize, _)| {
            clip(stripes).map(|it| (positions.partition_point(|other| other < at), it))
        };
        let part = |part: &Part| {
            let (subtree, targets) = (part.subtree.clone(), part.targets.iter().filter_map(target).collect());
            Some(Part { subtree, stripes: clip(&part.stripes)?, is_leaf: part.is_leaf, targets })
        };
        Self { parts: self.parts.iter().filter_map(part).collect() }
    }

    /// Goes from the leaves, which start with their `inputs`, to the ends. `visit` gets what has come to a part, in order of replica,
    /// and gives one thing for each target. The result is all that it gave for the ends.
    pub fn forward<T>(
        &self,
        inputs: impl IntoIterator<Item = Vec<T>>,
        mut visit: impl FnMut(&Part, Vec<T>) -> Vec<T>,
    ) -> Vec<T> {
        let (mut inputs, mut results) = (inputs.into_iter(), Vec::new());
        let mut arrived = Vec::from_iter(self.parts.iter().map(|_| Vec::<(usize, T)>::new()));
        for (at, part) in self.parts.iter().enumerate() {
            arrived[at].sort_by_key(|(first_replica, _)| *first_replica);
            let arrivals = || arrived[at].drain(..).map(|(_, value)| value).collect();
            let outputs = visit(part, inputs.next().unwrap_or_else(arrivals));
            if part.is_end() {
                results.extend(outputs);
                continue;
            }
            assert_eq!(outputs.len(), part.targets.len(), "a part has something for each of its targets");
            for ((target, _), output) in part.targets.iter().zip(outputs) {
                arrived[*target].push((part.subtree.replicas.start, output));
            }
        }
        results
    }

    /// Goes from the ends, which have one value each, to the leaves. `visit` makes a part's value from those of its targets. The
    /// result is the leaves' values.
    pub fn backward<T: Copy>(&self, ends: &[T], mut visit: impl FnMut(&Part, Vec<T>) -> T) -> Vec<T> {
        let mut values = vec![None; self.parts.len()];
        for (at, part) in self.parts.iter().enumerate().rev() {
            let of_targets = part.targets.iter().filter_map(|(target, _)| values[*target]);
            values[at] = Some(if part.is_end() {
                ends[part.stripes.start]
            } else {
                visit(part, of_targets.collect())
            });
        }
        values.into_iter().take(self.leaves().count()).flatten().collect()
    }
}

struct Grower<'a> {
    parts: Vec<Part>,
    shape: &'a Shape,
    /// For each level, and then for the ends.
    loads: Vec<Loads>,
    costs: &'a Costs,
    incumbents: &'a Incumbents,
}

impl Grower<'_> {
    /// Adds all that lies between some parts, which have every replica among them, and the ends of these stripes.
    fn grow(&mut self, column: &[usize], stripes: Range<usize>, depth: usize) {
        let members = Vec::from_iter(column.iter().map(|&part| self.parts[part].subtree.clone()));
        let (all, level) = (0..column.len(), self.shape.levels.get(depth).copied());
        let (groups, sets) = match level {
            Some(Level::Relays { groups, sets }) => (
                aligned_parts(&Vec::from_iter(members.iter().map(|it| it.replicas.start as u32)), groups),
                sets,
            ),
            Some(Level::InsideMachines) => (groups_by_machine(&members), stripes.len()),
            Some(Level::Deputies { sets }) => (vec![all], sets),
            None => (vec![all], stripes.len()),
        };
        let sets = Vec::from_iter(even_ranges(stripes, sets));
        let hosts =
            Vec::from_iter(groups.iter().map(|group| self.hosts(&members[group.clone()], &sets, depth)));
        for (at, set) in sets.into_iter().enumerate() {
            let mut next = Vec::new();
            for (group, hosts) in groups.iter().zip(&hosts) {
                match hosts[at] {
                    Some(host) => next.push(self.add(&column[group.clone()], set.clone(), host)),
                    None => next.extend(&column[group.clone()]),
                }
            }
            if level.is_some() {
                self.grow(&next, set, depth + 1);
            }
        }
    }

    /// The place of a group's part for each set. It has none where that would merge nothing, or would save nothing on any link.
    fn hosts(&mut self, group: &[Subtree], sets: &[Range<usize>], depth: usize) -> Vec<Option<Place>> {
        let (ends, is_end) = (self.parts[0].stripes.len() as u32, depth == self.shape.levels.len());
        let replicas = [group[0].replicas.start as u32, group[group.len() - 1].replicas.end as u32];
        let hub =
            |machine, set: usize| Hub { machine, ends, is_end, replicas, stripe: sets[set].start as u32 };
        let mut among_members = || {
            appoint(group, (sets.len(), hub), &mut self.loads[depth], self.costs, self.incumbents).into_iter()
        };
        match (self.shape.levels.get(depth), &self.shape.ends) {
            (None | Some(Level::Deputies { .. }), Ends::At(ends)) => {
                sets.iter().map(|set| Some(ends[set.end - 1])).collect()
            }
            (Some(_), _) if group.len() == 1 => vec![None; sets.len()],
            (Some(Level::InsideMachines), Ends::At(ends)) => {
                let if_remote = |(host, set): (Place, &Range<usize>)| {
                    (host.machine() != ends[set.start].machine()).then_some(host)
                };
                among_members().zip(sets).map(if_remote).collect()
            }
            _ => among_members().map(Some).collect(),
        }
    }

    /// Adds a part as the next target of each of its sources.
    fn add(&mut self, sources: &[usize], stripes: Range<usize>, place: Place) -> usize {
        let (at, replicas) = (self.parts.len(), |source: &usize| &self.parts[*source].subtree.replicas);
        assert!(
            sources.windows(2).all(|it| replicas(&it[0]).end == replicas(&it[1]).start),
            "no replica is left out"
        );
        let replicas = replicas(&sources[0]).start..replicas(&sources[sources.len() - 1]).end;
        sources.iter().for_each(|&source| self.parts[source].targets.push((at, stripes.clone())));
        self.parts.push(Part {
            subtree: Subtree { replicas, place },
            stripes,
            is_leaf: false,
            targets: Vec::new(),
        });
        at
    }
}

/// The positions of the members of each largest aligned subtree that lies on one machine.
fn groups_by_machine(members: &[Subtree]) -> Vec<Range<usize>> {
    let machines = members.iter().flat_map(|member| member.replicas.clone().map(|_| member.place.machine()));
    let position = |replica| members.partition_point(|member| member.replicas.start < replica);
    let group = |subtree: Subtree| position(subtree.replicas.start)..position(subtree.replicas.end);
    Subtree::on_machines(machines).into_iter().map(group).collect()
}

#[cfg(test)]
mod tests {
    use stepwise_program::MachineId;

    use super::*;
    use crate::rng::Rng;

    /// Up to three levels of relays over machines that have uneven numbers of replicas. Gives the number of those too.
    fn random_tree(rng: &mut Rng) -> (Tree, usize) {
        let runs = (0..2 + rng.below(80) as u32).map(|id| vec![MachineId(id); 1 + rng.below(9)]);
        let machines = Vec::from_iter(runs.flatten());
        let leaves = Subtree::on_machines(machines.iter().copied());
        let (mut levels, mut groups, mut owners) = (Vec::new(), leaves.len(), 1 + rng.below(4));
        for _ in 0..rng.below(4) {
            let sets = 1 + rng.below(4);
            (groups, owners) = (groups.div_ceil(2 + rng.below(6)), owners * sets);
            levels.push(Level::Relays { groups, sets });
        }
        (
            Tree::new(
                &leaves,
                &Shape { levels, ends: Ends::Among(owners) },
                &Costs::default(),
                &Incumbents::default(),
            ),
            machines.len(),
        )
    }

    #[test]
    fn every_end_hears_of_each_replica_once_and_every_part_is_an_aligned_subtree() {
        for seed in 0..300 {
            let rng = &mut Rng(seed);
            let (whole, replicas) = random_tree(rng);
            let first = rng.below(whole.stripes());
            let some = whole.within(first..first + 1 + rng.below(whole.stripes() - first));
            assert!(some.ends().eq(whole.ends().skip(first).take(some.stripes())));
            for tree in [whole, some] {
                let inputs = tree.leaves().map(|leaf| vec![Vec::from_iter(leaf.subtree.replicas.clone())]);
                let heard = tree.forward(inputs, |part, sources| {
                    let Range { start, end } = part.subtree.replicas;
                    let span = (end - start).next_power_of_two();
                    assert!(start % span == 0 && (end == start + span || end == replicas), "seed {seed}");
                    vec![sources.concat(); part.sets().len().max(1)]
                });
                assert_eq!(heard, vec![Vec::from_iter(0..replicas); tree.stripes()], "seed {seed}");
                let counts = tree.backward(&vec![1; tree.stripes()], |_, counts| counts.iter().sum());
                assert_eq!(counts, vec![tree.stripes(); tree.leaves().count()], "seed {seed}");
            }
        }
    }

    #[test]
    fn an_id_reaches_the_same_owner_from_every_leaf() {
        for seed in 0..300 {
            let (tree, _) = random_tree(&mut Rng(seed));
            let (id, owners) = (seed as i64, tree.stripes() as u32);
            let counts = tree.forward(tree.leaves().map(|_| vec![1]), |part, counts: Vec<usize>| {
                let routing = tree.routing(part);
                let taken = |target| if target == routing.target_of(id) { counts.iter().sum() } else { 0 };
                (0..routing.targets).map(taken).collect()
            });
            let owner = OwnerRouting { owners, stride: 1, targets: owners }.target_of(id);
            assert_eq!(counts[owner as usize], tree.leaves().count(), "seed {seed}");
        }
    }
}
