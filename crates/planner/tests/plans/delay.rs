//! Steps whose gradients wait in variables overlap, and send no more frames for it.

use stepwise_graph::ops::{BinaryOp, Choose};
use stepwise_graph::{Gradient, Initializer, Op, Role, UpdateKind, Value, VariableRef};
use stepwise_planner::{Costs, Plan};
use stepwise_program::{Action, ExchangeForm, Homes, Place, Placer};
use stepwise_tensor::{DType, Tensor};

use crate::models::Ranker;
use crate::pipeline::Pipeline;
use crate::random_graph::Rng;
use crate::shape::between_hosts;
use crate::sketch::Sketch;
use crate::{cluster, plan_with};

const FORMS: [ExchangeForm; 4] =
    [ExchangeForm::Direct, ExchangeForm::Striped, ExchangeForm::Flat, ExchangeForm::Nested];
const SMALL: Ranker = Ranker { towers: 16, shards: 6, rows: 3000, hidden: 8, ..Ranker::FULL };

#[derive(Clone, Copy)]
pub struct Delay {
    pub steps: usize,
    pub after: i64,
}

impl Delay {
    /// Passes a gradient through stages, as the Python optimizers do, and gives the one that is due.
    pub fn due(self, s: &mut Sketch, variable: VariableRef, fresh: Gradient) -> Gradient {
        let declared = s.graph.variable(variable).clone();
        let name = |part: &str| format!("{}/{part}", declared.name);
        s.context.constraint.near = Some(s.read(variable).node);
        let count = s.declare(&name("count"), DType::I64, &[], 1, Initializer::Value(Tensor::scalar(0i64)));
        s.role = if let Gradient::Rows { .. } = fresh { Role::Sparse } else { Role::State };
        let blank = Tensor::scalar(-0.0f32);
        let stage = |n: usize| {
            s.declare(
                &name(&n.to_string()),
                DType::F32,
                &declared.shape,
                declared.shards,
                Initializer::Value(blank.clone()),
            )
        };
        let stages = Vec::from_iter((0..self.steps).map(stage));
        s.role = Role::default();
        let counted = s.read(count);
        s.context.constraint.near = Some(counted.node);
        let [one, after] = [1, self.after].map(|number| s.constant(Tensor::scalar(number)));
        s.update(count, UpdateKind::Add, &[one]);
        let [is_early, holds] = [BinaryOp::Lt, BinaryOp::Ge].map(|op| s.op(op, &[counted, after]));
        s.context = Default::default();
        let contents = |s: &mut Sketch, stage, flag: Option<Value>| match fresh {
            Gradient::Rows { ids, values } => {
                let ids =
                    s.add(Op::ListRows(stage), &flag.map_or(Vec::new(), |flag| vec![ids, values, flag]));
                Gradient::Rows { ids, values: Value { output: 1, ..ids } }
            }
            Gradient::Dense(fresh) => {
                let held = s.read(stage);
                Gradient::Dense(flag.map_or(held, |flag| s.op(Choose {}, &[flag, fresh, held])))
            }
            Gradient::Zero => Gradient::Zero,
        };
        for (position, &stage) in stages.iter().enumerate() {
            match contents(s, stages[position.saturating_sub(1)], (position == 0).then_some(holds)) {
                Gradient::Rows { ids, values } => {
                    let blank = s.constant(blank.clone());
                    s.update(stage, UpdateKind::Assign, &[blank]);
                    s.update(stage, UpdateKind::ScatterAssign, &[ids, values]);
                }
                Gradient::Dense(values) => s.update(stage, UpdateKind::Assign, &[values]),
                Gradient::Zero => {}
            }
        }
        contents(s, stages[self.steps - 1], (self.after > 0).then_some(is_early))
    }
}

fn plan_small(
    delay: Option<Delay>,
    is_copied: bool,
    placer: Placer,
) -> (stepwise_graph::Step, [Plan; 1], Vec<Homes>) {
    let mut sketch = Sketch::default();
    sketch.is_copied = is_copied;
    let step = Ranker { delay, ..SMALL }.step_in(sketch);
    let (plan, homes) = plan_with(&step, &cluster(6, 16, 2), placer, &between_hosts()).unwrap();
    (step, [plan], homes)
}

#[test]
fn with_a_delay_of_k_the_hops_of_one_step_serve_k_and_one() {
    for (form, is_copied) in FORMS.into_iter().zip([true, false, true, false]) {
        let ticks_for_12 = |delay| {
            let (step, plans, homes) = plan_small(Some(delay), is_copied, Placer::CostWith(form));
            let commits = Pipeline::new(&step, &plans, &homes).run_in_ticks(&vec![(0, Vec::new()); 36], 16);
            commits[35] - commits[23]
        };
        let warming_up = ticks_for_12(Delay { steps: 1, after: 99 });
        assert!(warming_up >= 2 * 12);
        for (steps, after) in [(1, 3), (2, 0), (3, 3)] {
            assert_eq!(
                ticks_for_12(Delay { steps, after }) * (steps + 1),
                warming_up,
                "{form:?} {steps} {after} {is_copied}"
            );
        }
    }
}

#[test]
fn delayed_steps_equal_the_serial_run_in_any_order_of_messages() {
    let placers = FORMS.map(Placer::CostWith).into_iter().chain((0..8).map(Placer::Random));
    for (placer, seed) in placers.zip(0..) {
        let mut rng = Rng(seed);
        let delay = Delay { steps: 1 + rng.below(3), after: rng.pick(&[0, 5]) };
        let (step, plans, homes) = plan_small(Some(delay), seed % 2 == 1, placer);
        let aborts = vec![rng.below(20), rng.below(20)];
        Pipeline::new(&step, &plans, &homes).run(&vec![(0, Vec::new()); 20], 8, aborts, &mut rng);
    }
}

#[test]
fn on_hundreds_of_machines_a_delay_adds_few_frames_and_is_forecast_to_double_the_pace() {
    let plans = |placer| {
        [None, Some(Delay { steps: 2, after: 200 })].map(|delay| {
            let step = Ranker { towers: 4000, shards: 800, rows: 1 << 24, delay, ..Ranker::FULL }.step();
            let costs = Costs { machine_cores: Some(2), ..between_hosts() };
            plan_with(&step, &cluster(800, 4000, 16), placer, &costs).unwrap().0
        })
    };
    let [plain, delayed] = plans(Placer::Cost);
    assert!(2.0 * delayed.forecast.seconds < plain.forecast.seconds, "{}", delayed.forecast.text);
    // Without a delay, the default is another form.
    let [plain, delayed] = plans(Placer::CostWith(ExchangeForm::Striped));
    let frames = |plan: &Plan| {
        let actions = plan.machines.values().flat_map(|part| &part.agent.instructions);
        actions.filter(|it| matches!(it.action, Action::Send { to: Place::Agent(_), .. })).count()
    };
    let bytes = |plan: &Plan| plan.machines.values().flat_map(|part| part.sent_bytes.values()).sum::<u64>();
    assert!(frames(&delayed) < frames(&plain) * 102 / 100 && bytes(&delayed) < bytes(&plain) * 101 / 100);
    assert!(delayed.forecast.text.contains("for 3 steps at once"), "{}", delayed.forecast.text);
    assert!(2.0 * delayed.forecast.seconds < plain.forecast.seconds, "{}", delayed.forecast.text);
}

#[test]
fn a_delay_makes_relays_worth_their_hops_on_dozens_of_machines() {
    let step = Ranker { rows: 400_000, delay: Some(Delay { steps: 2, after: 1 }), ..Ranker::FULL }.step();
    let (plan, homes) = plan_with(&step, &cluster(80, 400, 8), Placer::Cost, &between_hosts()).unwrap();
    assert!(
        plan.machines.len() > 34 && plan.machines[&homes[0][15].machine].peers.len() < 24,
        "{}",
        plan.description
    );
    Pipeline::new(&step, &[plan], &homes).run(&vec![(0, Vec::new()); 5], 5, Vec::new(), &mut Rng(1));
}
