//! Two clusters share a store that keeps being put back from backups, while they lose their logs and their agents.
//!
//! The simulator has one cluster and no memos, so these are drawn at random here instead. Each seed always does the same.

use stepwise_ledger::Ledger;
use stepwise_program::Placer;
use stepwise_protocol::client::{CallId, CompiledId, Reply, Request};
use stepwise_protocol::control::Memo;
use stepwise_tensor::Tensor;
use twox_hash::XxHash3_64;

use super::fence::lose_log;
use super::world::backups::{Store, in_new_life};
use super::world::{Client, Outcome, World, adding, seconds, step};
use crate::TICK;

const ACTIONS: u64 = 24;

struct Cluster {
    world: World,
    disks: Vec<Ledger>,
    memos: Vec<Option<Box<Memo>>>,
}

/// Gives no outcome if the call goes with its leader.
fn outcome(world: &mut World, client: &Client, call: CallId) -> Option<Outcome> {
    (0..40).find_map(|_| {
        let outcome = world.reply(client, call);
        world.pass(TICK);
        outcome
    })
}

/// Makes the calls in a new session, and says whether they all succeeded.
fn succeeds(world: &mut World, requests: impl IntoIterator<Item = Request>) -> bool {
    let mut client = world.stranger("unnamed-run", None);
    let open = world.send_open(&mut client);
    let Some(Ok(Reply::Opened { .. })) = outcome(world, &client, open) else { return false };
    let compile =
        Request::Compile(CompiledId(0), Box::new(adding("v", Tensor::scalar(0i64), 4)), Placer::Cost);
    [compile].into_iter().chain(requests).all(|request| {
        let call = world.send(&mut client, request);
        matches!(outcome(world, &client, call), Some(Ok(_)))
    })
}

/// Gives how many saves it found again.
fn run(seed: u64) -> usize {
    let mut draws = (0u64..).map(|at| XxHash3_64::oneshot_with_seed(seed, &at.to_le_bytes()) as usize);
    let mut below = |bound: usize| draws.next().unwrap() % bound;
    let first = World::new();
    let mut second = first.second_cluster(["master", "other"][below(2)]);
    second.ledger = Ledger::default();
    let mut store = first.store.clone();
    let mut clusters = vec![Cluster { world: first, disks: Vec::new(), memos: Vec::new() }];
    let (mut second, mut backups) = (Some(second), vec![store.clone()]);
    // The steps whose saves were acknowledged since the store last went back, and since a drop was last asked for.
    let (mut saved, mut checked, mut story) = (Vec::new(), 0, Vec::new());
    for action in 0..ACTIONS {
        let at = below(clusters.len());
        let Cluster { world, disks, memos } = &mut clusters[at];
        world.store = Store::clone(&store);
        disks.push(world.ledger.clone());
        memos.push(world.agents[0].memo.clone());
        let kind = below(12);
        story.push((at, kind));
        match kind {
            0..=2 => {
                let key = format!("step-{action}");
                saved.extend(succeeds(world, [step(&key, 1, 0), Request::Save]).then_some(key));
            }
            3 => {
                saved.clear();
                succeeds(world, [Request::DropWorkspace]);
            }
            4 => world.elect(),
            5 => world.resume(disks[below(disks.len())].clone()),
            6 | 7 => {
                (0..3).for_each(|machine| world.reboot(machine));
                world.agents[0].memo = memos[below(memos.len())].clone().filter(|_| kind == 7);
                lose_log(world);
            }
            8 => world.pass(seconds(6)),
            9 | 10 => {
                saved.clear();
                let backup = backups[below(backups.len())].clone();
                world.store = if below(3) == 0 { backup } else { in_new_life(backup) };
            }
            _ => {
                if let Some(mut world) = second.take() {
                    world.store = Store::clone(&store);
                    world.elect();
                    clusters.push(Cluster { world, disks: Vec::new(), memos: Vec::new() });
                    store = clusters[1].world.store.clone();
                }
                continue;
            }
        }
        store = world.store.clone();
        backups.push(store.clone());
        if !saved.is_empty() {
            let mut reader = world.second_cluster("reader");
            assert!(reader.ledger.damaged.is_empty(), "seed {seed}: {:?}: {story:?}", reader.ledger.damaged);
            let mut client = reader.client("reader");
            let history = reader.history(&mut client);
            assert!(saved.iter().all(|key| history.contains(key)), "seed {seed} lost {saved:?}: {story:?}");
            reader
                .run(&mut client, "loads")
                .unwrap_or_else(|error| panic!("seed {seed}: {error}: {story:?}"));
            checked += 1;
        }
    }
    checked
}

#[test]
fn no_save_is_lost_but_by_putting_the_store_back_or_by_a_drop() {
    assert!((0..100).map(run).sum::<usize>() > 100, "few saves were acknowledged");
}

#[test]
#[ignore = "it takes minutes"]
fn nor_is_any_in_many_more_seeds() {
    std::thread::scope(|scope| {
        for first in 100..104 {
            scope.spawn(move || {
                let seeds = (first..10_000).step_by(4);
                let failed = seeds.filter(|&seed| std::panic::catch_unwind(|| run(seed)).is_err());
                assert_eq!(failed.count(), 0);
            });
        }
    });
}
