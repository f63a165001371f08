//! Whole agents and tasks, on links that a test can hold up.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use proptest::prelude::*;
use stepwise_graph::ops::BinaryOp;
use stepwise_graph::{NodeId, Pure};
use stepwise_program::{
    Action, Backup, EdgeId, Instruction, MachineId, MachinePlan, Place, Program, Register, Repeats, Slot,
    TaskId,
};
use stepwise_protocol::client::Priority;
use stepwise_protocol::control::{
    Abort, Command, Disagreement, Health, Install, InstalledPart, NewEpoch, Report, Welcome,
};
use stepwise_protocol::parcel::Fed;
use stepwise_protocol::step::{Launch, Watermark};
use stepwise_protocol::{Epoch, Incarnation, PlanId, StepKey, Ticket, WorkspaceId};
use stepwise_tensor::Tensor;

use crate::{Agent, AgentOutput, PeerMessage, Task, TaskOutput};

const WORKSPACE: WorkspaceId = WorkspaceId(0);
const EPOCH: Epoch = Epoch(1);
const PLAN: PlanId = PlanId(1);
/// The root sends its feed to each leaf, once directly and once through the source. A leaf's task multiplies the two.
const ROOT: u32 = 0;
const LEAVES: [u32; 4] = [1, 2, 3, 4];
const SOURCE: u32 = 5;
/// That of the source, if it is a post.
const SPARE: u32 = 1;
const MILLISECOND: i64 = 1_000_000;

thread_local!(static NOW: Cell<i64> = const { Cell::new(0) });

fn key(ticket: u64) -> StepKey {
    StepKey { workspace: WORKSPACE, epoch: EPOCH, ticket: Ticket(ticket) }
}

fn agent(machine: u32) -> Place {
    Place::Agent(MachineId(machine))
}

fn send(to: Place, edge: u32, inputs: &[u32]) -> (Action, Vec<u32>, Vec<u32>) {
    (Action::Send { to, edge: EdgeId(edge) }, inputs.to_vec(), vec![])
}

fn receive(outputs: &[u32]) -> (Action, Vec<u32>, Vec<u32>) {
    (Action::Receive, vec![], outputs.to_vec())
}

fn program(actions: impl IntoIterator<Item = (Action, Vec<u32>, Vec<u32>)>) -> Program {
    let slots = |slots: Vec<u32>| slots.into_iter().map(Slot).collect();
    let instruction = |(action, inputs, outputs)| Instruction {
        action,
        inputs: slots(inputs),
        after: vec![],
        outputs: slots(outputs),
        node: NodeId(0),
    };
    Program { instructions: actions.into_iter().map(instruction).collect(), slots: 8 }
}

fn part(machine: u32) -> MachinePlan {
    let task = Place::Task(TaskId { machine: MachineId(machine), index: 0 });
    let mut part = MachinePlan { parent: Some(MachineId(ROOT)), ..MachinePlan::default() };
    let senders = match machine {
        ROOT => {
            let gather = [(Action::Concat, vec![0, 1, 2, 3], vec![5]), (Action::Fetch(0), vec![5], vec![])];
            let receives = (0..4).map(|slot| receive(&[slot])).chain([(Action::Feed(0), vec![], vec![4])]);
            part.agent =
                program(receives.chain((1..=SOURCE).map(|to| send(agent(to), 0, &[4]))).chain(gather));
            (part.parent, part.children) = (None, (1..=SOURCE).map(MachineId).collect());
            LEAVES.to_vec()
        }
        SOURCE => {
            part.agent =
                program([receive(&[0])].into_iter().chain(LEAVES.map(|to| send(agent(to), 1, &[0]))));
            vec![ROOT]
        }
        _ => {
            let sends = [send(task, 0, &[0, 1]), send(agent(ROOT), machine - 1, &[2])];
            part.agent = program((0..3).map(|slot| receive(&[slot])).chain(sends));
            let product = (Action::Compute(BinaryOp::Mul.into()), vec![0, 1], vec![2]);
            part.tasks.insert(0, program([receive(&[0, 1]), product, send(agent(machine), 2, &[2])]));
            vec![ROOT, SOURCE, machine]
        }
    };
    part.repeats.senders = senders.into_iter().map(MachineId).collect();
    part
}

/// The source's part as a post. It ignores its feed once it can count by itself, from what the step two before has kept.
fn post() -> MachinePlan {
    let (two, register) = (Pure::Constant(Tensor::from_slice(&[1], &[2i64]).unwrap()), Register(0));
    let count = [
        receive(&[0]),
        (Action::Compute(two), vec![], vec![1]),
        (Action::Recall { register, steps_back: 2 }, vec![0], vec![2]),
        (Action::Compute(BinaryOp::Add.into()), vec![2, 1], vec![3]),
        (Action::Keep(register), vec![3], vec![]),
        (Action::Compute(BinaryOp::Sub.into()), vec![3, 1], vec![4]),
    ];
    let agent = program(count.into_iter().chain(LEAVES.map(|to| send(agent(to), 1, &[4]))));
    MachinePlan { agent, ..part(SOURCE) }
}

/// A machine's part, in a plan in which the source is a post.
fn part_beside_post(machine: u32) -> MachinePlan {
    let (mut part, source) = (part(machine), MachineId(SOURCE));
    if machine == SOURCE {
        return MachinePlan { parent: part.parent, ..MachinePlan::default() };
    }
    part.repeats.senders.iter_mut().filter(|it| **it == source).for_each(|it| *it = source.post());
    for instruction in &mut part.agent.instructions {
        match &mut instruction.action {
            Action::Send { to, .. } if *to == agent(SOURCE) => *to = Place::Agent(source.post()),
            _ => {}
        }
    }
    part
}

struct Bench {
    machines: Vec<(Agent, Task)>,
    /// By sender and receiver.
    links: BTreeMap<(u32, u32), VecDeque<PeerMessage>>,
    frozen: BTreeSet<u32>,
    reports: Vec<Report>,
    launched: u64,
}

impl Bench {
    /// Each leaf's backup is on the next leaf.
    fn new(is_always_awake: bool) -> Self {
        Self::with(is_always_awake, false)
    }

    fn with(is_always_awake: bool, has_post: bool) -> Self {
        let backup = |leaf| Backup { part: MachineId(leaf), host: MachineId(leaf % 4 + 1), is_always_awake };
        let (mut backups, mut excused) = (LEAVES.map(backup).to_vec(), BTreeSet::from(LEAVES.map(MachineId)));
        if has_post {
            let of_post =
                |host| Backup { part: MachineId(SOURCE).post(), host: MachineId(host), is_always_awake };
            backups.extend([SOURCE, SPARE].map(of_post));
            excused.insert(MachineId(SOURCE));
        }
        let part = |id| match (has_post, MachineId(id).is_post()) {
            (_, true) => post(),
            (true, _) => part_beside_post(id),
            _ => part(id),
        };
        let start = |id: u32| {
            let mut agent = Agent::new([Incarnation(0)]).with_clock(|| NOW.get());
            let (machine, (cluster, term, store, leader, masters)) = (MachineId(id), Default::default());
            assert!(agent.welcome(Welcome {
                cluster,
                term,
                machine,
                store,
                identity: None,
                leader,
                masters,
                consigns: true
            }));
            agent.command(Command::Enter(NewEpoch { workspace: WORKSPACE, epoch: EPOCH, shards: vec![] }));
            let guests = backups.iter().filter(|it| it.host == machine).map(|it| (it.part, part(it.part.0)));
            let (mut plan, guests) = (part(id), guests.collect());
            plan.repeats =
                Repeats { backups: backups.clone(), excused: excused.clone(), guests, ..plan.repeats };
            let (plan, (variables, addresses, stamp)) =
                (InstalledPart::Whole(plan.into()), Default::default());
            agent.command(Command::Install(
                Install { workspace: WORKSPACE, id: PLAN, variables, plan, addresses, stamp }.into(),
            ));
            (agent, Task::default())
        };
        let (links, frozen, reports) = Default::default();
        let mut bench =
            Self { machines: (0..=SOURCE).map(start).collect(), links, frozen, reports, launched: 0 };
        bench.settle();
        bench
    }

    fn staged(&self) -> BTreeSet<u64> {
        let check = |report: &Report| {
            let Report::Staged(StepKey { ticket: Ticket(ticket), .. }, fetches) = report else { return None };
            assert_eq!(fetches[0].values::<i64>(), [(ticket * ticket) as i64; 4]);
            Some(*ticket)
        };
        self.reports.iter().filter_map(check).collect()
    }

    fn watermark(&self) -> Watermark {
        let staged = self.staged();
        let committed = Ticket((1..).take_while(|it| staged.contains(it)).count() as u64);
        Watermark { committed, ..Watermark::default() }
    }

    fn launch(&mut self, absent: &[u32]) {
        self.launched += 1;
        let (versions, shard_versions, tenant) = Default::default();
        let predecessors = (1..self.launched).rev().take(3).map(Ticket).collect();
        let launch = Launch {
            key: key(self.launched),
            plan: PLAN,
            versions,
            shard_versions,
            predecessors,
            watermark: self.watermark(),
            priority: Priority::Normal,
            tenant,
            trace: None,
            reader: None,
            may_spill: false,
            absent: absent.iter().copied().map(MachineId).collect(),
        };
        let feed = Tensor::from_slice(&[1], &[self.launched as i64]).unwrap();
        self.machines[0].0.command(Command::Launch(launch, Fed::Values(vec![feed])));
    }

    /// Runs a machine until it must wait.
    fn turn(&mut self, id: u32) {
        let (agent, task) = &mut self.machines[id as usize];
        loop {
            agent.advance();
            let outputs = agent.outputs();
            if outputs.is_empty() && !agent.is_ready() {
                return;
            }
            for output in outputs {
                match output {
                    AgentOutput::Peer(to, it) => self.links.entry((id, to.0)).or_default().push_back(it),
                    AgentOutput::Task(_, it) | AgentOutput::TaskLater(_, it) => task.handle(it),
                    AgentOutput::Leader(report) => self.reports.push(report),
                    other => panic!("{other:?}"),
                }
            }
            while task.is_ready() {
                task.advance();
            }
            for output in task.outputs() {
                if let TaskOutput::Agent(message) = output {
                    agent.task_said(0, message);
                }
            }
        }
    }

    /// Delivers the next message on one of the links that have any for a machine which is not frozen.
    fn deliver(&mut self, choice: usize) -> bool {
        self.links.retain(|_, messages| !messages.is_empty());
        let ready = Vec::from_iter(self.links.keys().copied().filter(|(_, to)| !self.frozen.contains(to)));
        let Some(&(from, to)) = ready.get(choice % ready.len().max(1)) else { return false };
        let message = self.links.get_mut(&(from, to)).unwrap().pop_front().unwrap();
        self.machines[to as usize].0.peer_said(MachineId(from), message);
        self.turn(to);
        true
    }

    fn running(&self) -> Vec<u32> {
        (0..=SOURCE).filter(|id| !self.frozen.contains(id)).collect()
    }

    fn settle(&mut self) {
        self.running().into_iter().for_each(|id| self.turn(id));
        while self.deliver(0) {}
    }

    fn wait(&mut self, milliseconds: i64) {
        self.settle();
        NOW.set(NOW.get() + milliseconds * MILLISECOND);
        self.settle();
    }

    fn heartbeats(&mut self) {
        for id in self.running() {
            self.machines[id as usize].0.heartbeat(Health::default(), true);
        }
        self.settle();
    }

    fn tell_all(&mut self, command: &Command) {
        self.machines.iter_mut().for_each(|(agent, _)| agent.command(command.clone()));
    }

    /// The steps that a part's backup has run, and those in which it came first.
    fn tally(&mut self, part: u32) -> (u64, u64) {
        self.tell_all(&Command::Advance(WORKSPACE, EPOCH, self.watermark()));
        self.heartbeats();
        let tallies =
            self.reports.iter().flat_map(|it| if let Report::Tallies(_, all) = it { &all[..] } else { &[] });
        let own = tallies.filter(|tally| tally.part.0 == part);
        own.fold((0, 0), |sums, it| (sums.0 + it.repeated, sums.1 + it.from_backups))
    }

    /// Thaws every machine. Once they know what has committed, they must hold nothing of any step, whatever comes late.
    fn finish(mut self) {
        self.frozen.clear();
        self.tell_all(&Command::Advance(WORKSPACE, EPOCH, self.watermark()));
        self.settle();
        for (agent, task) in &self.machines {
            assert!(
                agent.backups.steps.is_empty()
                    && agent.backups.early.is_empty()
                    && agent.next_deadline().is_none()
            );
            assert!(
                agent.staging.is_empty()
                    && agent.running.is_empty()
                    && agent.executor.is_empty()
                    && task.is_idle()
            );
        }
        assert!(!self.reports.iter().any(|it| matches!(it, Report::Failed(..) | Report::Disagreed(_))));
        self.tell_all(&Command::Uninstall(WORKSPACE, PLAN));
        assert!(self.machines.iter().all(|(agent, _)| agent.is_idle()));
    }
}

#[test]
fn a_pair_stages_steps_while_one_of_its_machines_is_frozen() {
    let mut bench = Bench::new(true);
    bench.frozen.insert(2);
    (0..3).for_each(|_| bench.launch(&[]));
    bench.settle();
    assert_eq!(bench.staged().len(), 3);
    assert_eq!(bench.tally(2), (3, 3));
    bench.finish();
}

#[test]
fn a_backup_sleeps_until_its_part_is_late_and_then_gets_what_every_sender_has_kept() {
    let mut bench = Bench::new(false);
    bench.launch(&[]);
    bench.wait(100);
    bench.frozen.insert(2);
    bench.launch(&[]);
    bench.settle();
    assert_eq!(bench.staged().len(), 1);
    assert_eq!(bench.machines[0].0.next_deadline(), Some(NOW.get() + MILLISECOND));
    bench.wait(1);
    assert_eq!(bench.staged().len(), 2);
    assert_eq!(LEAVES.map(|leaf| bench.tally(leaf)), [(0, 0), (1, 1), (0, 0), (0, 0)]);
    bench.finish();
}

#[test]
fn a_part_that_is_as_far_behind_in_every_step_is_not_late() {
    let mut bench = Bench::new(false);
    for _ in 0..20 {
        bench.launch(&[]);
        bench.frozen.insert(2);
        bench.wait(30);
        bench.frozen.clear();
        bench.settle();
    }
    assert_eq!((bench.staged().len(), bench.tally(2)), (20, (0, 0)));
    bench.finish();
}

#[test]
fn an_absent_machine_is_sent_nothing_and_joins_the_present_step_when_it_is_back() {
    let mut bench = Bench::new(false);
    for _ in 0..200 {
        bench.launch(&[2]);
        while bench.deliver(0) || bench.machines[0].0.is_ready() {
            bench.turn(ROOT);
            assert!(bench.links.keys().all(|&(_, to)| to != 2));
        }
        assert!(
            bench.machines.iter().all(|(it, _)| it.backups.steps.len() <= 1 && it.backups.past.len() <= 64)
        );
    }
    bench.launch(&[]);
    bench.settle();
    assert_eq!(bench.staged().len(), 201);
    assert_eq!(bench.tally(2), (200, 200));
    bench.finish();
}

#[test]
fn backups_are_woken_even_if_too_few_have_come_to_compare_with() {
    let mut bench = Bench::new(false);
    bench.frozen.insert(ROOT);
    bench.launch(&[]);
    bench.turn(ROOT);
    bench.settle();
    bench.links.retain(|(from, _), _| !LEAVES[1..].contains(from));
    bench.frozen.clear();
    bench.wait(100);
    bench.heartbeats();
    assert!(bench.staged().is_empty());
    bench.wait(500);
    bench.heartbeats();
    assert_eq!(bench.staged().len(), 1);
    assert_eq!(LEAVES.map(|leaf| bench.tally(leaf).0), [0, 1, 1, 1]);
    bench.finish();
}

#[test]
fn a_long_wait_for_what_has_no_backup_wakes_backups_only_for_the_oldest_step() {
    let mut bench = Bench::new(false);
    bench.frozen.insert(SOURCE);
    (0..16).for_each(|_| bench.launch(&[]));
    for milliseconds in [600, 100, 100, 100] {
        bench.wait(milliseconds);
        bench.heartbeats();
    }
    bench.frozen.clear();
    bench.settle();
    assert_eq!((bench.staged().len(), LEAVES.map(|leaf| bench.tally(leaf).0)), (16, [1; 4]));
    bench.finish();
}

#[test]
fn a_clock_that_is_set_back_keeps_no_backup_asleep() {
    let mut bench = Bench::new(false);
    bench.frozen.insert(2);
    bench.launch(&[]);
    bench.wait(-3_600_000);
    assert!(bench.staged().is_empty());
    bench.heartbeats();
    assert_eq!(bench.staged().len(), 1);
    bench.finish();
}

#[test]
fn a_broken_link_wakes_a_backup_at_once() {
    let mut bench = Bench::new(false);
    bench.frozen.insert(2);
    bench.launch(&[]);
    bench.settle();
    bench.links.clear();
    bench.frozen.clear();
    bench.machines[0].0.link_broke(MachineId(2));
    bench.settle();
    assert_eq!(bench.staged().len(), 1);
    bench.finish();
}

#[test]
fn a_laggard_s_transfer_for_an_aborted_step_is_refused() {
    let mut bench = Bench::new(false);
    bench.frozen.insert(2);
    bench.launch(&[]);
    bench.settle();
    let abort = Command::Abort(Abort { last: key(1), undone: vec![Ticket(1)], spared: vec![] }.into());
    bench.running().into_iter().for_each(|id| bench.machines[id as usize].0.command(abort.clone()));
    bench.launch(&[]);
    bench.frozen.clear();
    bench.wait(100);
    assert_eq!(bench.staged(), [2].into());
    assert!(bench.machines[0].0.executor.is_empty());
}

#[test]
fn hosts_that_send_different_bits_are_named_even_after_the_commit() {
    let mut bench = Bench::new(true);
    bench.frozen.insert(2);
    bench.launch(&[]);
    bench.settle();
    let watermark = bench.watermark();
    bench.machines[0].0.command(Command::Advance(WORKSPACE, EPOCH, watermark));
    for message in bench.links.get_mut(&(SOURCE, 2)).unwrap() {
        if let PeerMessage::Transfer(transfer) = message
            && transfer.edge == EdgeId(1)
        {
            transfer.tensors[0] = Tensor::from_slice(&[1], &[7i64]).unwrap();
        }
    }
    bench.frozen.clear();
    bench.settle();
    let found = bench.reports.iter().filter(|it| matches!(it, Report::Disagreed(_)));
    let wanted = Disagreement { key: key(1), part: MachineId(2), machines: [3, 2].map(MachineId) };
    assert_eq!(Vec::from_iter(found), [&Report::Disagreed(wanted)]);
}

#[test]
fn a_spare_goes_on_from_the_registers_that_it_was_sent_and_the_home_catches_up_from_the_spare_s() {
    let mut bench = Bench::with(false, true);
    for frozen in [SPARE, SOURCE, SPARE, SOURCE] {
        bench.frozen = [frozen].into();
        for _ in 0..6 {
            bench.launch(&[]);
            bench.wait(1_000);
            bench.heartbeats();
            assert_eq!(bench.staged().len() as u64, bench.launched);
        }
        bench.frozen.clear();
        bench.settle();
    }
    assert!(!bench.reports.iter().any(|it| matches!(it, Report::LacksRegisters(..))));
    bench.finish();
}

#[test]
fn a_spare_that_stands_in_first_runs_the_earlier_steps_whose_registers_it_lacks() {
    let mut bench = Bench::with(false, true);
    bench.frozen.insert(SOURCE);
    (0..5).for_each(|_| bench.launch(&[]));
    bench.launch(&[SOURCE]);
    bench.settle();
    assert_eq!(bench.staged().len(), 6);
    bench.finish();
}

#[test]
fn a_host_that_has_missed_a_step_s_registers_says_so_until_the_other_has_sent_it_enough() {
    let mut bench = Bench::with(false, true);
    let lacks = |bench: &mut Bench, absent: &[u32]| {
        bench.reports.retain(|it| !matches!(it, Report::LacksRegisters(..)));
        bench.launch(absent);
        bench.wait(60_000);
        bench.heartbeats();
        assert_eq!(bench.staged().len() as u64, bench.launched);
        bench.reports.contains(&Report::LacksRegisters(key(bench.launched), MachineId(SOURCE).post()))
    };
    let found = [&[][..], &[SOURCE], &[], &[], &[]].map(|absent| lacks(&mut bench, absent));
    assert_eq!(found, [false, false, false, true, false]);
    bench.finish();
}

proptest! {
    /// One machine stays frozen at the end, and the others have been.
    #[test]
    fn every_step_is_staged_whatever_the_order_and_the_freezes(
        is_paired: bool,
        has_post: bool,
        moves in prop::collection::vec((0..40u8, any::<usize>()), 0..600),
        last_frozen in 1..=SOURCE,
    ) {
        let mut bench = Bench::with(is_paired, has_post || last_frozen == SOURCE);
        for (kind, choice) in moves {
            let machine = 1 + (choice % SOURCE as usize) as u32;
            match kind {
                0 => bench.launch(&[]),
                1 => bench.launch(&[last_frozen]),
                2 => _ = bench.frozen.remove(&machine) || bench.frozen.insert(machine),
                3 => NOW.set(NOW.get() + (choice % 20) as i64 * MILLISECOND),
                4 => bench.running().into_iter().for_each(|id| bench.turn(id)),
                _ => _ = bench.deliver(choice),
            }
        }
        bench.frozen = [last_frozen].into();
        // A backup that has just been woken may find another part late.
        for _ in 0..1 + 2 * usize::from(has_post || last_frozen == SOURCE) {
            bench.wait(60_000);
            bench.heartbeats();
        }
        prop_assert_eq!(bench.staged().len() as u64, bench.launched);
        bench.finish();
    }
}
