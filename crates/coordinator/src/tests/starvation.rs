//! Steps that keep failing, or keep being cancelled, must not keep a long one from finishing.

use std::time::Duration;

use stepwise_graph::NodeId;
use stepwise_protocol::PlanId;
use stepwise_protocol::client::{CallId, Error, Request};
use stepwise_protocol::control::Report;
use stepwise_protocol::step::{Failure, Launch};

use super::sharing::{adding_to, client_of, reading_v};
use super::world::{Client, PARAMETER, World, number, seconds};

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

            // The steps that waited for it now run.
            let launches = siege.world.take_launches();
            launches.iter().for_each(|launch| siege.world.stage(launch));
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
