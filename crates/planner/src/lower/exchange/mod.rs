//! The exchange: how ids, rows, weights and gradients pass between replicas and the places that hold or own them.
//!
//! Every exchange is a [`Tree`] of parts, whose [`Shape`] gives its levels and its ends. Its forms differ in nothing else.
//!
//! | Exchange | Leaves | Levels on the way | Ends |
//! |---|---|---|---|
//! | Direct rows, and striped weights | Machines | None, or relays | The machines that hold shards |
//! | Flat, and nested | Machines | None, and relays | Owners, among the leaves' machines |
//! | A sum with no owners, and a join | Machines | Relays | Its site, or one of the leaves' machines for each stripe |
//! | Rows that tasks route | Tasks | One inside each machine | The tasks that hold shards |
//! | A sum that tasks share | Replicas, or the tasks that make their terms | None | A task for each stripe |
//! | From a site to owners, and back | The site | None, or deputies | The owners |
//!
//! `routes` takes ids along a tree, and `rows` then brings rows back and sends sums forward by the same routes. `sums` does both for
//! dense tensors. `shape` chooses the levels, `hosts` the machine of each part, and `helpers` the tasks that take parts over from agents.
//!
//! Every part sums an aligned subtree of replicas, so no tree changes a bit.

mod helpers;
mod hosts;
mod routes;
mod rows;
mod shape;
mod sums;
mod tree;

use std::rc::Rc;

use rustc_hash::FxHashMap;

pub(super) use self::helpers::{Load, pooling_saves_bytes};
pub(super) use self::hosts::{Subtree, count_burdened};
pub(super) use self::routes::{Builder, DISTINCT_SHARE, Exchange, ID_BYTES, Junction, Lane, count, sizes};
pub(super) use self::rows::Exchanges;
pub(crate) use self::shape::Breadth;
pub(super) use self::shape::MOST_FLAT_MACHINES;
pub(super) use self::sums::summed_bytes;
pub(super) use self::tree::{Part, Shape, Tree};
use super::Lowering;

/// The trees that have been grown so far, by their leaves and shapes.
pub(super) type Trees = FxHashMap<(Vec<Subtree>, Shape), Rc<Tree>>;

impl Lowering<'_> {
    /// The same leaves and shape always give the same tree, so that all that goes along it can share frames.
    pub(super) fn tree(&mut self, leaves: &[Subtree], shape: Shape) -> Rc<Tree> {
        let (costs, incumbents) = (self.flow.costs, &self.placement.incumbents);
        let grow =
            |(leaves, shape): &(Vec<Subtree>, Shape)| Tree::new(leaves, shape, costs, incumbents).into();
        self.trees.entry((leaves.to_vec(), shape)).or_insert_with_key(grow).clone()
    }
}
