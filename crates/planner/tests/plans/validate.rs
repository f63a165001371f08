//! What must hold of every plan.

use std::collections::{BTreeMap, BTreeSet};

use stepwise_graph::{Op, Step};
use stepwise_planner::{Cluster, Plan};
use stepwise_program::{
    Action, Homes, Instruction, MachineId, MachinePlan, Place, Program, ShardRef, TaskId,
};

/// Each machine's own part, and each post.
pub fn parts(plan: &Plan) -> BTreeMap<MachineId, &MachinePlan> {
    let posts =
        plan.machines.iter().filter_map(|(home, part)| part.repeats.guests.get_key_value(&home.post()));
    plan.machines.iter().map(|(id, part)| (id, &**part)).chain(posts).map(|(&id, part)| (id, part)).collect()
}

pub fn programs(plan: &Plan) -> BTreeMap<Place, &Program> {
    let mut programs = BTreeMap::new();
    for (machine, part) in parts(plan) {
        programs.insert(Place::Agent(machine), &part.agent);
        programs.extend(
            part.tasks.iter().map(|(&index, program)| (Place::Task(TaskId { machine, index }), program)),
        );
    }
    programs
}

pub fn instructions(plan: &Plan) -> impl Iterator<Item = (Place, &Instruction)> {
    programs(plan)
        .into_iter()
        .flat_map(|(place, program)| program.instructions.iter().map(move |x| (place, x)))
}

pub fn validate(plan: &Plan, step: &Step, cluster: &Cluster, homes: &[Homes]) {
    let programs = programs(plan);
    programs.values().for_each(|program| slots_are_filled_once_before_use(program));
    programs.values().for_each(|program| registers_are_filled_once(program));
    sends_match_receives(plan, &programs);
    crate::backups::validate(plan, cluster);
    links_are_legal(plan, cluster);
    launches_reach_every_machine(plan);
    shards_are_touched_only_by_their_holders(plan, step, homes);
    nothing_waits_forever(&programs);
}

fn slots_are_filled_once_before_use(program: &Program) {
    let mut filled = vec![false; program.slots as usize];
    for instruction in &program.instructions {
        assert!(instruction.inputs.iter().chain(&instruction.after).all(|slot| filled[slot.index()]));
        instruction
            .outputs
            .iter()
            .for_each(|slot| assert!(!std::mem::replace(&mut filled[slot.index()], true)));
    }
    assert!(filled.into_iter().all(|filled| filled));
}

fn registers_are_filled_once(program: &Program) {
    let (mut filled, mut used) = (BTreeSet::new(), BTreeSet::new());
    for instruction in &program.instructions {
        match instruction.action {
            Action::Keep(register) => assert!(filled.insert(register), "two tensors share a register"),
            Action::Recall { register, .. } | Action::Preview { register, .. } => _ = used.insert(register),
            _ => {}
        }
    }
    assert_eq!(filled, used);
}

fn sends_match_receives(plan: &Plan, programs: &BTreeMap<Place, &Program>) {
    let mut matched = BTreeSet::new();
    for (_, instruction) in instructions(plan) {
        if let Action::Send { to, edge } = instruction.action {
            let receive = &programs[&to].instructions[edge.index()];
            assert_eq!(
                (&receive.action, receive.outputs.len()),
                (&Action::Receive, instruction.inputs.len())
            );
            assert!(matched.insert((to, edge)), "two sends share a receive");
        }
    }
    assert_eq!(matched.len(), instructions(plan).filter(|(_, x)| x.action == Action::Receive).count());
}

fn links_are_legal(plan: &Plan, cluster: &Cluster) {
    for (&machine, part) in &plan.machines {
        for &peer in &part.peers {
            assert!(peer != machine && plan.machines[&peer].peers.contains(&machine));
            assert!(!cluster.cuts.contains(&(machine, peer)), "a cut link is used");
        }
    }
    for (from, instruction) in instructions(plan) {
        match (&instruction.action, from) {
            (&Action::Send { to: Place::Agent(to), .. }, Place::Agent(from)) => {
                assert!(to.home() == from.home() || plan.machines[&from.home()].peers.contains(&to.home()));
            }
            (Action::Send { to: Place::Task(_), .. }, Place::Task(_)) => panic!("a task sends to a task"),
            (Action::Send { to, .. }, _) => assert_eq!(to.machine(), from.machine()),
            (Action::Feed(_) | Action::Fetch(_), _) => assert_eq!(from, Place::Agent(plan.root)),
            _ => {}
        }
    }
}

fn launches_reach_every_machine(plan: &Plan) {
    assert_eq!(plan.machines[&plan.root].parent, None);
    let (mut reached, mut pending): (BTreeSet<MachineId>, _) = (BTreeSet::new(), vec![plan.root]);
    while let Some(machine) = pending.pop() {
        assert!(reached.insert(machine));
        let part = &plan.machines[&machine];
        assert!(
            part.children
                .iter()
                .all(|child| plan.machines[child].parent == Some(machine) && part.peers.contains(child))
        );
        pending.extend(&part.children);
    }
    assert_eq!(reached.len(), plan.machines.len());
}

fn shards_are_touched_only_by_their_holders(plan: &Plan, step: &Step, homes: &[Homes]) {
    let mut written = BTreeSet::new();
    for (place, instruction) in instructions(plan) {
        if let Action::Read(shard)
        | Action::ReadUnlessKept(shard)
        | Action::ReadRows(shard)
        | Action::ListRows(shard)
        | Action::Search(shard, _)
        | Action::ReadRowsEarly(shard)
        | Action::Write(shard, _) = instruction.action
        {
            assert!(holders(plan, homes, shard).any(|holder| holder == place));
            let is_write = matches!(instruction.action, Action::Write(..));
            assert!(!is_write || written.insert((shard, place)), "two writes");
        }
    }
    for node in step.graph.nodes() {
        let Op::Update(variable, _) = node.op else { continue };
        for shard in
            (0..step.graph.variable(variable).sharding().shards).map(|index| ShardRef { variable, index })
        {
            assert!(holders(plan, homes, shard).all(|holder| written.contains(&(shard, holder))));
        }
    }
}

/// A shard's home, and then its standbys.
pub fn holders(
    plan: &Plan,
    homes: &[Homes],
    ShardRef { variable, index }: ShardRef,
) -> impl Iterator<Item = Place> {
    let (variable, index) = (variable.index(), index as usize);
    [homes[variable][index]]
        .into_iter()
        .chain(plan.standbys[variable][index].iter().copied())
        .map(Place::Task)
}

fn nothing_waits_forever(programs: &BTreeMap<Place, &Program>) {
    let start = |(&place, program): (&Place, &&'_ Program)| {
        (place, (vec![false; program.slots as usize], Vec::from_iter(0..program.instructions.len())))
    };
    let mut states: BTreeMap<_, _> = programs.iter().map(start).collect();
    let (mut sent, mut awake) = (BTreeSet::new(), BTreeSet::from_iter(programs.keys().copied()));
    while let Some(place) = awake.pop_first() {
        let (filled, waiting) = states.get_mut(&place).unwrap();
        waiting.retain(|&position| {
            let Instruction { action, inputs, after, outputs, .. } = &programs[&place].instructions[position];
            let arrived = *action != Action::Receive || sent.contains(&(place, position));
            let runs = arrived && inputs.iter().chain(after).all(|slot| filled[slot.index()]);
            outputs.iter().for_each(|slot| filled[slot.index()] = runs);
            if let (true, &Action::Send { to, edge }) = (runs, action) {
                sent.insert((to, edge.index()));
                awake.insert(to);
            }
            !runs
        });
    }
    assert!(states.values().all(|(_, waiting)| waiting.is_empty()), "the plan has a cycle");
}
