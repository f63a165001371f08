//! The store's calls take effect and are answered in many orders, with late reads repeated, and a fault strikes at each stage.

use stepwise_ledger::format::decode_manifest;
use stepwise_ledger::manifest::{MANIFESTS, fence_path};
use stepwise_protocol::client::{Allowance, Reply, Request, Subject};

use super::backups::lose_log_and_agents;
use super::old_disks::{busy, resting};
use super::repairs::{recovered_history, save_steps};
use super::world::{World, seconds};
use crate::{Effect, Input, StoreCall, TICK};

/// How many orders are tried for each fault at each stage.
const ORDERS: u64 = 4;

/// Moves the store's calls on, one event at a time.
struct Shuffler {
    state: u64,
    answers: Vec<Input>,
    /// The calls of earlier leaders, which may still take effect.
    strays: Vec<Effect>,
    /// Whether the manifests have been listed with the one that saves "b" among them.
    has_had_last_look: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Election,
    LostLog,
    Restart,
    /// Every call that is on its way is said to have failed, and may take effect later.
    Failures,
    Backup,
    LostParts,
    LostHistory,
    LaterFence,
}

impl Shuffler {
    fn new(world: &mut World, order: u64) -> Self {
        world.holds_call = |_| true;
        Self { state: order, answers: Vec::new(), strays: Vec::new(), has_had_last_look: false }
    }

    fn below(&mut self, end: usize) -> usize {
        self.state = self.state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.state >> 33) as usize % end
    }

    fn step(&mut self, world: &mut World) {
        let (calls, answers, strays) = (world.held_calls.len(), self.answers.len(), self.strays.len());
        let at = self.below(calls + answers + strays + 1);
        if at < calls {
            let call = world.held_calls.remove(at);
            let is_look =
                matches!(&call, Effect::Store(_, StoreCall::List(it)) if it.starts_with("manifests/w-"));
            self.has_had_last_look |= is_look && saved_steps(world).contains(&2);
            self.answers.push(world.perform_unheard(call));
        } else if at < calls + answers {
            world.input(self.answers.remove(at - calls));
        } else if at < calls + answers + strays {
            world.perform_unheard(self.strays.remove(at - calls - answers));
        } else {
            world.pass(if self.below(4) == 0 { seconds(2) } else { TICK });
        }
    }

    /// Strikes with a fault of the leader or of its calls.
    fn interrupt(&mut self, world: &mut World, fault: Fault) {
        let (calls, answers) = (std::mem::take(&mut world.held_calls), std::mem::take(&mut self.answers));
        match fault {
            Fault::Election => world.elect(),
            Fault::LostLog => lose_log_and_agents(world),
            Fault::Restart => world.resume(world.ledger.clone()),
            _ => {
                let called =
                    calls.iter().map(|it| if let Effect::Store(id, _) = it { *id } else { panic!() });
                let answered =
                    answers.iter().map(|it| if let Input::Stored(id, _) = it { *id } else { panic!() });
                called.chain(answered).for_each(|id| world.input(Input::Stored(id, Err("it failed".into()))));
            }
        }
        self.strays.extend(calls);
    }

    fn finish(mut self, world: &mut World) {
        self.strays.drain(..).for_each(|call| drop(world.perform_unheard(call)));
        self.answers.drain(..).for_each(|answer| world.input(answer));
        world.holds_call = |_| false;
        world.release_calls();
    }
}

/// For each manifest in the store, the step of its checkpoint.
fn saved_steps(world: &World) -> Vec<u64> {
    let manifests = world.store.iter().filter(|(path, _)| path.starts_with(&format!("{MANIFESTS}w-")));
    manifests.filter_map(|(_, bytes)| Some(decode_manifest(bytes).ok()?.saved_step().0)).collect()
}

/// Saves "b" with a fault after so many events. Says whether it was still early enough for that fault.
fn save_with_fault(fault: Fault, order: u64, stage: usize) -> bool {
    let (mut world, mut client) = busy();
    let allowance = Allowance { memory_bytes: Some(1 << 40), ..Allowance::default() };
    world.call(&mut client, Request::Allow(Subject::EachUser, allowance)).unwrap();
    let (backup, mut shuffler) = (world.store.clone(), Shuffler::new(&mut world, order));
    let call = world.send(&mut client, Request::Save);
    (0..stage).for_each(|_| shuffler.step(&mut world));
    // No leader can see what happens to the store after its last look.
    let (steps, is_answered) = (saved_steps(&world), world.reply(&client, call).is_some());
    match fault {
        _ if is_answered => return false,
        Fault::Backup if shuffler.has_had_last_look => return false,
        Fault::LostParts | Fault::LostHistory | Fault::LaterFence if steps.contains(&2) => return false,
        Fault::Backup => world.put_back(backup),
        Fault::LostParts => {
            world.store.retain(|path, _| backup.contains_key(path) || !path.contains("/parts/"))
        }
        Fault::LostHistory => {
            world.store.retain(|path, _| backup.contains_key(path) || !path.contains("/history/"))
        }
        Fault::LaterFence => _ = world.store.insert(fence_path(world.ledger.serial.token.next()), Vec::new()),
        _ => shuffler.interrupt(&mut world, fault),
    }
    let outcome = (0..150).find_map(|_| {
        shuffler.step(&mut world);
        world.reply(&client, call)
    });
    let (is_saved, case) =
        (matches!(outcome, Some(Ok(Reply::Saved(_)))), format!("{fault:?} {order} {stage}"));
    assert!(!is_saved || fault != Fault::LaterFence, "{case}");
    if !is_saved {
        shuffler.finish(&mut world);
        world.pass(seconds(10));
    }
    world.holds_call = |_| false;
    let history = recovered_history(&mut world);
    assert!(history == ["a", "b"] || !is_saved && history == ["a"], "{case}: {history:?}");
    true
}

fn save_with_faults(faults: &[Fault]) {
    for &fault in faults {
        for order in 0..ORDERS {
            let stages = (0..).take_while(|&stage| save_with_fault(fault, order, stage)).count();
            assert!(stages > 5, "{fault:?} {order}");
        }
    }
}

#[test]
fn a_save_is_acknowledged_only_if_it_is_whole_whenever_the_store_changes() {
    save_with_faults(&[Fault::Backup, Fault::LostParts, Fault::LostHistory, Fault::LaterFence]);
}

#[test]
fn a_save_harms_no_checkpoint_whenever_it_is_interrupted() {
    save_with_faults(&[Fault::Election, Fault::LostLog, Fault::Restart, Fault::Failures]);
}

/// Recovers from a lost log with a fault after so many events, while a client waits. Says whether the recovery had yet to end then.
fn recover_with_fault(fault: Fault, order: u64, stage: usize) -> bool {
    let (mut world, mut client) = resting();
    save_steps(&mut world, &mut client, &["b", "c", "d"]);
    let mut shuffler = Shuffler::new(&mut world, order);
    lose_log_and_agents(&mut world);
    (0..stage).for_each(|_| shuffler.step(&mut world));
    let is_early = world.ledger.workspaces.values().all(|state| state.published.is_none());
    shuffler.interrupt(&mut world, fault);
    let mut reader = world.stranger("reader", None);
    world.send_open(&mut reader);
    (0..60).for_each(|_| shuffler.step(&mut world));
    shuffler.finish(&mut world);
    world.pass(seconds(5));
    let mut reader = world.client("reader");
    assert_eq!(world.history(&mut reader), ["a", "b", "c", "d"], "{fault:?} {order} {stage}");
    assert_eq!(recovered_history(&mut world), ["a", "b", "c", "d"], "{fault:?} {order} {stage}");
    is_early
}

#[test]
fn a_history_comes_back_whole_whenever_its_recovery_is_interrupted() {
    for fault in [Fault::Election, Fault::LostLog, Fault::Restart, Fault::Failures] {
        for order in 0..ORDERS / 2 {
            assert!((0..).take_while(|&stage| recover_with_fault(fault, order, stage)).count() > 10);
        }
    }
}
