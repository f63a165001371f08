use proptest::prelude::*;
use stepwise_graph::ops::{BinaryOp, Concat, Identity, Slice, UnaryOp};
use stepwise_graph::{NodeId, Pure};
use stepwise_program::{Action, EdgeId, Instruction, Program, Slot};
use stepwise_protocol::client::Priority;
use stepwise_protocol::step::{Launch, Transfer, Watermark};
use stepwise_protocol::{Epoch, PlanId, StepKey, Ticket, WorkspaceId};
use stepwise_tensor::Tensor;

use super::Stage;
use crate::{Event, Executor, Shards};

const RECEIVES: usize = 2;
const PLAN: PlanId = PlanId(1);

/// A program over vectors of one length. Instruction `i` has node `i`, and fills slot `i` unless it is a fetch.
struct Bench {
    program: Program,
    executor: Executor,
    ticket: u64,
}

impl Bench {
    fn new(actions: Vec<(Action, Vec<usize>)>) -> Self {
        let instruction = |(position, (action, inputs)): (u32, (Action, Vec<usize>))| Instruction {
            outputs: if matches!(action, Action::Fetch(_)) { vec![] } else { vec![Slot(position)] },
            action,
            inputs: inputs.into_iter().map(|slot| Slot(slot as u32)).collect(),
            after: vec![],
            node: NodeId(position),
        };
        let all = std::iter::repeat_n((Action::Receive, vec![]), RECEIVES).chain(actions);
        let instructions: Vec<_> = (0..).zip(all).map(instruction).collect();
        let (program, mut executor) =
            (Program { slots: instructions.len() as u32, instructions }, Executor::default());
        executor.enter(WorkspaceId(1), Epoch(1));
        executor.install(PLAN, program.clone(), vec![]);
        Self { program, executor, ticket: 0 }
    }

    fn launch(&mut self) {
        self.ticket += 1;
        let (watermark, priority) = (Watermark::default(), Priority::Normal);
        let launch = Launch {
            key: self.key(),
            plan: PLAN,
            versions: vec![],
            shard_versions: vec![],
            predecessors: vec![],
            watermark,
            priority,
            tenant: Default::default(),
            trace: None,
            reader: None,
            may_spill: false,
            absent: Box::default(),
        };
        assert!(self.executor.launch(&launch, vec![]));
    }

    fn key(&self) -> StepKey {
        StepKey { workspace: WorkspaceId(1), epoch: Epoch(1), ticket: Ticket(self.ticket) }
    }

    fn deliver(&mut self, edge: u32, x: &Tensor) -> Vec<Event> {
        self.executor.deliver(Transfer { key: self.key(), edge: EdgeId(edge), tensors: vec![x.clone()] });
        let mut events = Vec::new();
        while self.executor.is_ready() {
            self.executor.advance(&mut Shards::new(), &mut events);
        }
        events
    }

    /// The fetches, or the node that failed.
    fn step(&mut self, [a, b]: &[Tensor; RECEIVES]) -> Result<Vec<Tensor>, NodeId> {
        self.launch();
        let mut events = self.deliver(1, b);
        events.extend(self.deliver(0, a));
        match events.pop().expect("the step has ended") {
            Event::Done(_, fetches) => Ok(fetches),
            Event::Failed(_, failure) => Err(failure.node),
            other => panic!("{other:?}"),
        }
    }

    fn by_definition(&self, received: &[Tensor]) -> Vec<Tensor> {
        let (mut slots, mut fetches) = (received.to_vec(), Vec::new());
        for Instruction { action, inputs, .. } in &self.program.instructions[RECEIVES..] {
            let mut inputs: Vec<_> = inputs.iter().map(|slot| slots[slot.index()].clone()).collect();
            match action {
                Action::Compute(pure) => inputs = pure.eval(&mut inputs).unwrap().into_vec(),
                _ => fetches.push(inputs[0].clone()),
            }
            slots.push(inputs.remove(0));
        }
        fetches
    }

    fn instructions_now(&self) -> usize {
        self.executor.tables[&PLAN].choose(false).0.instructions.len()
    }
}

fn op(pure: impl Into<Pure>, inputs: &[usize]) -> (Action, Vec<usize>) {
    (Action::Compute(pure.into()), inputs.to_vec())
}

fn vectors(length: usize, seed: i64) -> [Tensor; RECEIVES] {
    [3, 7].map(|step| {
        Tensor::from_slice(&[length], &Vec::from_iter((0..length as i64).map(|i| seed + i * step))).unwrap()
    })
}

fn remainder() -> Bench {
    Bench::new(vec![
        op(Pure::Constant(Tensor::scalar(5i64)), &[]),
        op(BinaryOp::Add, &[0, 2]),
        op(BinaryOp::Mod, &[3, 0]),
        op(UnaryOp::Neg, &[4]),
        (Action::Fetch(0), vec![5]),
    ])
}

#[test]
fn an_error_inside_a_block_is_blamed_on_its_own_operation() {
    let mut bench = remainder();
    (1..5).for_each(|seed| drop(bench.step(&vectors(4, seed)).unwrap()));
    assert_eq!(bench.instructions_now(), RECEIVES + 2);
    assert_eq!(bench.step(&vectors(4, 0)), Err(NodeId(4)));
    assert_eq!(bench.instructions_now(), RECEIVES + 2);
}

#[test]
fn a_change_of_shape_costs_only_the_guess() {
    let mut bench = remainder();
    for length in [4; 4].into_iter().chain([9; 8]) {
        let received = vectors(length, 1);
        assert_eq!(bench.step(&received), Ok(bench.by_definition(&received)));
    }
    assert_eq!((bench.executor.tables[&PLAN].wrong_guesses, bench.instructions_now()), (1, RECEIVES + 2));
}

/// The second transfer might be an answer to the send, so waiting for both would hang.
#[test]
fn no_operation_comes_to_wait_for_more() {
    let send = Action::Send { to: stepwise_program::Place::Agent(Default::default()), edge: EdgeId(0) };
    let mut bench = Bench::new(vec![
        op(UnaryOp::Neg, &[0]),
        op(BinaryOp::Add, &[2, 1]),
        op(UnaryOp::Square, &[2]),
        op(BinaryOp::Mul, &[3, 4]),
        (send, vec![4]),
        (Action::Fetch(0), vec![5]),
    ]);
    for [a, b] in (0..6).map(|seed| vectors(3, seed)) {
        bench.launch();
        assert!(matches!(bench.deliver(0, &a)[..], [Event::Send(..)]));
        assert!(matches!(bench.deliver(1, &b)[..], [Event::Done(..)]));
    }
    assert_eq!(bench.instructions_now(), RECEIVES + 4);
}

proptest! {
    #[test]
    fn a_random_program_gives_the_same_once_it_is_fused(
        choices in prop::collection::vec((0..9u8, any::<[prop::sample::Index; 2]>()), 1..60),
        length in prop::sample::select(vec![1, 5, 40, 700]),
    ) {
        let (mut actions, mut vectors_at, mut fetches) = (Vec::new(), vec![0, 1], 0..);
        for (kind, picks) in choices {
            let ([a, b], next) = (picks.map(|pick| *pick.get(&vectors_at)), RECEIVES + actions.len());
            let middle = Slice { axis: 0, start: Some(1), stop: Some(length as i64 + 1), step: 1 };
            actions.extend(match kind {
                0 => vec![op(Identity {}, &[a])],
                1 => vec![op(UnaryOp::Hash, &[a])],
                2 => vec![op(Pure::Constant(vectors(length, next as i64)[0].clone()), &[])],
                3 => vec![op(Pure::Constant(Tensor::scalar(next as i64)), &[]), op(BinaryOp::Sub, &[next, a])],
                4 => vec![op(Concat { axis: 0 }, &[a, b]), op(middle, &[next])],
                5 | 6 => vec![op(BinaryOp::Add, &[a, b])],
                _ => vec![(Action::Fetch(fetches.next().unwrap()), vec![a])],
            });
            vectors_at.extend((kind < 7).then_some(RECEIVES + actions.len() - 1));
        }
        let mut bench = Bench::new(actions);
        for received in (0..6).map(|seed| vectors(length, seed)) {
            prop_assert_eq!(bench.step(&received), Ok(bench.by_definition(&received)));
        }
        let tables = &bench.executor.tables[&PLAN];
        prop_assert!(matches!(tables.stage, Stage::Settled(_)) && tables.wrong_guesses == 0);
    }
}
