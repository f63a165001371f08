//! Says where each copy of a shard should be. These are pure functions of the machines and the catalog.
//!
//! Any set of holders has [`Flaws`], and these are ordered. A shard keeps the holders that have the least, and gets a new copy
//! whenever that would lessen them. So repair, a drain, the return from a compute task and the flight from a slow machine are one
//! rule, and in a cluster that stays as it is they come to an end. `levelling` then evens out the shards that have no flaw.

mod levelling;
#[cfg(test)]
mod tests;

use stepwise_program::TaskId;

pub(super) use self::levelling::{Group, Host, Transfer, Unit, level};

/// What a task is like, as a place for one shard.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Site<'a> {
    pub zone: &'a str,
    pub is_draining: bool,
    /// Whether its drain has a deadline.
    pub has_notice: bool,
    /// Whether it is a compute task, on which nobody has asked for the shard.
    pub is_exposed: bool,
    /// Whether it is too slow even for a standby.
    pub is_crawling: bool,
    /// Whether steps keep losing time to it: it is late, or there is no way round its failing links.
    pub is_evacuated: bool,
}

/// What is wrong with a set of holders, the gravest first. Each number counts copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Flaws {
    pub missing: usize,
    pub draining: usize,
    pub is_in_one_zone: bool,
    pub exposed: usize,
    pub crawling: usize,
    pub evacuated: usize,
}

/// How badly a shard needs a new copy, the worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Danger {
    /// All its copies are on machines that have been given notice.
    Doomed,
    /// It has too few copies.
    Short,
    /// All its copies are on machines that are expected to go: compute machines, or those that are being drained.
    Adrift,
    /// A drain waits for it, or the loss of one zone would take it.
    Misplaced,
    /// It is safe enough, but could be safer or faster.
    Slight,
}

/// One shard's needs.
pub(super) struct Layout<'a, F> {
    pub copies: usize,
    pub has_zones: bool,
    /// Its home, and then its standbys.
    pub holders: &'a [TaskId],
    pub site: F,
}

impl<'s, F: Fn(TaskId) -> Site<'s>> Layout<'_, F> {
    /// The flaws of these holders, which are on different machines. A crawling home has none at first, since it may hand over.
    pub fn flaws(&self, holders: &[TaskId]) -> Flaws {
        let mut flaws = Flaws { missing: self.copies.saturating_sub(holders.len()), ..Flaws::default() };
        let mut first_zone = None;
        flaws.is_in_one_zone = self.has_zones && holders.len() > 1;
        for &task in holders {
            let site = (self.site)(task);
            flaws.is_in_one_zone &= *first_zone.get_or_insert(site.zone) == site.zone;
            flaws.draining += usize::from(site.is_draining);
            flaws.exposed += usize::from(site.is_exposed);
            flaws.crawling += usize::from(site.is_crawling && task != self.holders[0]);
            flaws.evacuated += usize::from(site.is_evacuated);
        }
        flaws
    }

    /// The flaws that would be left if it dropped the copies that it has to spare.
    pub fn least_flaws(&self) -> Flaws {
        if self.has_spares() { self.flaws(&self.kept(None, None)) } else { self.flaws(self.holders) }
    }

    fn has_spares(&self) -> bool {
        self.holders.len() > self.copies || !are_apart(self.holders)
    }

    /// None if it has no flaw.
    pub fn danger(&self) -> Option<Danger> {
        let flaws = self.least_flaws();
        let is_going = |&task: &TaskId| matches!((self.site)(task), it if it.is_draining || it.is_exposed);
        if flaws == Flaws::default() {
            None
        } else if self.holders.iter().all(|&task| (self.site)(task).has_notice) {
            Some(Danger::Doomed)
        } else if flaws.missing > 0 {
            Some(Danger::Short)
        } else if self.holders.iter().all(is_going) {
            Some(Danger::Adrift)
        } else if flaws.draining > 0 || flaws.is_in_one_zone {
            Some(Danger::Misplaced)
        } else {
            Some(Danger::Slight)
        }
    }

    /// The holders to keep, in their present order. They include the `home` that has been asked for, and the `standby` if that
    /// is as safe. Among equals the present home stays, unless another is to take its place.
    pub fn kept(&self, home: Option<TaskId>, standby: Option<TaskId>) -> Vec<TaskId> {
        if !self.has_spares() {
            return self.holders.to_vec();
        }
        let choices = (1..=self.copies).flat_map(|count| subsets(self.holders, count));
        let rank = |kept: &Vec<TaskId>| {
            let Flaws { missing, draining, is_in_one_zone, .. } = self.flaws(kept);
            let on_notice = kept.iter().filter(|&&task| (self.site)(task).has_notice).count();
            (
                home.is_some_and(|home| !kept.contains(&home)),
                (missing, draining, on_notice, is_in_one_zone),
                standby.is_some_and(|standby| !kept.contains(&standby)),
                self.flaws(kept),
                kept.contains(&self.holders[0]) != home.is_none_or(|home| home == self.holders[0]),
            )
        };
        choices.min_by_key(rank).expect("a shard has a home")
    }

    /// The sets of holders that a new copy could complete, the most promising first.
    pub fn stayers(&self) -> Vec<Vec<TaskId>> {
        let mut stayers = subsets(self.holders, self.copies - 1);
        stayers.sort_by_key(|staying| self.flaws(staying));
        stayers
    }

    /// The flaws that it would have with these holders and a new one, if those are fewer than it has.
    pub fn gain(&self, staying: &[TaskId], new: TaskId) -> Option<Flaws> {
        Some(self.flaws(&[staying, &[new]].concat())).filter(|&flaws| flaws < self.least_flaws())
    }
}

fn are_apart(holders: &[TaskId]) -> bool {
    (0..holders.len()).all(|at| holders[..at].iter().all(|other| other.machine != holders[at].machine))
}

/// Each way to take so many holders on different machines. Those with the earlier ones come first.
fn subsets(holders: &[TaskId], count: usize) -> Vec<Vec<TaskId>> {
    if count == 0 {
        return vec![Vec::new()];
    }
    let from = |at: usize| {
        subsets(&holders[at + 1..], count - 1).into_iter().map(move |rest| [vec![holders[at]], rest].concat())
    };
    (0..holders.len()).flat_map(from).filter(|subset| are_apart(subset)).collect()
}
