//! What the planner and the masters rely on in a step. What steps compute is tested from Python.

use stepwise_graph::ops::{BinaryOp, Reduce, ReduceOp, Unique};
use stepwise_graph::serial::Interpreter;
use stepwise_graph::{
    Constraint, Context, Dim, Gradient, Graph, Initializer, NodeId, Op, Origin, Pure, Step, TensorType,
    UpdateKind, Value, Variable, VariableRef,
};
use stepwise_tensor::{DType, Tensor};

#[derive(Default)]
struct Builder {
    graph: Graph,
    context: Context,
}

impl Builder {
    fn add(&mut self, op: Op, inputs: &[Value]) -> Value {
        self.graph.add(op, inputs, self.context.clone()).unwrap().into()
    }

    fn pure(&mut self, op: impl Into<Pure>, inputs: &[Value]) -> Value {
        self.add(Op::Pure(op.into()), inputs)
    }

    fn ids(&mut self, rows: Dim) -> Value {
        self.add(
            Op::Input { name: "ids".into(), ty: TensorType { dtype: DType::I64, dims: vec![rows] } },
            &[],
        )
    }

    fn table(&mut self, name: &str) -> (VariableRef, Value) {
        let variable = Variable {
            cuts: Default::default(),
            copies: 1,
            role: Default::default(),
            occupancy: Default::default(),
            is_elastic: false,
            name: name.into(),
            dtype: DType::F32,
            shape: vec![6, 2],
            shards: 2,
            init: Initializer::Uniform { low: 0.0, high: 1.0, seed: 1, zero_row: None },
            constraint: self.context.constraint.clone(),
            origin: Origin::default(),
        };
        let variable = self.graph.declare(variable).unwrap();
        (variable, self.graph.add(Op::Read(variable), &[], Context::default()).unwrap().into())
    }

    /// Three towers look ids up, and the gradient of the sum goes back into the table.
    fn training(rows: Dim, deduplicate: bool) -> Step {
        let mut b = Self::default();
        let ((table, read), ids) = (b.table("table"), b.ids(rows));
        let mut ids = b.add(Op::Split { replicas: 3 }, &[ids]);
        if deduplicate {
            ids = b.pure(Unique {}, &[ids]);
        }
        let rows = b.add(Op::Lookup(table), &[ids]);
        let joined = b.add(Op::Join, &[rows]);
        let loss = b.pure(Reduce { op: ReduceOp::Sum, axes: vec![0, 1], keep_dims: false }, &[joined]);
        let [Gradient::Rows { ids, values }] =
            b.graph.gradients(loss, &[read], Context::default()).unwrap()[..]
        else {
            panic!("the gradient of a lookup is sparse");
        };
        let update = b.add(Op::Update(table, UpdateKind::ScatterAdd), &[ids, values]);
        Step::prune(&b.graph, &[], &[loss], &[update.node]).unwrap()
    }
}

fn find(step: &Step, wanted: impl Fn(&Op) -> bool) -> Vec<&stepwise_graph::Node> {
    step.graph.nodes().iter().filter(|node| wanted(&node.op)).collect()
}

#[test]
fn lengths_keep_their_names_across_replicas() {
    let mut b = Builder::default();
    let ids = b.ids(Dim::Unknown);
    let [one, other] = [(); 2].map(|()| b.add(Op::Split { replicas: 4 }, &[ids]));
    let sum = b.pure(BinaryOp::Add, &[one, other]);
    let (joined, summed) = (b.add(Op::Join, &[sum]), b.add(Op::ReplicaSum, &[sum]));
    let rows = [sum, joined, summed].map(|value| b.graph.type_of(value).dims[0]);
    assert_eq!(rows, [Dim::Of(one, 0), Dim::Of(ids, 0), Dim::Of(summed, 0)]);
}

#[test]
fn a_join_is_undone_evenly_whenever_that_is_certain() {
    for (rows, deduplicate) in
        [(Dim::Known(6), false), (Dim::Known(7), false), (Dim::Unknown, false), (Dim::Known(6), true)]
    {
        let step = Builder::training(rows, deduplicate);
        assert_eq!(find(&step, |op| *op == Op::SplitBy).len(), usize::from(deduplicate));
        let (lookup, sum) = (
            find(&step, |op| matches!(op, Op::Lookup(_))),
            find(&step, |op| matches!(op, Op::SumRows { .. })),
        );
        assert_eq!(lookup[0].inputs[0], sum[0].inputs[0], "the gradient must reuse the lookup's ids");
    }
}

#[test]
fn constraints_survive_the_pruning_of_what_they_name() {
    let mut b = Builder::default();
    b.table("unused");
    let (_, anchor) = b.table("anchor");
    b.context.constraint.near = Some(anchor.node);
    let (_, state) = b.table("state");
    b.context.constraint = Constraint { tasks: vec!["pinned".into()], ..Constraint::default() };
    let pinned = b.pure(Pure::Constant(Tensor::scalar(1f32)), &[]);
    b.context.constraint = Constraint { near: Some(pinned.node), ..Constraint::default() };
    let doubled = b.pure(BinaryOp::Add, &[state, state]);

    let step = Step::prune(&b.graph, &[], &[doubled], &[]).unwrap();
    step.validate().unwrap();
    let [anchor, state] = step.graph.variables() else { panic!("only two variables matter") };
    assert_eq!(
        (&*anchor.name, &step.graph.node(state.constraint.near.unwrap()).op),
        ("anchor", &Op::Read(VariableRef(0)))
    );
    let constraint = &step.graph.node(step.fetches[0].node).constraint;
    assert_eq!((&constraint.tasks[..], constraint.near), (&["pinned".to_string()][..], None));
}

#[test]
fn an_edge_from_an_update_waits_for_its_operands() {
    let mut b = Builder::default();
    let (table, read) = b.table("table");
    let update = b.add(Op::Update(table, UpdateKind::Add), &[read]);
    b.context.after = vec![update.node];
    let later = b.pure(Pure::Constant(Tensor::scalar(1f32)), &[]);
    let step = Step::prune(&b.graph, &[], &[later], &[]).unwrap();
    assert_eq!(find(&step, |op| matches!(op, Op::Update(..))).len(), 1);
    assert_eq!(step.graph.node(later.node).after, [read.node]);
    assert!(Step { graph: b.graph, ..step }.validate().is_err());
}

#[test]
fn a_cycle_is_refused() {
    let mut graph = Graph::default();
    let itself = Value::from(NodeId(0));
    let error = graph.add(Op::Pure(BinaryOp::Add.into()), &[itself, itself], Context::default()).unwrap_err();
    assert!(error.message.contains("no cycles") && graph.nodes().is_empty());
}

#[test]
fn a_step_that_expands_without_bound_is_refused() {
    let mut b = Builder::default();
    let indices: Vec<NodeId> =
        (0..2000).map(|_| b.add(Op::ReplicaIndex { replicas: 1 << 16 }, &[]).node).collect();
    assert!(Step::prune(&b.graph, &[], &[], &indices[..100]).is_ok());
    assert!(Step::prune(&b.graph, &[], &[], &indices).is_err());
}

#[test]
fn shards_start_as_the_rows_of_the_whole() {
    let whole = Tensor::from_slice(&[7, 3], &std::array::from_fn::<f32, 21, _>(|at| at as f32)).unwrap();
    let random = [
        Initializer::Uniform { low: -1.0, high: 1.0, seed: 3, zero_row: None },
        Initializer::Normal { mean: 0.0, std: 1.0, seed: 3, zero_row: None },
    ];
    for init in
        random.into_iter().chain([Initializer::Value(whole), Initializer::Value(Tensor::scalar(0.1f32))])
    {
        let rows = |range| init.rows(DType::F32, &[7, 3], range);
        assert_eq!(rows(3..6).unwrap(), rows(0..7).unwrap().slice_rows(3..6));
        assert!(rows(6..8).is_err());
    }
}

/// Every change of one byte either fails to decode, is refused, or is a step that runs without a panic.
#[test]
fn no_damaged_step_causes_a_panic() {
    stepwise_tensor::limit_tensor_bytes(1 << 20);
    let bytes = postcard::to_stdvec(&Builder::training(Dim::Unknown, true)).unwrap();
    let feeds = [Tensor::from_slice(&[5], &[0i64, 5, 5, 2, 1]).unwrap()];
    let (empty, mut refused, mut ran) = (Interpreter::new(), 0, 0);
    for (position, byte) in (0..bytes.len())
        .flat_map(|position| (0..48).chain([0x7f, 0x80, 0xff]).map(move |byte| (position, byte)))
    {
        let mut damaged = bytes.clone();
        damaged[position] = byte;
        let Ok(step) = postcard::from_bytes::<Step>(&damaged) else { continue };
        match step.validate() {
            Ok(()) => ran += usize::from(empty.clone().run(&step, &feeds).is_ok()),
            Err(_) => refused += 1,
        }
    }
    assert!(refused > 1000 && ran > 100, "{refused} refused and {ran} ran");
}
