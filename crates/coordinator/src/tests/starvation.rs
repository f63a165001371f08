//! Steps that keep failing, or keep being cancelled, must not keep a long one from finishing.

use std::time::Duration;

use stepwise_graph::ops::{BinaryOp, While};
use stepwise_graph::{Graph, NodeId, Op, Pure, Region, Step, TensorType, Value};
use stepwise_program::Placer;
use stepwise_protocol::PlanId;
use stepwise_protocol::client::{CallId, CompiledId, Error, Request};
use stepwise_protocol::control::Report;
use stepwise_protocol::step::{Failure, Launch};
use stepwise_tensor::{DType, Tensor};

use super::health::{holders, millis};
use super::reads::Behind;
use super::sharing::{adding_to, client_of, reading, reading_v};
use super::shortages::refuse;
use super::world::{Client, PARAMETER, World, adding_with_copies, number, seconds};

#[derive(Clone, Copy, PartialEq)]
enum Ending {
    Fails,
    IsCancelled,
}

/// An evaluation, beside a session whose every step comes to nothing after a second.
struct Siege {
    world: World,
    evaluator: Client,
    evaluation: CallId,
    /// Its latest launch, and when that was.
    attempt: (Launch, Duration),
    pest: Client,
    pest_plan: PlanId,
    pending: Vec<CallId>,
    /// The pest's launches in this epoch that have not had their ending.
    running: Vec<Launch>,
    /// Those of any other session.
    others: Vec<Launch>,
    answered: usize,
}

impl Siege {
    /// The pest keeps three steps in flight, and gets in first.
    fn new(pest_step: stepwise_graph::Step) -> Self {
        let mut world = World::new();
        let mut evaluator = client_of(&mut world, "w", None, reading_v());
        let mut pest = client_of(&mut world, "w", None, pest_step);
        world.take_launches();
        let pending = (0..3).map(|key| world.submit(&mut pest, &format!("first-{key}"))).collect();
        let running = world.take_launches();
        let evaluation = world.submit(&mut evaluator, "evaluation");
        let attempt = (world.take_launches().remove(0), world.now);
        let (pest_plan, others) = (running[0].plan, Vec::new());
        Self { world, evaluator, evaluation, attempt, pest, pest_plan, pending, running, others, answered: 0 }
    }

    fn pass_a_second(&mut self, ending: Ending) {
        self.world.pass(seconds(1));
        self.note_launches();
        if self.running.is_empty() {
            return;
        }
        let (key, call) = (self.running.remove(0).key, self.pending[0]);
        match ending {
            Ending::Fails => {
                self.world.report(PARAMETER, Report::Failed(key, Failure::new(NodeId(0), "a bad batch")))
            }
            Ending::IsCancelled => drop(self.world.send(&mut self.pest, Request::Cancel(call))),
        }
        if let Some(outcome) = self.world.reply(&self.pest, call) {
            assert!(matches!(outcome, Err(Error::StepFailed(_) | Error::Cancelled)), "{outcome:?}");
            self.answered += 1;
            self.pending.remove(0);
            self.pending.push(self.world.submit(&mut self.pest, &self.answered.to_string()));
        } else {
            assert!(ending == Ending::Fails, "a cancel is answered at once");
        }
        self.note_launches();
    }

    fn note_launches(&mut self) {
        self.running.retain(|launch| !self.world.has_aborted(launch.key));
        for launch in self.world.take_launches() {
            self.running.retain(|earlier| earlier.key.epoch == launch.key.epoch);
            match launch.plan {
                plan if plan == self.pest_plan => self.running.push(launch),
                plan if plan == self.attempt.0.plan => self.attempt = (launch, self.world.now),
                _ => self.others.push(launch),
            }
        }
    }

    /// Goes on until an attempt at the evaluation has been left alone for this long.
    fn await_calm(&mut self, ending: Ending, length: Duration) {
        let began = self.world.now;
        while self.world.now - self.attempt.1 < length {
            assert!(self.world.now - began < 6 * length, "the evaluation is starved");
            self.pass_a_second(ending);
        }
    }
}

#[test]
fn a_long_step_finishes_among_failures_and_cancels() {
    for ending in [Ending::Fails, Ending::IsCancelled] {
        for variable in ["v", "other"] {
            let mut siege = Siege::new(adding_to(variable));
            siege.await_calm(ending, seconds(100));
            siege.world.stage(&siege.attempt.0);
            assert_eq!(siege.world.reply(&siege.evaluator, siege.evaluation).map(number), Some(Ok(1)));

            siege.note_launches();
            siege.running.iter().for_each(|launch| siege.world.stage(launch));
            assert_eq!(number(siege.world.wait(&siege.pest, siege.pending[2])), Ok(4));
        }
    }
}

#[test]
fn training_goes_on_while_a_failure_waits_for_a_long_step() {
    let mut siege = Siege::new(adding_to("other"));
    let mut trainer = client_of(&mut siege.world, "w", None, adding_to("v"));
    siege.await_calm(Ending::Fails, seconds(20));
    for key in 0..100 {
        let call = siege.world.submit(&mut trainer, &format!("batch-{key}"));
        siege.note_launches();
        siege.world.stage(&siege.others.remove(0));
        assert!(matches!(siege.world.reply(&trainer, call), Some(Ok(_))));
    }
}

#[test]
fn a_step_that_never_ends_leaves_a_failing_session_its_share_of_the_time() {
    let mut siege = Siege::new(adding_to("v"));
    siege.await_calm(Ending::Fails, seconds(20));
    (0..2000).for_each(|_| siege.pass_a_second(Ending::Fails));
    assert!(siege.answered > 600, "{}", siege.answered);
}

#[test]
fn an_unreachable_shard_fails_steps_in_time_while_a_failure_waits() {
    let mut siege = Siege::new(adding_to("v"));
    siege.await_calm(Ending::Fails, seconds(100));
    siege.world.disconnect(PARAMETER);
    assert!(matches!(siege.world.wait(&siege.pest, siege.pending[0]), Err(Error::Unavailable(_))));
}

#[test]
fn variables_that_keep_being_dropped_do_not_starve_a_long_step() {
    let mut world = World::new();
    let mut evaluator = client_of(&mut world, "w", None, reading_v());
    let names: Vec<_> = (0..8).map(|number| format!("scratch-{number}")).collect();
    let mut pests: Vec<_> =
        names.iter().map(|name| client_of(&mut world, "w", None, adding_to(name))).collect();
    world.take_launches();
    let evaluation = world.submit(&mut evaluator, "evaluation");
    let (mut attempt, mut drops) = ((world.take_launches().remove(0), world.now), Vec::new());
    // It needs three seconds, and there is a drop every second.
    while world.now - attempt.1 < seconds(3) {
        let name = names.get(drops.len()).expect("it is starving");
        let pest = &mut pests[drops.len()];
        drops.push(world.send(pest, Request::DropVariable(name.clone())));
        for _ in 0..seconds(1).as_millis() / crate::TICK.as_millis() {
            world.pass(crate::TICK);
            world.take_launches().pop().into_iter().for_each(|launch| attempt = (launch, world.now));
        }
    }
    world.stage(&attempt.0);
    assert!(world.wait(&evaluator, evaluation).is_ok());
    assert!(drops.len() > 3, "it was never started again");
    pests.iter().zip(drops).for_each(|(pest, call)| assert!(world.wait(pest, call).is_ok()));
}

/// A step that writes `u` has run for two seconds, beside a session whose steps only read `v`.
struct Neighbours {
    world: World,
    slow: Client,
    call: CallId,
    launch: Launch,
    reader: Client,
}

impl Neighbours {
    fn new() -> Self {
        Self::running(adding_to("u"), reading_v())
    }

    fn running(slow: Step, reader: Step) -> Self {
        let mut world = World::new();
        let mut slow = client_of(&mut world, "w", None, slow);
        let reader = client_of(&mut world, "w", None, reader);
        world.take_launches();
        let call = world.submit(&mut slow, "slow");
        let launch = world.take_launches().remove(0);
        world.pass(seconds(2));
        Self { world, slow, call, launch, reader }
    }

    /// Has one of the reader's steps come to nothing, and gives its launch.
    fn spoil(&mut self, ending: Ending) -> Launch {
        let Self { world, reader, .. } = self;
        let call = world.submit(reader, "spoilt");
        let [launch] = world.take_launches().try_into().expect("it is launched at once, and no other is");
        match ending {
            Ending::Fails => {
                world.report(PARAMETER, Report::Failed(launch.key, Failure::new(NodeId(0), "a bad batch")))
            }
            Ending::IsCancelled => drop(world.send(reader, Request::Cancel(call))),
        }
        assert!(matches!(world.reply(reader, call), Some(Err(Error::StepFailed(_) | Error::Cancelled))));
        launch
    }

    fn is_restarted(&mut self) -> bool {
        self.world.take_launches().iter().any(|it| it.key.epoch > self.launch.key.epoch)
    }
}

#[test]
fn steps_that_come_to_nothing_neither_restart_a_long_step_nor_wait_for_it() {
    let steps = [reading_v(), reading_and_looping(), adding_to("v")];
    for (step, ending) in steps.iter().flat_map(|it| [(it, Ending::Fails), (it, Ending::IsCancelled)]) {
        let mut it = Neighbours::running(adding_to("u"), step.clone());
        for round in 0..80 {
            let spoilt = it.spoil(ending);
            assert!(it.world.has_aborted(spoilt.key));
            it.world.stage(&spoilt);
            it.world.pass(seconds(3));
            assert!(!it.is_restarted());

            let call = it.world.submit(&mut it.reader, &format!("sound-{round}"));
            let launch = it.world.take_launches().remove(0);
            it.world.stage(&launch);
            assert_eq!(it.world.reply(&it.reader, call).map(number), Some(Ok(round + 1)));
            assert!(it.world.history(&mut it.reader).iter().all(|key| key.starts_with("sound")));
        }
        it.world.stage(&it.launch);
        assert_eq!(it.world.reply(&it.slow, it.call).map(number), Some(Ok(81)));
    }
}

#[test]
fn shards_keep_no_version_for_a_reader_that_has_failed() {
    let mut it = Neighbours::new();
    let spoilt = it.spoil(Ending::Fails);
    let mut writer = client_of(&mut it.world, "w", None, adding_to("v"));
    for key in ["a", "b"] {
        let call = it.world.submit(&mut writer, key);
        let launch = it.world.take_launches().remove(0);
        assert!(it.world.has_aborted(spoilt.key) && launch.watermark.pins.is_empty());
        it.world.stage(&launch);
        assert!(matches!(it.world.reply(&writer, call), Some(Ok(_))));
    }
}

/// A step that reads `v`, and has a loop that never ends.
fn reading_and_looping() -> Step {
    let (name, ty) = (String::from("x"), TensorType::fixed(DType::I64, &[]));
    let add = |graph: &mut Graph, op, inputs: &[Value]| -> Value {
        graph.add(op, inputs, Default::default()).unwrap().into()
    };
    let input = |graph: &mut Graph| add(graph, Op::Input { name: name.clone(), ty: ty.clone() }, &[]);
    let [condition, body] = [BinaryOp::Eq, BinaryOp::Add].map(|op| {
        let mut graph = Graph::default();
        let x = input(&mut graph);
        let result = add(&mut graph, Op::Pure(op.into()), &[x, x]);
        let (parameters, branch) = (vec![(name.clone(), ty.clone())], Some(NodeId(0)..NodeId(u32::MAX)));
        let region = Region { parameters, branch, ..Region::default() };
        graph.outline(&region, &[vec![result]]).unwrap().bodies.remove(0)
    });
    let mut graph = Graph::default();
    let v = graph.declare(reading_v().graph.variables()[0].clone()).unwrap();
    let x = input(&mut graph);
    let endless = Op::Pure(Pure::from(While { condition, body }));
    let fetches = [add(&mut graph, Op::Read(v), &[]), add(&mut graph, endless, &[x])];
    Step::prune(&graph, &[x], &fetches, &[]).unwrap()
}

#[test]
fn failed_readers_do_not_delay_going_on_without_a_silent_machine() {
    let copied = |name| adding_with_copies(name, Tensor::scalar(0i64), 4, 2);
    for spoilt in [0, 3] {
        let mut it = Neighbours::running(reading(&[]), reading(&[]));
        it.world.launches = None;
        let mut writer = client_of(&mut it.world, "w", None, copied("v"));
        it.world.run(&mut writer, "first").unwrap();
        it.world.pass(seconds(2));
        it.world.take_launches();
        (0..spoilt).for_each(|_| drop(it.spoil(Ending::Fails)));
        let mut other = it.world.stranger("run", None);
        it.world.open(&mut other).unwrap();
        it.world.agents[1].is_silent = true;
        let step = Request::Compile(CompiledId(0), Box::new(copied("v")), Placer::Greedy);
        it.world.send(&mut other, step);
        it.world.submit(&mut other, "second");
        it.world.pass(millis(900));
        assert_eq!(holders(&it.world), [["machine-0"]; 2], "with {spoilt} failed");
    }
}

#[test]
fn a_failed_reader_makes_way_for_a_step_that_must_run_singly() {
    let mut it = Neighbours::new();
    let call = it.world.submit(&mut it.reader, "large");
    let launch = it.world.take_launches().remove(0);
    refuse(&mut it.world, &launch, true);
    let alone = it.world.take_launches().remove(0);
    it.world.stage(&alone);
    number(it.world.wait(&it.reader, call)).unwrap();
    it.launch = it.world.take_launches().remove(0);
    it.world.pass(seconds(2));

    it.spoil(Ending::Fails);
    it.world.submit(&mut it.reader, "next");
    it.world.pass(crate::TICK);
    assert!(it.world.take_launches().iter().any(|launch| launch.plan == alone.plan));
}

#[test]
fn a_protected_step_need_not_be_ahead_of_a_cancelled_one_that_it_shares_nothing_with() {
    for (behind, variable) in Behind::ALL.into_iter().flat_map(|it| [(it, "other"), (it, "v")]) {
        let is_kept = variable == "other" || behind == Behind::ReaderAhead;
        let mut world = World::new();
        let mut pest = client_of(&mut world, "w", None, adding_to(variable));
        let mut long = behind.client(&mut world);
        let mut bystander = client_of(&mut world, "w", None, adding_to("u"));
        world.take_launches();
        let ahead = world.submit(&mut pest, "ahead");
        world.take_launches();
        behind.launch(&mut world, &mut long);
        for key in ["a", "b"] {
            world.pass(seconds(5));
            let call = world.submit(&mut bystander, key);
            world.call(&mut bystander, Request::Cancel(call)).unwrap();
        }
        world.pass(seconds(5));
        world.take_launches();
        world.call(&mut pest, Request::Cancel(ahead)).unwrap();
        world.pass(seconds(1));
        assert_eq!(world.take_launches().is_empty(), is_kept, "{behind:?} {variable}");
    }
}

#[test]
fn only_the_steps_that_use_an_aborted_write_start_again_and_their_sessions_keep_their_order() {
    [Behind::Writer, Behind::Follower].into_iter().for_each(starts_again_after_an_aborted_write);
}

#[test]
fn a_reader_that_has_gone_ahead_of_an_aborted_write_does_not_start_again() {
    let mut it = Neighbours::running(adding_to("u"), adding_to("v"));
    let (world, writer) = (&mut it.world, &mut it.reader);
    let (mut reader, spoilt) = (Behind::ReaderAhead.client(world), world.submit(writer, "spoilt"));
    let write = world.take_launches().remove(0);
    let (call, read) = Behind::ReaderAhead.launch(world, &mut reader);
    world.call(writer, Request::Cancel(spoilt)).unwrap();
    assert!(world.has_aborted(write.key) && !world.has_aborted(read.key) && world.take_launches().is_empty());
    world.stage(&read);
    assert_eq!(number(world.wait(&reader, call)), Ok(1));
}

fn starts_again_after_an_aborted_write(behind: Behind) {
    let mut it = Neighbours::running(adding_to("u"), adding_to("v"));
    let (world, writer) = (&mut it.world, &mut it.reader);
    let mut follower = behind.client(world);
    let calls = ["kept", "spoilt", "after"].map(|key| world.submit(writer, key));
    let mut first = world.take_launches();
    let ((read, launch), pin) =
        (behind.launch(world, &mut follower), world.send(&mut follower, Request::Pin));
    first.push(launch);
    world.call(writer, Request::Cancel(calls[1])).unwrap();
    assert_eq!(Vec::from_iter(first.iter().map(|it| world.has_aborted(it.key))), [false, true, true, true]);

    let [after, again] = world.take_launches().try_into().unwrap();
    // A follower's own write has committed by now, so it goes ahead, and comes next in the order.
    let (version, step) = match behind {
        Behind::Writer => (after.key.version(), 3),
        _ => (first[0].versions[0], 2),
    };
    assert_eq!([after.versions[0], again.versions[0]], [first[0].key.version(), version]);
    first.iter().for_each(|launch| world.stage(launch));
    assert_eq!([world.reply(writer, calls[2]), world.reply(&follower, pin)], [None, None]);
    [after, again].iter().for_each(|launch| world.stage(launch));
    assert_eq!(number(world.wait(&follower, read)), Ok(step));
    assert!(world.wait(&follower, pin).is_ok() && !world.has_aborted(it.launch.key));
}

#[test]
fn a_machine_gets_no_launch_until_it_has_answered_every_abort() {
    let mut it = Neighbours::running(adding_to("u"), adding_to("v"));
    let (world, key) = (&mut it.world, it.launch.key);
    let calls = ["a", "b"].map(|key| world.submit(&mut it.reader, key));
    world.take_launches();
    world.agents[PARAMETER].is_deaf = true;
    calls.iter().rev().for_each(|&call| drop(world.call(&mut it.reader, Request::Cancel(call))));
    world.agents[PARAMETER].is_deaf = false;
    world.submit(&mut it.reader, "next");
    for _ in calls {
        assert!(world.take_launches().is_empty());
        world.report(PARAMETER, Report::Aborted(key.workspace, key.epoch));
    }
    assert_eq!(world.take_launches().len(), 1);
}

#[test]
fn the_epoch_ends_for_an_agent_that_cannot_abort() {
    let mut world = World::new();
    world.agents[PARAMETER].is_of_protocol_11 = true;
    world.elect();
    let [mut slow, mut other] = ["u", "v"].map(|name| client_of(&mut world, "w", None, adding_to(name)));
    world.take_launches();
    world.submit(&mut slow, "slow");
    let call = world.submit(&mut other, "spoilt");
    let spoilt = world.take_launches().remove(1);
    world.call(&mut other, Request::Cancel(call)).unwrap();
    assert!(world.take_launches()[0].key.epoch > spoilt.key.epoch && !world.has_aborted(spoilt.key));
}
