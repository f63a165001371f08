//! An agent's dealings with parts that have several [hosts](stepwise_program::Repeats).
//!
//! As a *sender*, it gives each transfer to the hosts that are running its step, and keeps it for the others until the step commits.
//! As a *receiver*, it compares what the hosts send, and wakes a backup when most of a fan-in has come and some part is late.
//! As a *host*, it runs the steps for which it is woken, and tells all its guest's senders so.
//!
//! Rule: a host that runs a step tells every sender, and each of those has either kept its transfers or seen the step end. So senders
//! need never agree, and no receive waits for a transfer that will not come.
//!
//! Rule: a host that runs a post's step also runs each live step before it whose registers it has not been sent. If it lacks those of a
//! step that has committed, it tells the leader.

mod arrivals;
mod hosts;
mod patience;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use smallvec::SmallVec;
use stepwise_program::{Action, EdgeId, MachineId, MachinePlan, Seat};
use stepwise_protocol::control::{Disagreement, Report, Tally};
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::step::{Launch, Transfer};
use stepwise_protocol::{PlanId, StepKey, TraceId, WorkspaceId};
use stepwise_trace::StandIn;

use self::arrivals::{Arrivals, Inlets, Status};
use self::hosts::Hosts;
pub(super) use self::hosts::is_present;
use self::patience::Patience;
use crate::BackupId;

/// The digests of so many steps outlast them, for the slower host's transfers to be compared with.
const STEPS_WITH_DIGESTS: usize = 64;

/// A backup is woken for the step in which its part is late, and for as many after it as make this number.
const STEPS_AT_FIRST: usize = 2;
/// One that has won is kept awake for at least this many more at a time, since its host must tell every sender.
const STEPS_TOGETHER: usize = 3;

/// A spare's step counts as this many of any other backup's, since it has a frame each way for every machine.
const COST_OF_A_SPARE: f64 = 2.0;

/// What the agent is to do.
pub(super) enum Order {
    /// Give this host a transfer. It may be the agent's own machine.
    Send(MachineId, Transfer),
    /// Tell a machine that a backup runs these steps.
    Tell(MachineId, BackupId, Vec<StepKey>),
    /// Run a guest's step.
    Run(Seat, Box<Launch>),
    Trace(TraceId, StandIn),
    Report(Disagreement),
}

/// What has come for a step before its launch.
pub(super) enum Early {
    Transfer(MachineId, Transfer),
    Awake(BackupId),
}

/// An installed plan that has backups.
struct Cover {
    workspace: WorkspaceId,
    hosts: Hosts,
    /// By seat.
    inlets: Vec<Inlets>,
    guests: Vec<Guest>,
    /// By seat. Only those of the seats that run most steps are kept up, and the others go by the last of them.
    patience: Vec<Patience>,
    /// The seats whose parts are at home here and have inlets.
    judges: SmallVec<[usize; 2]>,
    tallies: BTreeMap<MachineId, Tally>,
}

struct Guest {
    id: BackupId,
    /// The hosts of all the parts that send to it.
    senders: BTreeSet<MachineId>,
    has_registers: bool,
}

impl Cover {
    /// The seat whose patience this one goes by.
    fn judge_of(&self, at: usize) -> usize {
        if self.judges.contains(&at) { at } else { self.judges.last().copied().unwrap_or(at) }
    }

    fn patience_of(&self, at: usize) -> &Patience {
        &self.patience[self.judge_of(at)]
    }

    fn is_running(&self, step: &Step, at: usize) -> bool {
        at == 0 || step.is_awake(self.guests[at - 1].id, &self.hosts)
    }

    /// A clock that has been set back has put off the step's deadlines too.
    fn is_overdue(&self, step: &Step, at: usize, now: i64) -> bool {
        !(0..=self.patience_of(at).without_progress()).contains(&(now - step.waiting_since))
    }
}

/// A step of such a plan, from its launch here.
struct Step {
    launch: Launch,
    launched_at: i64,
    /// That, or when an earlier step last ended or had backups woken.
    waiting_since: i64,
    woken: SmallVec<[BackupId; 8]>,
    /// What has been sent to parts with backups that are asleep.
    kept: Vec<(MachineId, Transfer)>,
    /// By seat.
    arrivals: SmallVec<[Arrivals; 2]>,
    /// The posts here whose registers another host has sent.
    informed: SmallVec<[Seat; 2]>,
}

impl Step {
    fn is_awake(&self, id: BackupId, hosts: &Hosts) -> bool {
        self.woken.contains(&id) || hosts.starts_awake(id, &self.launch)
    }

    /// The first of a part's backups that could run it and does not.
    fn next_asleep(&self, part: MachineId, hosts: &Hosts) -> Option<BackupId> {
        hosts.present(part, &self.launch).find(|&id| !self.is_awake(id, hosts))
    }
}

fn tally_of(tallies: &mut BTreeMap<MachineId, Tally>, part: MachineId) -> &mut Tally {
    tallies.entry(part).or_insert(Tally { part, ..Tally::default() })
}

#[derive(Default)]
pub(super) struct Backups {
    own: MachineId,
    covers: BTreeMap<PlanId, Cover>,
    /// Those that have not yet committed or been aborted.
    steps: BTreeMap<StepKey, Step>,
    /// The latest of the others, the oldest first.
    past: VecDeque<(StepKey, PlanId, SmallVec<[Arrivals; 2]>)>,
    early: BTreeMap<StepKey, Vec<Early>>,
    /// When each fan-in that has its quorum will find the rest late.
    deadlines: BTreeMap<(StepKey, Seat, u32), i64>,
    orders: VecDeque<Order>,
}

impl Backups {
    pub fn install(&mut self, own: MachineId, (workspace, id): (WorkspaceId, PlanId), plan: &MachinePlan) {
        if plan.repeats.backups.is_empty() {
            return;
        }
        let hosts = Hosts::new(&plan.repeats);
        let mut inlets = vec![Inlets::new(&plan.agent, (own, &plan.repeats.senders), &hosts)];
        let (mut guests, mut judges) = (Vec::new(), SmallVec::<[usize; 2]>::from_elem(0, 1));
        for id in hosts.on(own) {
            let part = hosts.get(id).0.part;
            let MachinePlan { agent, repeats, .. } = &plan.repeats.guests[&part];
            judges.extend((part.home() == own).then_some(inlets.len()));
            inlets.push(Inlets::new(agent, (part, &repeats.senders), &hosts));
            let senders = repeats.senders.iter().filter(|&&sender| sender != part);
            let machines = senders.flat_map(|&sender| hosts.machines_of(sender));
            let has_registers = agent.instructions.iter().any(|it| matches!(it.action, Action::Keep(_)));
            guests.push(Guest {
                id,
                senders: machines.filter(|&machine| machine != own).collect(),
                has_registers,
            });
        }
        judges.retain(|at| !inlets[*at].parts.is_empty());
        let last = self.covers.values().rfind(|cover| cover.workspace == workspace);
        let patience = |at: usize| {
            let like = |last: &Cover| if at == 0 { 0 } else { last.judges.last().copied().unwrap_or(0) };
            last.map_or_else(
                || Patience::among(plan.repeats.backups.len()),
                |last| last.patience[like(last)].successor(),
            )
        };
        let (patience, tallies) = ((0..inlets.len()).map(patience).collect(), BTreeMap::new());
        self.covers.insert(id, Cover { workspace, hosts, inlets, guests, patience, judges, tallies });
        self.own = own;
    }

    pub fn uninstall(&mut self, plan: PlanId) {
        if self.covers.remove(&plan).is_some() {
            self.steps.retain(|_, step| step.launch.plan != plan);
            self.past.retain(|(_, other, _)| *other != plan);
            self.deadlines.retain(|(key, ..), _| self.steps.contains_key(key));
        }
    }

    /// Whether any installed plan has backups.
    #[inline]
    pub fn has_plans(&self) -> bool {
        !self.covers.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.covers.is_empty() && self.early.is_empty()
    }

    /// The plan of a step, if that has backups and the step is live.
    pub fn plan_of(&self, key: StepKey) -> Option<PlanId> {
        self.steps.get(&key).map(|step| step.launch.plan)
    }

    pub fn take_order(&mut self) -> Option<Order> {
        self.orders.pop_front()
    }

    /// Keeps something until its step is launched, which will tell what it means.
    pub fn keep_early(&mut self, key: StepKey, early: Early) {
        self.early.entry(key).or_default().push(early);
    }

    /// Notes a launch of any plan, and gives what has come for it already.
    pub fn launch(&mut self, launch: &Launch, now: i64) -> Vec<Early> {
        if let Some(Cover { hosts, inlets, guests, tallies, .. }) = self.covers.get_mut(&launch.plan) {
            let mut awake = SmallVec::<[BackupId; 2]>::new();
            for &Guest { id, .. } in guests.iter() {
                let (backup, seat) = hosts.get(id);
                let tally = tally_of(tallies, backup.part);
                tally.steps += u64::from(hosts.of(backup.part)[0] == id);
                if hosts.starts_awake(id, launch) {
                    tally.repeated += u64::from(backup.host != backup.part.home());
                    awake.push(id);
                    self.orders.push_back(Order::Run(seat, launch.clone().into()));
                }
            }
            let (arrivals, (woken, kept, informed)) =
                (inlets.iter().map(Arrivals::new).collect(), Default::default());
            let step = Step {
                launch: launch.clone(),
                launched_at: now,
                waiting_since: now,
                woken,
                kept,
                arrivals,
                informed,
            };
            assert!(self.steps.insert(launch.key, step).is_none(), "a step is launched once");
            // A post's home has run all the steps before, unless it has been absent.
            awake.into_iter().for_each(|id| self.wake(id, self.steps_behind(id, &[launch.key]), false));
        }
        self.early.remove(&launch.key).unwrap_or_default()
    }

    /// Sends a transfer to a part's hosts. It comes back unless its step is live and has backups.
    pub fn send(&mut self, part: MachineId, transfer: Transfer) -> Option<Transfer> {
        let Some(step) = self.steps.get_mut(&transfer.key) else { return Some(transfer) };
        let hosts = &self.covers[&step.launch.plan].hosts;
        let to =
            |host, seat| Order::Send(host, Transfer { edge: transfer.edge.at(seat), ..transfer.clone() });
        if transfer.edge.position() == EdgeId::REGISTERS {
            let others = hosts.present(part, &step.launch).map(|id| hosts.get(id));
            self.orders
                .extend(others.filter(|(it, _)| it.host != self.own).map(|(it, seat)| to(it.host, seat)));
            return None;
        }
        self.orders.extend(is_present(&step.launch, part).then(|| to(part, Seat::OWN)));
        let awake = hosts.of(part).iter().filter(|&&id| step.is_awake(id, hosts));
        self.orders.extend(awake.map(|&id| hosts.get(id)).map(|(backup, seat)| to(backup.host, seat)));
        if step.next_asleep(part, hosts).is_some() {
            step.kept.push((part, transfer));
        }
        None
    }

    /// Notes a transfer from one of its part's hosts.
    pub fn note_arrival(&mut self, from: MachineId, Transfer { key, edge, tensors }: &Transfer, now: i64) {
        let (key, seat) = (*key, edge.seat());
        if edge.position() == EdgeId::REGISTERS {
            return self.steps.get_mut(&key).into_iter().for_each(|step| step.informed.push(seat));
        }
        let live =
            self.steps.get_mut(&key).map(|it| (it.launch.plan, &mut it.arrivals, Some(it.launched_at)));
        let mut past = self.past.iter_mut().map(|(key, plan, arrivals)| (*key, (*plan, arrivals, None)));
        let Some((plan, arrivals, launched_at)) = live.or_else(|| Some(past.rfind(|it| it.0 == key)?.1))
        else {
            return;
        };
        let (cover, at) = (self.covers.get_mut(&plan).expect("its steps go with it"), usize::from(seat.0));
        let (news, is_judge) = (
            arrivals[at].note((&cover.inlets[at], &cover.hosts), from, edge.position(), tensors, now),
            cover.judge_of(at) == at,
        );
        if let Some((part, first)) = news.disagrees {
            let disagreement = Disagreement { key, part, machines: [first, from] };
            self.orders.push_back(Order::Report(disagreement));
        }
        let Some(launched_at) = launched_at else { return };
        if let Some(part) = news.replaced {
            let stand_in = StandIn { step: key.ticket.0, edge: *edge, part, host: from };
            self.orders.extend(self.steps[&key].launch.trace.map(|trace| Order::Trace(trace, stand_in)));
        }
        if news.is_last && is_judge {
            cover.patience[at].note_end(launched_at, now);
        }
        news.spread.into_iter().for_each(|(fan_in, time)| cover.patience[at].note_spread(fan_in, time));
        if let Some(fan_in) = news.closed {
            self.deadlines.remove(&(key, seat, fan_in));
        }
        if let Some(fan_in) = news.opened.filter(|_| cover.patience_of(at).knows_the_pace()) {
            let is_before = |step: &Step| {
                step.launch.plan == plan && step.arrivals[at].lacks_any() && cover.is_running(step, at)
            };
            let lead = self.steps.range(..key).filter(|(_, step)| is_before(step)).count();
            let patience = cover.patience_of(at);
            // Whatever a relay waits for has a backup too, which should have its chance first.
            let behind = if cover.inlets[at].is_relayed(fan_in) { patience.before_next_backup() } else { 0 };
            let usual = cover.patience[at].usual_spread(fan_in);
            self.deadlines.insert((key, seat, fan_in), now + usual + behind + patience.after_quorum(lead));
        }
        if let Some(part) = news.relieved {
            cover.patience[at].note_alarm(from != part.home());
            self.keep_awake((key, at), part, from);
        }
    }

    /// The hosts of the backups that run a part in any live step.
    pub fn awake_hosts(&self, plan: PlanId, part: MachineId) -> impl Iterator<Item = MachineId> {
        self.covers.get(&plan).into_iter().flat_map(move |Cover { hosts, .. }| {
            let is_awake =
                move |id| self.steps.values().any(|it| it.launch.plan == plan && it.is_awake(id, hosts));
            hosts.of(part).iter().filter(move |&&id| is_awake(id)).map(|&id| hosts.get(id).0.host)
        })
    }

    /// How long a receiver in a plan may leave its fan-ins uncounted, in nanoseconds.
    pub fn longest_deafness(&self, plan: PlanId) -> Option<i64> {
        let cover = self.covers.get(&plan).filter(|cover| !cover.inlets[0].parts.is_empty())?;
        Some(cover.patience[0].after_quorum(0))
    }

    /// When [`Self::wake_for_deadlines`] is next due.
    pub fn next_deadline(&self) -> Option<i64> {
        self.deadlines.values().copied().min()
    }

    /// Wakes backups for the parts that the fan-ins have waited long enough for.
    pub fn wake_for_deadlines(&mut self, now: i64) {
        let due = Vec::from_iter(self.deadlines.extract_if(.., |_, deadline| *deadline <= now));
        for (deadline @ (key, seat, fan_in), _) in due {
            let (step, at) =
                (self.steps.get_mut(&key).expect("its deadlines go with it"), usize::from(seat.0));
            let plan = step.launch.plan;
            for Status { part, first } in
                step.arrivals[at].note_deadline(&self.covers[&plan].inlets[at], fan_in)
            {
                let (hosts, patience) = (&self.covers[&plan].hosts, self.covers[&plan].patience_of(at));
                match (first, self.steps[&key].next_asleep(part, hosts)) {
                    (Some(host), _) => self.keep_awake((key, at), part, host),
                    (None, Some(id)) => {
                        // That one may be late too.
                        if hosts.of(part).last() != Some(&id) {
                            self.deadlines.insert(deadline, now + patience.before_next_backup());
                        }
                        // What a post serves comes from the step before, for which its spare would otherwise have to ask.
                        let before = self.steps[&key].launch.predecessors.first().filter(|_| part.is_post());
                        let before = before
                            .map(|&ticket| StepKey { ticket, ..key })
                            .filter(|it| self.steps.contains_key(it));
                        let count = STEPS_AT_FIRST + usize::from(before.is_some());
                        self.wake(id, self.steps_asleep(id, before.unwrap_or(key), count), true);
                    }
                    (None, None) => {}
                }
            }
        }
    }

    /// Wakes a backup for each part that the oldest step lacks, if `is_late` says so of that part, and of whether the step is long overdue.
    /// This needs no quorum, so it is what makes sure that a backup is woken.
    pub fn wake_for_lacks(&mut self, now: i64, is_late: impl Fn(MachineId, bool) -> bool) {
        let (mut late, mut firsts) = (BTreeMap::<_, BTreeSet<StepKey>>::new(), BTreeMap::new());
        for (&key, step) in &self.steps {
            let (plan, cover) = (step.launch.plan, &self.covers[&step.launch.plan]);
            for at in (0..cover.inlets.len()).filter(|&at| cover.is_running(step, at)) {
                let (inlets, is_overdue) = (&cover.inlets[at], cover.is_overdue(step, at, now));
                let lacking = step.arrivals[at]
                    .statuses(inlets)
                    .filter(|it| it.first.is_none() && is_late(it.part, is_overdue));
                let ids =
                    BTreeSet::from_iter(lacking.filter_map(|it| step.next_asleep(it.part, &cover.hosts)));
                if ids.is_empty() || *firsts.entry((plan, at)).or_insert(key) != key {
                    continue;
                }
                // If it lacks most, they are probably all waiting for something else.
                let count = if ids.len() <= inlets.parts.len().div_ceil(2) { usize::MAX } else { 1 };
                ids.into_iter().for_each(|id| {
                    late.entry((plan, id)).or_default().extend(self.steps_asleep(id, key, count))
                });
            }
        }
        late.into_iter().for_each(|((_, id), keys)| self.wake(id, keys.into_iter().collect(), true));
        firsts.into_values().for_each(|key| self.note_progress(key, now));
    }

    /// The steps after this one have only been waiting their turn.
    fn note_progress(&mut self, key: StepKey, now: i64) {
        let later =
            self.steps.range_mut(key..).filter(|(it, _)| **it != key && it.workspace == key.workspace);
        later.for_each(|(_, step)| step.waiting_since = now);
    }

    /// Each step that is long overdue, with the seat and the id of each post that is here.
    pub fn overdue_posts(&self, now: i64) -> impl Iterator<Item = (StepKey, Seat, MachineId)> {
        self.steps.iter().flat_map(move |(&key, step)| {
            let cover = &self.covers[&step.launch.plan];
            let posts = cover.guests.iter().filter(|it| it.has_registers).map(|it| cover.hosts.get(it.id));
            let overdue = posts.filter(move |(_, seat)| cover.is_overdue(step, seat.0.into(), now));
            overdue.map(move |(backup, seat)| (key, seat, backup.part))
        })
    }

    /// The live steps that a guest here must run for the registers that it needs in these.
    fn steps_behind(&self, id: BackupId, keys: &[StepKey]) -> Vec<StepKey> {
        let (mut behind, mut unseen) = (BTreeSet::new(), keys.to_vec());
        while let Some(key) = unseen.pop() {
            let Some(Step { launch, .. }) = self.steps.get(&key) else { continue };
            let Cover { hosts, guests, .. } = &self.covers[&launch.plan];
            if !guests.iter().any(|guest| guest.id == id && guest.has_registers) {
                break;
            }
            let is_lacking = |it: &Step| !it.informed.contains(&hosts.get(id).1) && !it.is_awake(id, hosts);
            let before = launch.predecessors.iter().map(|&ticket| StepKey { ticket, ..key });
            unseen
                .extend(before.filter(|it| self.steps.get(it).is_some_and(is_lacking) && behind.insert(*it)));
        }
        behind.into_iter().collect()
    }

    /// Notes which host has filled a receive that was late at a seat. If that is a backup's, it stays awake.
    fn keep_awake(&mut self, (key, at): (StepKey, usize), part: MachineId, host: MachineId) {
        let cover = &self.covers[&self.steps[&key].launch.plan];
        let (hosts, patience) = (&cover.hosts, cover.patience_of(at));
        let Some(&id) = hosts.of(part).iter().find(|&&id| hosts.get(id).0.host == host) else { return };
        let keys = self.steps_asleep(id, key, patience.steps_awake());
        if keys.len() >= STEPS_TOGETHER || !self.steps_asleep(id, key, STEPS_TOGETHER).is_empty() {
            self.wake(id, keys, true);
        }
    }

    /// Among so many of a plan's steps from `first` on, those that a backup could run and does not.
    fn steps_asleep(&self, id: BackupId, first: StepKey, count: usize) -> Vec<StepKey> {
        let plan = self.steps[&first].launch.plan;
        let hosts = &self.covers[&plan].hosts;
        let is_asleep = |it: &Step| is_present(&it.launch, hosts.get(id).0.host) && !it.is_awake(id, hosts);
        let coming = self.steps.range(first..).filter(|(_, step)| step.launch.plan == plan).take(count);
        coming.filter(|(_, step)| is_asleep(step)).map(|(&key, _)| key).collect()
    }

    /// Whether a backup runs the step of the same plan before this one.
    fn runs_before(&self, id: BackupId, key: StepKey) -> bool {
        let Some(plan) = self.plan_of(key) else { return false };
        let before = self.steps.range(..key).rfind(|(_, step)| step.launch.plan == plan);
        before.is_some_and(|(_, step)| step.is_awake(id, &self.covers[&plan].hosts))
    }

    /// Hears that a backup runs some steps, all of which have been launched here.
    pub fn note_awake(&mut self, id: BackupId, keys: Vec<StepKey>) {
        self.wake(id, keys, false);
    }

    fn wake(&mut self, id: BackupId, mut keys: Vec<StepKey>, is_own_finding: bool) {
        let (mut audience, first_order) = (BTreeSet::new(), self.orders.len());
        keys.extend(self.steps_behind(id, &keys));
        keys.sort_unstable();
        let (mut beside, goes_on) =
            (BTreeMap::<_, Vec<_>>::new(), keys.first().is_some_and(|&it| self.runs_before(id, it)));
        keys.retain(|key| {
            let Some(step) = self.steps.get_mut(key) else { return false };
            let Cover { hosts, guests, tallies, .. } =
                self.covers.get_mut(&step.launch.plan).expect("its steps go with it");
            if step.is_awake(id, hosts) {
                return false;
            }
            step.woken.push(id);
            let (backup, seat) = hosts.get(id);
            if backup.host == self.own {
                Probe::BackupWoken.hit();
                tally_of(tallies, backup.part).repeated += 1;
                self.orders.push_back(Order::Run(seat, step.launch.clone().into()));
                // A post's home may have stopped after its replicas had sent every other post their gradients.
                let replicas =
                    step.next_asleep(backup.part.home(), hosts).filter(|_| backup.part.is_post() && !goes_on);
                replicas.into_iter().for_each(|other| beside.entry(other).or_default().push(*key));
                let Guest { senders, .. } = &guests[usize::from(seat.0) - 1];
                audience.extend(senders.iter().filter(|&&sender| is_present(&step.launch, sender)));
            } else if is_own_finding {
                audience.insert(backup.host);
            }
            for (_, kept) in step.kept.iter().filter(|(part, _)| *part == backup.part) {
                let transfer = Transfer { edge: kept.edge.at(seat), ..kept.clone() };
                self.orders.push_back(Order::Send(backup.host, transfer));
            }
            true
        });
        for machine in audience {
            self.orders.insert(first_order, Order::Tell(machine, id, keys.clone()));
        }
        beside.into_iter().for_each(|(other, keys)| self.wake(other, keys, true));
    }

    /// Forgets all but the digests of the steps that have ended.
    pub fn keep_only(&mut self, is_live: impl Fn(StepKey) -> bool, now: i64) {
        let ended = Vec::from_iter(self.steps.keys().copied().filter(|&key| !is_live(key)));
        ended.into_iter().for_each(|key| self.note_progress(key, now));
        self.early.retain(|&key, _| is_live(key));
        self.deadlines.retain(|&(key, ..), _| is_live(key));
        for (key, Step { launch, woken, arrivals, .. }) in self.steps.extract_if(.., |&key, _| !is_live(key))
        {
            let Cover { hosts, inlets, patience, judges, tallies, .. } =
                self.covers.get_mut(&launch.plan).expect("its steps go with it");
            for &at in judges.iter().filter(|&&at| !arrivals[at].lacks_any()) {
                let repeated =
                    woken.iter().map(|&id| hosts.get(id).0.part).filter(|it| inlets[at].parts.contains(it));
                let cost: f64 = repeated.map(|part| if part.is_post() { COST_OF_A_SPARE } else { 1.0 }).sum();
                patience[at].note_repeated(cost / inlets[at].senders as f64);
                let replaced =
                    arrivals[at].statuses(&inlets[at]).filter(|it| it.first != Some(it.part.home()));
                let replaced = BTreeSet::from_iter(replaced.map(|status| status.part));
                for &part in &inlets[at].parts {
                    let tally = tally_of(tallies, part);
                    tally.transfers += 1;
                    tally.from_backups += u64::from(replaced.contains(&part));
                }
            }
            self.past.push_back((key, launch.plan, arrivals));
        }
        self.past.drain(..self.past.len().saturating_sub(STEPS_WITH_DIGESTS));
    }

    /// What it has counted since the last call.
    pub fn take_tallies(&mut self) -> impl Iterator<Item = Report> {
        let counted = self.covers.values_mut().filter(|cover| !cover.tallies.is_empty());
        counted
            .map(|it| Report::Tallies(it.workspace, std::mem::take(&mut it.tallies).into_values().collect()))
    }
}
