//! The leader's decisions, for one term.
//!
//! Inputs only take note of what happened. [`Coordinator::effects`] then moves each workspace that they
//! concern as far as it can go, so a burst of reports costs one record and a burst of faults one epoch.
//!
//! `connections` takes in what arrives, and passes most of it to a `workspace`. That wires together six parts, each a struct
//! that owns its state: `steps`, `plans`, `snapshots`, `shards`, `monitoring` and `durability`. Each imports only those that
//! come after it in that list, which `tests/layers.rs` checks.
//!
//! Beneath them all is the `context`. Whatever a part decides changes the ledger there, and whatever it says waits in the
//! `outbox` until that change is durable. The context also has what all workspaces share: the `cluster` and its `health`,
//! the limits on `sharing` it, and the calls to the `planner`.
//!
//! The code that keeps each of the protocol's rules is marked with a comment that starts `Rule:`.

/// Logs an event of a workspace, with its name, its epoch and its last committed step.
macro_rules! log_in {
    ($level:ident, $state:expr, $($event:tt)+) => {{
        let (metadata, epoch) = (&$state.metadata, $state.epoch.0);
        tracing::$level!(workspace = metadata.name, epoch, step = metadata.head.0, $($event)+)
    }};
}

mod cluster;
mod connections;
mod context;
mod durability;
mod health;
mod io;
mod late_calls;
mod monitoring;
mod needs;
mod outbox;
mod parcels;
mod planner;
mod plans;
mod settings;
mod shards;
mod sharing;
mod snapshots;
mod steps;
mod store_jobs;
#[cfg(test)]
mod tests;
mod wait;
mod workspace;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use io::{ConnectionId, Effect, Input, StoreCallId};
pub use planner::job::{PlanClaim, PlanJob, Planned};
pub use settings::{Leadership, Settings};
pub use sharing::strikes::Payer;
use stepwise_ledger::Ledger;
use stepwise_ledger::change::Change;
use stepwise_protocol::client::Subject;
use stepwise_protocol::{ClusterId, StoreIdentity, WorkspaceId, without_file_names};

use self::cluster::members::Machine;
use self::connections::client::{Binding, Client};
use self::context::Context;
use self::durability::ClusterDurability;
use self::outbox::Caller;
use self::shards::HomeFinder;
pub use self::store_jobs::{StoreCall, StoreJob, StoreOutput};
use self::workspace::Workspace;

/// How often a coordinator wants an [`Input::Tick`].
pub const TICK: Duration = Duration::from_millis(50);
/// A longer gap between two inputs was a stall of the leader's own, and counts for only this much.
const LONGEST_GAP: Duration = Duration::from_millis(250);

/// Everything that the leader decides.
///
/// Its driver makes one on winning a term, and drops it, with every connection that it knew and every
/// answer that it still awaited, on losing the term.
#[derive(Debug)]
pub struct Coordinator {
    cx: Context,
    workspaces: BTreeMap<WorkspaceId, Workspace>,
    /// The workspaces that something has happened to since the last call of `effects`.
    dirty: BTreeSet<WorkspaceId>,
    clients: BTreeMap<ConnectionId, Client>,
    /// The clients whose `Open` is not yet answered.
    opening: BTreeSet<ConnectionId>,
    durability: ClusterDurability,
    home_finder: HomeFinder,
    payer: Payer,
    /// The driver's time at the last input.
    last_input: Duration,
}

impl Coordinator {
    /// Starts from a copy of the ledger, taken once every record of earlier terms has been applied. `now` is
    /// the time since any fixed moment, on a monotonic clock.
    pub fn new(ledger: Ledger, leadership: Leadership, settings: Settings, now: Duration) -> Self {
        let durability = ClusterDurability::new(&ledger);
        let mut cx = Context::new(ledger, leadership, settings);
        cx.record(if cx.ledger.recovered {
            Change::Term
        } else {
            Change::Found(ClusterId(cx.leadership.seed))
        });
        cx.members.follows_election = cx.ledger.bootstrap == cx.leadership.bootstrap;
        if !cx.members.follows_election {
            cx.record(Change::Resumed { bootstrap: cx.leadership.bootstrap });
        }
        cx.members.room_owed_since = cx.ledger.has_unplaced_workspace().then_some(cx.now);
        cx.store_error = cx.store_refusal();
        cx.inherit_absences();
        cx.members.machines.resize_with(cx.ledger.machines.len(), Machine::default);
        cx.members.by_name = cx.named_machines().map(|(id, entry)| (entry.name.clone(), id)).collect();
        let mut coordinator = Self {
            workspaces: cx.ledger.workspaces.keys().map(|&id| (id, Workspace::new(&cx, id))).collect(),
            cx,
            dirty: BTreeSet::new(),
            clients: BTreeMap::new(),
            opening: BTreeSet::new(),
            durability,
            home_finder: HomeFinder::default(),
            payer: Payer::default(),
            last_input: now,
        };
        coordinator.tick();
        coordinator
    }

    /// Has it show from now on whom it is working for.
    pub fn show_payer_in(&mut self, payer: Payer) {
        self.payer = payer;
    }

    /// Takes in one event.
    pub fn handle(&mut self, now: Duration, input: Input) {
        self.payer.set(self.payer_for(&input));
        let gap = now.saturating_sub(self.last_input);
        self.cx.now += gap.min(LONGEST_GAP);
        if gap >= 2 * TICK {
            self.cx.delays.note_leader_pause(gap - TICK, gap.saturating_sub(LONGEST_GAP), self.cx.now);
        }
        self.last_input = self.last_input.max(now);
        if self.cx.is_resigning && !matches!(input, Input::Applied(_)) {
            return;
        }
        match input {
            Input::ClientConnected(connection, user) => self.client_connected(connection, user),
            Input::Refused(connection, call, error) => self.cx.out.refuse(Caller { connection, call }, error),
            Input::Request(connection, call, request) => self.request(Caller { connection, call }, request),
            Input::Backlogged(connection, is_behind) => self.backlogged(connection, is_behind),
            Input::Report(connection, report) => self.report(connection, report),
            Input::Arriving(connection) => self.report_arriving(connection),
            Input::Queued(connection) => {
                if let Some(machine) = self.cx.members.by_connection.get(&connection) {
                    self.cx.members.machines[machine.index()].heard = Some(self.cx.now);
                }
            }
            Input::Taking(connection) => self.commands_taken(connection),
            Input::Disconnected(connection) => match self.cx.members.by_connection.get(&connection) {
                Some(&machine) => self.lose(machine),
                None => self.client_left(connection),
            },
            Input::Applied(applied) => {
                self.cx.out.applied(applied);
                while let Some((id, change_count)) = self.cx.next_durable_change_count() {
                    self.visit(id, |workspace, _| {
                        workspace.durability.note_durable_change_count(change_count)
                    });
                }
                let waiting = self.workspaces.iter().filter(|(_, workspace)| workspace.steps().awaits_log());
                self.dirty.extend(waiting.map(|(id, _)| id));
            }
            Input::Confirmed => self.cx.out.confirmed(),
            Input::Planned(planned) if planned.token.is_cancelled() => {}
            Input::Planned(Planned { workspace, outcome, .. }) => {
                self.visit(workspace, |workspace, cx| workspace.on_planner_answer(cx, *outcome))
            }
            Input::Stored(call, outcome) => self.stored(call, outcome),
            Input::Masters(masters) => self.announce_masters(masters),
            Input::LogVersion(version) => self.raise_log_version(version),
            Input::Strike(subject, occasion) => self.cx.note_strike(subject, occasion),
            Input::StillStuck(occasions) => self.cx.still_stuck = occasions,
            Input::Tick => self.tick(),
        }
    }

    /// What to do now. Call it after handling all the inputs that are at hand, since whatever they changed
    /// goes into one record.
    pub fn effects(&mut self) -> Vec<Effect> {
        if !self.cx.is_resigning {
            self.advance_workspaces();
            self.open_sessions();
            self.advance_workspaces();
            self.payer.set(None);
            self.durability.advance_audit(&mut self.cx);
        }
        let effects = self.cx.out.take(self.cx.now);
        self.withhold_replies(effects)
    }

    /// The identity that the store must show at every call, once it is known. It then never changes.
    pub fn store_identity(&self) -> Option<StoreIdentity> {
        self.durability.store_identity()
    }

    /// Panics if the leader's state contradicts itself. This reads all of it, so only tests call it, after `effects`.
    pub fn assert_invariants(&self) {
        if !self.cx.is_resigning {
            let is_known = self.workspaces.keys().eq(self.cx.ledger.workspaces.keys());
            assert!(is_known, "the leader and its ledger have different workspaces");
            self.cx.assert_shard_bytes();
            self.workspaces.values().for_each(|workspace| workspace.steps().assert_invariants(&self.cx));
        }
    }

    /// Whether any step is queued or running.
    pub fn has_pending_steps(&self) -> bool {
        self.workspaces.values().any(|workspace| workspace.steps().pending_steps() > 0)
    }

    fn payer_for(&self, input: &Input) -> Option<Subject> {
        let of_workspace = |id| self.workspaces.contains_key(id).then(|| self.cx.payer_of(*id));
        match input {
            Input::Request(connection, ..) => match self.clients.get(connection)? {
                Client { user: Some(user), .. } => Some(Subject::User(user.clone())),
                Client { binding: Binding::Session(id, _), .. } => of_workspace(id),
                _ => None,
            },
            Input::Planned(planned) => of_workspace(&planned.workspace),
            _ => None,
        }
    }

    fn advance_workspaces(&mut self) {
        while let Some(id) = self.dirty.pop_first().or_else(|| self.cx.precedence.call_next(self.cx.now)) {
            let Some(workspace) = self.workspaces.get_mut(&id) else { continue };
            self.payer.set(Some(self.cx.payer_of(id)));
            let dropped_by = workspace.advance(&mut self.cx);
            workspace.take_unshared().into_iter().for_each(|connection| self.shut_out(connection, id));
            if let Some(caller) = dropped_by {
                let folder = self.cx.metadata(id).folder.clone();
                let work = ClusterDurability::work_of_drop(&self.cx);
                self.cx.charge_work(id, work);
                self.workspaces.remove(&id).expect("it was just advanced").shut_down(&mut self.cx);
                self.durability.finish_drop(&mut self.cx, id, folder, caller);
            }
        }
    }

    fn tick(&mut self) {
        self.watch_agents();
        self.cx.count_absences();
        self.cx.forget_departed_machines();
        let (now, workspaces) = (self.cx.now, || self.workspaces.values());
        self.cx.watch_health(
            workspaces().flat_map(|it| it.steps().machines_at_work(it.plans(), now)),
            |cx, suspect, silence| workspaces().any(|it| it.is_held_up_by(cx, suspect, silence)),
        );
        self.cx.gauges.tick(self.cx.now);
        self.cx.precedence.tick(self.cx.now);
        self.cx.tenants.tick();
        self.cx.upkeep.tick();
        self.cx.repeat_late_calls();
        self.durability.tick(&mut self.cx);
        let is_proven = |id| self.workspaces.get(&id).is_some_and(|it| it.durability.is_store_proven());
        let is_saving = |id| self.workspaces.get(&id).is_some_and(|it| it.snapshots().has_saves());
        let may_load =
            |id, shard, task| self.workspaces.get(&id).is_some_and(|it| it.shards().may_load(shard, task));
        let mut rehomings = self.home_finder.find_new_homes(
            &mut self.cx,
            self.durability.recovering(),
            is_proven,
            is_saving,
            may_load,
        );
        for (id, workspace) in &mut self.workspaces {
            self.payer.set(Some(self.cx.payer_of(*id)));
            let rehoming = rehomings.remove(id);
            if workspace.takes_tick(&mut self.cx) || rehoming.is_some() {
                workspace.tick(&mut self.cx, rehoming.unwrap_or_default());
                self.cx.upkeep.note_awake(workspace.shards().copy_count());
                self.dirty.insert(*id);
            }
        }
        self.payer.set(None);
        self.cx.forget_old_strikes();
        self.count_usage();
        self.expel_clients();
        self.review_parcels();
        self.cx.bound_kept_fetches(|id| self.workspaces[&id].is_in_use(now));
    }

    fn stored(&mut self, call: StoreCallId, outcome: Result<StoreOutput, String>) {
        let Some(call) = self.cx.late_calls.take_answer(call, outcome.is_ok()) else { return };
        let outcome = match outcome {
            Ok(StoreOutput::Got(Some(file))) if StoreJob::must_decode(&file) => {
                return self.cx.out.at_once(Effect::Store(call, StoreCall::Job(StoreJob::Decode(file))));
            }
            outcome => outcome,
        };
        // A store that can be listed may still refuse every write, so an audit says nothing of how it is.
        let is_audit = self.durability.is_check(&self.cx, call);
        if !is_audit {
            if let (Err(error), None) = (&outcome, &self.cx.store_error) {
                tracing::warn!(error, "the checkpoint store failed");
            }
            // Every user may hear of it.
            self.cx.store_error =
                self.cx.store_refusal().or_else(|| outcome.as_ref().err().map(|why| without_file_names(why)));
        }
        match self.cx.store_calls.remove(&call).flatten() {
            Some(id) => self.visit(id, |workspace, cx| workspace.on_store_answer(cx, call, outcome)),
            None => {
                let (first_new, was_checked) = (self.cx.ledger.next_workspace, self.cx.fence.is_checked());
                self.durability.on_store_answer(&mut self.cx, call, &outcome);
                let recovered = self.cx.ledger.workspaces.range(first_new..).map(|(&id, _)| id);
                self.workspaces.extend(recovered.map(|id| (id, Workspace::new(&self.cx, id))));
                if self.durability.take_lost_saves() {
                    self.workspaces
                        .values_mut()
                        .for_each(|workspace| workspace.durability.note_gone_back(&mut self.cx));
                }
                if is_audit || self.cx.fence.is_checked() && !was_checked {
                    self.dirty.extend(self.workspaces.keys());
                }
            }
        }
    }

    /// Tells a workspace something, unless it has been dropped.
    fn visit(&mut self, id: WorkspaceId, tell: impl FnOnce(&mut Workspace, &mut Context)) {
        if let Some(workspace) = self.workspaces.get_mut(&id) {
            tell(workspace, &mut self.cx);
            self.dirty.insert(id);
        }
    }
}
