//! An error or a rollback needs a fault that came at the right time, and that struck something which the call or the workspace needed.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use stepwise_graph::TaskKind;
use stepwise_protocol::client::{Checkpoint, Error, Loss};

use super::is_disagreement;
use crate::faults::{Fault, Harm, Injury, JOIN, Strike};
use crate::history::{Ask, Call};
use crate::programs::Workspace;
use crate::world::{Holding, Miscomputation, Node, Role, World};

/// How long a fault that has healed may still be felt, while connections are made again and a leader is elected.
const AFTERMATH: Duration = Duration::from_secs(5);

/// How long a leader may take to find a loss and to record it, when nothing else is wrong.
const RECOVERY: Duration = Duration::from_secs(15);
/// The grace counts from a machine's last word, which may have come this long before its fault.
const LAST_WORD: Duration = Duration::from_secs(1);
/// A pin that comes this soon after an interrupted read is that read's next attempt.
const AT_ONCE: Duration = Duration::from_secs(2);
/// No client gives a call up sooner than this.
const PATIENCE: Duration = Duration::from_secs(25);

pub struct Causes<'a> {
    pub faults: Vec<Fault>,
    world: &'a World,
    strikes: &'a [Strike],
    masters: Vec<Node>,
    shard_grace: Duration,
}

impl<'a> Causes<'a> {
    pub fn new(world: &'a World, strikes: &'a [Strike], shard_grace: Duration) -> Self {
        let faults = strikes.iter().map(|strike| strike.fault).collect();
        Self { faults, world, strikes, masters: world.env.log.masters(), shard_grace }
    }

    /// When a host's wrong transfer arrived, if one did.
    pub fn miscomputed_at(&self) -> Option<Duration> {
        if let Miscomputation::At(time) = self.world.env.miscomputation { Some(time) } else { None }
    }

    /// Whether the store is slow by nature, with no fault.
    pub fn has_slow_store(&self) -> bool {
        self.world.env.pace.store > Duration::from_millis(100)
    }

    /// Whether a task's disk was full while a call waited, or at most `lag` before it began.
    pub fn had_full_disk(&self, call: &Call, lag: Duration) -> bool {
        let is_during = |time: &Range<Duration>| {
            call.began <= time.end.saturating_add(lag) && call.ended >= Some(time.start)
        };
        self.strikes.iter().any(|it| it.fault.name == crate::faults::FILL_DISK.name && is_during(&it.time))
    }

    /// An error needs a fault of the store, of an election, or of nodes that the call needed, while it waited.
    pub fn explain_error(&self, workspace: &Workspace, history: &[Call], call: &Call) -> bool {
        // A call that runs out takes those behind it in its session along.
        let failed_together = history
            .iter()
            .filter(|it| it.session == call.session && it.ended == call.ended && it.error().is_some());
        let began = failed_together.map(|it| first_of_series(history, it).began).min().unwrap_or(call.began);
        let time = began..call.ended.unwrap_or(Duration::MAX);
        let needed = self.needed_nodes(workspace, history, call, &time);
        let is_needed = |injury: &Injury| match injury {
            Injury::Death(node, _) | Injury::Stall(node, _) => needed.contains(node),
            Injury::Cut(from, to) => needed.contains(from) && needed.contains(to),
            Injury::Election | Injury::Store | Injury::Damage => true,
        };
        self.is_felt(&time, is_needed)
            || self.explain_homelessness(call, &time)
            || self.explain_shortage(workspace, call)
    }

    /// Small fetches last as long as the log does. Those in parcels are there for one attempt, and a fault may take them from that too.
    pub fn explain_expiry(&self, workspace: &Workspace, history: &[Call], call: &Call) -> bool {
        let key_of = |call: &Call| call.work().map(|work| work.key.clone());
        let (key, ended) = (key_of(call), call.ended.unwrap_or(Duration::MAX));
        let is_attempt =
            |it: &&Call| it.workspace == call.workspace && key_of(it) == key && it.began <= ended;
        let attempts: Vec<_> = history.iter().filter(is_attempt).collect();
        let time = attempts.first().map_or(call.began, |first| first.began)..ended;
        self.strikes.iter().any(|it| it.fault.harm == Harm::Log && time.contains(&it.time.start))
            || self.world.env.pace.has_parcels
                && (attempts.len() > 1 || self.explain_error(workspace, history, call))
    }

    /// Whether some such injury could be felt in this time.
    fn is_felt(&self, time: &Range<Duration>, is_needed: impl Fn(&Injury) -> bool) -> bool {
        // As the log's version rises, the leader begins afresh so that its fence names the other masters.
        let resigned_at = self.world.env.resigned_for_upgrade_at;
        let is_upgrade = resigned_at.is_some_and(|at| at <= time.end && time.start <= at + AFTERMATH);
        if is_upgrade && is_needed(&Injury::Election) {
            return true;
        }
        self.strikes.iter().filter(|strike| strike.time.start <= time.end).any(|strike| {
            let is_felt = time.start <= strike.time.end.saturating_add(AFTERMATH);
            strike.injuries.iter().any(|injury| is_needed(injury) && (is_felt || *injury == Injury::Damage))
        })
    }

    /// Whether the log really lacked a checkpoint when a call that named it was refused.
    pub fn had_retired(&self, call: &Call, checkpoint: &str) -> bool {
        let kept = |at| self.world.env.reliance.checkpoints(&call.workspace, at);
        call.ended.is_some_and(|at| kept(at).iter().all(|id| id != checkpoint))
    }

    /// Whether the log had really retired a checkpoint when a restore of it was refused, and a fault then took the log or its end
    /// before `listed_at`, with the last save that it had.
    pub fn explain_revival(
        &self,
        restore: &Call,
        checkpoint: &str,
        listed: &[Checkpoint],
        listed_at: Duration,
    ) -> bool {
        let Some(refused_at) = restore.ended else { return false };
        let kept = self.world.env.reliance.checkpoints(&restore.workspace, refused_at);
        let is_retired = kept.iter().all(|id| id != checkpoint);
        let is_save_gone = kept.last().is_some_and(|last| listed.iter().all(|it| it.id != *last));
        let takes_log =
            |it: &Strike| it.fault.harm == Harm::Log && (restore.began..listed_at).contains(&it.time.start);
        is_retired && is_save_gone && self.strikes.iter().any(takes_log)
    }

    /// Whether a call's variables had no holders yet, or it had values to upload, and faults left too few parameter machines to take them.
    fn explain_homelessness(&self, call: &Call, time: &Range<Duration>) -> bool {
        let says = |words| call.error().is_some_and(|error| error.to_string().contains(words));
        let is_first_compile = matches!(call.ask, Ask::Compile(_))
            && self.world.env.reliance.holdings(&call.workspace, time).is_empty();
        let mut machines = self.world.nodes(|role| matches!(role, Role::Machine(_)));
        let joins =
            self.strikes.iter().filter(|it| it.fault.name == JOIN.name && it.time.start > time.start).count();
        machines.truncate(machines.len() - joins);
        let hosts = self.world.nodes(|role| {
            matches!(role, Role::Machine(spec) if spec.tasks.iter().any(|task| task.kind == TaskKind::Parameter))
        });
        let is_struck = |host: &Node| {
            self.is_felt(time, |injury| match injury {
                Injury::Death(node, _) | Injury::Stall(node, _) => node == host,
                Injury::Cut(from, to) => [(from, to), (to, from)]
                    .iter()
                    .any(|&(one, other)| one == host && self.masters.contains(other)),
                _ => false,
            })
        };
        let (struck, well): (Vec<Node>, _) =
            hosts.iter().filter(|it| machines.contains(it)).partition(|it| is_struck(it));
        (is_first_compile || says("has no task to live on") || says("no machine is up that could take"))
            && !struck.is_empty()
            && well.len() <= says("2 copies").into()
    }

    /// Whether a call that had shards to place was refused for want of a parameter task, or of a second machine, which the cluster
    /// would have had at that moment but for faults. A machine that has been drained cannot stand in for one that they took.
    fn explain_shortage(&self, workspace: &Workspace, call: &Call) -> bool {
        let (Some(Error::Unavailable(why)), Some(ended)) = (call.error(), call.ended) else { return false };
        let is_late = |it: &&Strike| it.fault.name == JOIN.name && ended < it.time.start + AFTERMATH;
        let mut machines = self.world.nodes(|role| matches!(role, Role::Machine(_)));
        machines.truncate(machines.len() - self.strikes.iter().filter(is_late).count());
        let tasks_of = |node: Node| {
            let kinds = self.world.tasks_of(node).iter().map(|task| task.kind);
            kinds.enumerate().map(move |(index, kind)| (node, index, kind))
        };
        let all: Vec<_> = machines.into_iter().flat_map(tasks_of).collect();
        let env = &self.world.env;
        let mut undrained = all.clone();
        undrained.retain(|&(node, ..)| !env.reliance.is_drained(env.name(node), ended));
        let has_host = |tasks: &[(Node, usize, TaskKind)]| tasks.iter().any(|it| it.2 == TaskKind::Parameter);
        let has_pair = |tasks: &[(Node, usize, TaskKind)]| tasks.iter().any(|it| it.0 != tasks[0].0);
        let mut joined = all.clone();
        joined.retain(|&(node, ..)| env.reliance.has_joined(env.name(node), ended));
        let lacks_host = why.ends_with("nor any other parameter task")
            || why.starts_with("no parameter task has joined") && !has_host(&joined);
        let is_left_short = |tasks: &[(Node, usize, TaskKind)]| {
            let mut usable = tasks.to_vec();
            usable.retain(|&(node, index, _)| !self.is_out_of_use(node, index, &(ended..ended)));
            let is_short = lacks_host && !has_host(&usable)
                || why.contains("it asks for 2 copies") && has_pair(tasks) && !has_pair(&usable);
            is_short && has_host(tasks)
        };
        (is_left_short(&all) || is_left_short(&undrained)) && self.has_shards_to_place(workspace, call, ended)
    }

    /// Whether a call makes new shards, or uses a variable that had no holder at this moment.
    fn has_shards_to_place(&self, workspace: &Workspace, call: &Call, at: Duration) -> bool {
        let step = match &call.ask {
            Ask::Reshard(counts) | Ask::Restore(_, counts) => return !counts.is_empty(),
            Ask::CompileStep(step) => &*step.0,
            _ if call.workspace != workspace.name => return false,
            Ask::Compile(program) => &workspace.programs[*program].0.step,
            Ask::Submit(work) | Ask::Misuse(work) => &workspace.programs[work.program].0.step,
            _ => return false,
        };
        let holdings = self.world.env.reliance.holdings(&call.workspace, &(at..at));
        step.graph.variables().iter().any(|variable| holdings.iter().all(|it| it.variable != variable.name))
    }

    /// Whether a task could be felt to be dead, stalled or cut off from a master in this time.
    fn is_out_of_use(&self, machine: Node, index: usize, time: &Range<Duration>) -> bool {
        self.is_felt(time, |injury| match *injury {
            Injury::Death(node, task) | Injury::Stall(node, task) => {
                node == machine && task.is_none_or(|task| task == index)
            }
            Injury::Cut(from, to) => {
                from == machine && self.masters.contains(&to) || to == machine && self.masters.contains(&from)
            }
            Injury::Election | Injury::Store | Injury::Damage => false,
        })
    }

    /// Whether a call may have gone out on a link that a fault had broken since its session's last answer. An idle session cannot know.
    pub fn explain_resending(&self, history: &[Call], call: &Call) -> bool {
        let answered = history.iter().filter(|it| it.session == call.session && it.precedes(call));
        let since = answered.filter_map(|it| it.ended).max().unwrap_or(call.began);
        let mut ends =
            self.world.nodes(|role| matches!(role, Role::Client(script) if script.run == call.run));
        ends.extend(&self.masters);
        self.is_felt(&(since..call.began), |injury| match injury {
            Injury::Death(node, _) | Injury::Stall(node, _) => ends.contains(node),
            Injury::Cut(from, to) => ends.contains(from) && ends.contains(to),
            Injury::Election => true,
            Injury::Store | Injury::Damage => false,
        })
    }

    /// The masters, the call's own client, the holders of what it uses, and the machines that worked for its workspace meanwhile.
    fn needed_nodes(
        &self,
        workspace: &Workspace,
        history: &[Call],
        call: &Call,
        time: &Range<Duration>,
    ) -> BTreeSet<Node> {
        let reliance = &self.world.env.reliance;
        let uses = |call: &Call, name: &str| match &call.ask {
            Ask::Submit(work) | Ask::Misuse(work) if call.workspace == workspace.name => {
                workspace.programs[work.program].0.step.graph.variables().iter().any(|it| it.name == name)
            }
            _ => true,
        };
        let is_ahead =
            |it: &&Call| it.session == call.session && it.began <= call.began && !it.precedes(call);
        let queue: Vec<_> = history.iter().filter(is_ahead).collect();
        let holdings = reliance.holdings(&call.workspace, time).into_iter();
        let holders = holdings.filter(|it| queue.iter().any(|call| uses(call, &it.variable)));
        let names: BTreeSet<_> =
            holders.map(|it| it.machine.as_str()).chain(reliance.awaited(&call.workspace, time)).collect();
        let mut nodes = reliance.workers(&call.workspace, &(time.start.saturating_sub(AFTERMATH)..time.end));
        nodes.extend(self.world.nodes(|role| match role {
            Role::Master => true,
            Role::Machine(spec) => names.contains(spec.name.as_str()),
            Role::Client(script) => script.run == call.run,
        }));
        nodes
    }

    /// A loss needs the masters to have lost their log or its end, a holder to have died, or one to have been silent for the grace.
    pub fn explain_loss(&self, loss: &Loss) -> bool {
        let reliance = &self.world.env.reliance;
        let Some(at) = reliance.time_of(loss) else { return false };
        if is_disagreement(&loss.reason) {
            return self.miscomputed_at().is_some_and(|wrong_at| wrong_at <= at);
        }
        // A workspace that comes back from the store was lost when the log lost it. A slow store may take any time to give it back.
        let at = reliance.absent_since(&loss.workspace, at).filter(|_| self.has_slow_store()).unwrap_or(at);
        // Any other fault may put off the moment at which the leader learns of a loss, or can record it.
        let healed = self.strikes.iter().filter(|it| !it.injuries.is_empty() && it.time.end < Duration::MAX);
        // Masters that have resumed may wait out the grace of a machine that has left for good, before they give up on their log.
        let has_left = self.strikes.iter().any(|it| it.time.start <= at && it.time.end == Duration::MAX);
        let recovery = if has_left { RECOVERY + self.shard_grace } else { RECOVERY };
        let since = spell_at(at, healed, recovery).unwrap_or(at);
        let recent = || self.strikes.iter().filter(|it| it.time.start <= at && since <= it.time.end);
        let is_master = |node: &Node| self.masters.contains(node);
        let kills_a_master = |it: &Injury| matches!(it, Injury::Death(node, _) if is_master(node));
        if recent().any(|strike| strike.fault.harm == Harm::Log) {
            return true;
        }
        if !loss.exact {
            return recent().any(|strike| strike.injuries.iter().any(kills_a_master));
        }
        reliance.holdings(&loss.workspace, &(since..at)).into_iter().any(|holding| {
            let machine =
                self.world.nodes(|role| matches!(role, Role::Machine(spec) if spec.name == holding.machine));
            let is_its_machine = |node: &Node| machine.contains(node);
            let is_holder = |node: &Node, task: &Option<usize>| {
                is_its_machine(node) && task.is_none_or(|task| task == holding.task)
            };
            let kills = |it: &Injury| matches!(it, Injury::Death(node, task) if is_holder(node, task));
            let silences = |it: &Injury| match it {
                Injury::Death(node, task) | Injury::Stall(node, task) => {
                    is_holder(node, task) || is_master(node)
                }
                Injury::Cut(from, to) => {
                    is_its_machine(from) || is_its_machine(to) || is_master(from) && is_master(to)
                }
                Injury::Election => true,
                Injury::Store | Injury::Damage => false,
            };
            let silencing = self.strikes.iter().filter(|strike| strike.injuries.iter().any(silences));
            recent().any(|strike| strike.injuries.iter().any(kills))
                || spell_at(at, silencing, AFTERMATH)
                    .is_some_and(|start| start + self.shard_grace <= at + LAST_WORD)
        }) || self.is_last_copy_poisoned(&loss.workspace, &(since..at))
    }

    /// Whether a lethal feed killed a task that held a shard's last copy in this time, soon after a fault had taken another machine
    /// that held that shard. Only that may leave a compute task with a last copy.
    fn is_last_copy_poisoned(&self, workspace: &str, time: &Range<Duration>) -> bool {
        let reliance = &self.world.env.reliance;
        let former = reliance.holdings(workspace, time);
        let deaths = || reliance.poisonings.iter().filter(|(at, ..)| time.contains(at));
        let is_poisoned = |it: &Holding| {
            deaths().any(|&(_, machine, task)| self.world.env.name(machine) == it.machine && task == it.task)
        };
        deaths().any(|&(at, machine, task)| {
            let (name, moment) = (self.world.env.name(machine), at..at);
            let is_taken = |holding: &Holding| {
                let is_its_machine =
                    |role: &Role| matches!(role, Role::Machine(spec) if spec.name == holding.machine);
                let mut nodes = self.world.nodes(is_its_machine).into_iter();
                nodes.any(|node| node != machine && self.is_out_of_use(node, holding.task, &moment))
            };
            let held = reliance.holdings(workspace, &moment);
            held.iter().filter(|it| it.machine == name && it.task == task).any(|last| {
                let is_same_shard = |it: &&&Holding| it.variable == last.variable && it.shard == last.shard;
                former.iter().filter(is_same_shard).any(|it| is_taken(it))
                    && held.iter().filter(is_same_shard).all(|it| is_poisoned(it) || is_taken(it))
            })
        })
    }
}

/// Since when some of these strikes had been felt without a break at this moment, if any was felt then.
fn spell_at<'a>(
    at: Duration,
    strikes: impl Iterator<Item = &'a Strike>,
    aftermath: Duration,
) -> Option<Duration> {
    let mut spell: Option<Range<Duration>> = None;
    for strike in strikes.take_while(|strike| strike.time.start <= at) {
        let end = strike.time.end.saturating_add(aftermath);
        spell = Some(match spell {
            Some(spell) if strike.time.start <= spell.end => spell.start..spell.end.max(end),
            _ => strike.time.start..end,
        });
    }
    spell.filter(|spell| at <= spell.end).map(|spell| spell.start)
}

/// The call that began what this one is a part of: a read needs its snapshot to have lasted, and a piece its upload.
fn first_of_series<'a>(history: &'a [Call], call: &'a Call) -> &'a Call {
    match call.ask {
        // A read that is told to start again, and does so at once, keeps its account. That matters only if its client has given it up.
        Ask::Pin | Ask::Peek { .. } | Ask::Read { .. } => {
            let pin_of =
                |call: &'a Call| if let Ask::Read { pin, .. } = call.ask { &history[pin] } else { call };
            let earlier_pin = |pin: &&'a Call| {
                let is_interrupted = |it: &&Call| {
                    matches!((&it.ask, it.error()), (Ask::Read { .. }, Some(Error::NotLeader(_))))
                        && it.session == pin.session
                        && it.ended.is_some_and(|at| (at..at + AT_ONCE).contains(&pin.began))
                };
                history.iter().find(is_interrupted).map(pin_of).filter(|it| it.began < pin.began)
            };
            let first = std::iter::successors(Some(pin_of(call)), earlier_pin).last();
            let is_given_up =
                call.error().is_some_and(|it| it.to_string().contains(&format!(" {PATIENCE:?}")));
            let has_run_out = |first: &&Call| is_given_up && call.ended >= Some(first.began + PATIENCE);
            first.filter(has_run_out).unwrap_or(pin_of(call))
        }
        Ask::UploadPiece(id, _) | Ask::EndUpload(id) => {
            history.iter().find(|it| matches!(it.ask, Ask::Upload(other) if other == id)).unwrap_or(call)
        }
        _ => call,
    }
}

#[cfg(test)]
mod tests {
    use stepwise_program::{MachineId, TaskId};

    use super::*;
    use crate::faults::{LOSE_LOG, Nemesis, STRAND};
    use crate::random::Random;
    use crate::scenario::{Family, Scenario};
    use crate::workloads::Script;
    use crate::world::Recording;

    /// For some storms in which machines are stranded, how many errors and losses have no cause once the judge has been misled.
    fn count_unexplained(doctor: impl Fn(&mut Strike), grace_factor: u32) -> (usize, usize) {
        let (mut errors, mut losses) = (0, 0);
        for seed in 0..12 {
            let mut random = Random::new(seed);
            let mut scenario = Scenario::draw(Family::Sleepers, &mut random);
            (scenario.longest_fault_ms, scenario.storm) = (64_000, Duration::from_secs(90));
            let mut world = World::new(&scenario, random.fork(), Recording::Nothing);
            let mut nemesis = Nemesis::new(&scenario, random.fork());
            nemesis.rage(&mut world).unwrap();
            nemesis.struck.iter_mut().for_each(&doctor);
            let causes = Causes::new(&world, &nemesis.struck, scenario.settings.shard_grace * grace_factor);
            let history = world.history.borrow();
            for call in history.iter() {
                match call.error() {
                    Some(Error::Unavailable(why)) if why.contains("cannot be reached") => {
                        errors += usize::from(!causes.explain_error(&scenario.workspaces[0], &history, call));
                    }
                    Some(Error::StepsLost(told)) => {
                        losses += told.iter().filter(|it| !causes.explain_loss(it)).count()
                    }
                    _ => {}
                }
            }
        }
        (errors, losses)
    }

    #[test]
    fn true_faults_explain_everything() {
        assert_eq!(count_unexplained(|_| {}, 1), (0, 0));
    }

    #[test]
    fn a_fault_that_has_healed_or_that_struck_elsewhere_explains_nothing() {
        let healed = count_unexplained(|strike| strike.time = Duration::ZERO..Duration::ZERO, 1);
        assert!(healed.0 > 0 && healed.1 > 0, "{healed:?}");
        let elsewhere = count_unexplained(|strike| strike.injuries = vec![Injury::Stall(Node(99), None)], 1);
        assert!(elsewhere.0 >= healed.0 && elsewhere.1 >= healed.1, "{elsewhere:?}");
    }

    /// A cluster of several machines that has had no fault, and whose shards have two copies.
    fn calm_cluster() -> (Scenario, World) {
        let mut random = Random::new(0);
        let scenario = Scenario::draw(Family::Zones, &mut random);
        let mut world = World::new(&scenario, random.fork(), Recording::Nothing);
        world.run_for(Duration::from_secs(10)).unwrap();
        (scenario, world)
    }

    /// Stalls these nodes from the tenth second to the twentieth.
    fn stall(nodes: &[Node]) -> [Strike; 1] {
        let injuries = nodes.iter().map(|&node| Injury::Stall(node, None)).collect();
        [Strike { fault: STRAND, injuries, time: Duration::from_secs(10)..Duration::from_secs(20) }]
    }

    /// A call that is told `Unavailable` at this second.
    fn refused(workspace: &Workspace, ask: &Ask, why: &str, seconds: u64) -> Call {
        Call {
            workspace: workspace.name.clone(),
            run: "run".into(),
            session: 0,
            generation: None,
            ask: ask.clone(),
            began: Duration::ZERO,
            backlog_moved: None,
            noticed: None,
            computed: Default::default(),
            attempts: Default::default(),
            ended: Some(Duration::from_secs(seconds)),
            outcome: Some(Err(Error::Unavailable(why.into()))),
        }
    }

    fn parameter_machines(world: &World) -> Vec<Node> {
        let mut machines = world.nodes(|role| matches!(role, Role::Machine(_)));
        machines.retain(|&node| world.tasks_of(node).iter().any(|task| task.kind == TaskKind::Parameter));
        machines
    }

    #[test]
    fn a_shortage_is_explained_only_if_faults_left_too_few_machines_for_new_shards() {
        let (scenario, world) = calm_cluster();
        let workspace = &scenario.workspaces[0];
        let is_explained = |stalled: &[Node], ask: &Ask, why: &str, seconds| {
            let call = refused(workspace, ask, why, seconds);
            Causes::new(&world, &stall(stalled), Duration::ZERO).explain_shortage(workspace, &call)
        };
        let machines = world.nodes(|role| matches!(role, Role::Machine(_)));
        let hosts = parameter_machines(&world);
        let reshard = Ask::Reshard(vec![("table".into(), 2)]);
        let is_own_step = |it: &&Call| it.workspace == workspace.name && it.step().is_some();
        let step = world.history.borrow().iter().find(is_own_step).unwrap().ask.clone();
        for (stalled, why) in
            [(&hosts[..], "nor any other parameter task"), (&machines[1..], "it asks for 2 copies")]
        {
            assert!(is_explained(stalled, &reshard, why, 15));
            assert!(!is_explained(&stalled[1..], &reshard, why, 15), "there were enough");
            assert!(!is_explained(stalled, &reshard, why, 26), "they were back");
            assert!(!is_explained(stalled, &reshard, "another reason", 15));
            assert!(!is_explained(stalled, &step, why, 15), "its variables had holders");
        }
    }

    #[test]
    fn a_drained_machine_adds_to_a_shortage_only_while_it_is_empty_and_a_fault_has_taken_the_rest() {
        let (scenario, mut world) = calm_cluster();
        let (workspace, ledger) = (&scenario.workspaces[0], world.env.log.ledger().clone());
        let holder = ledger.copies().next().unwrap().holders[0].0;
        let mut hosts = parameter_machines(&world);
        let mut machines = world.nodes(|role| matches!(role, Role::Machine(_)));
        for nodes in [&mut hosts, &mut machines] {
            nodes.sort_by_key(|&node| world.env.name(node) != holder);
        }
        machines.pop();
        let mut is_explained = |drained: &[Node], is_empty: bool, since, stalled: &[Node], why: &str| {
            let mut ledger = ledger.clone();
            for entry in &mut ledger.machines {
                entry.draining = drained.iter().any(|&node| world.env.name(node) == entry.name);
            }
            if is_empty {
                ledger.workspaces.clear();
            }
            world.env.reliance = Default::default();
            world.env.reliance.note_ledger(Duration::from_secs(since), &ledger);
            let call = refused(workspace, &Ask::Reshard(vec![("table".into(), 2)]), why, 15);
            Causes::new(&world, &stall(stalled), Duration::ZERO).explain_shortage(workspace, &call)
        };
        for (nodes, why) in [(hosts, "nor any other parameter task"), (machines, "it asks for 2 copies")] {
            let (first, rest) = nodes.split_at(1);
            assert!(is_explained(first, true, 0, rest, why));
            assert!(!is_explained(&[], true, 0, rest, why), "it was not drained");
            assert!(!is_explained(first, true, 16, rest, why), "it was drained later");
            assert!(!is_explained(first, false, 0, rest, why), "it still held shards");
            assert!(!is_explained(first, true, 0, &rest[1..], why), "there were enough");
            assert!(!is_explained(&nodes, true, 0, &[], why), "there was no fault");
        }
    }

    #[test]
    fn no_parameter_task_has_joined_only_if_the_log_has_none_and_faults_keep_them_all_away() {
        let (scenario, mut world) = calm_cluster();
        let (workspace, hosts) = (&scenario.workspaces[0], parameter_machines(&world));
        world.env.reliance.note_ledger(Duration::from_secs(14), &Default::default());
        let is_explained = |stalled: &[Node], seconds| {
            let reshard = Ask::Reshard(vec![("table".into(), 2)]);
            let call = refused(workspace, &reshard, "no parameter task has joined", seconds);
            Causes::new(&world, &stall(stalled), Duration::ZERO).explain_shortage(workspace, &call)
        };
        assert!(is_explained(&hosts, 15));
        assert!(!is_explained(&hosts, 13), "the log still had them");
        assert!(!is_explained(&hosts[1..], 15), "one could have joined");
        assert!(!is_explained(&hosts, 26), "they were back");
    }

    #[test]
    fn a_refused_checkpoint_may_come_back_only_if_it_was_retired_and_the_log_was_then_lost() {
        let (scenario, mut world) = calm_cluster();
        let (workspace, at) = (&scenario.workspaces[0], Duration::from_secs);
        world.add(Role::Client(Script::last_save(workspace.clone(), false)));
        world.run_for(at(10)).unwrap();
        let ledger = world.env.log.ledger();
        let state = ledger.workspaces.values().find(|it| it.metadata.name == workspace.name).unwrap();
        let kept = state.metadata.summaries().pop().unwrap();
        let restore = Call { began: at(29), ..refused(workspace, &Ask::Save, "", 30) };
        let is_explained = |checkpoint: &str, listed: &[Checkpoint], fault, struck| {
            let strikes = [Strike { fault, injuries: Vec::new(), time: at(struck)..at(struck + 1) }];
            Causes::new(&world, &strikes, Duration::ZERO).explain_revival(
                &restore,
                checkpoint,
                listed,
                at(40),
            )
        };
        assert!(is_explained("retired", &[], LOSE_LOG, 35));
        assert!(!is_explained(&kept.id, &[], LOSE_LOG, 35), "the refusal was false");
        assert!(!is_explained("retired", &[kept], LOSE_LOG, 35), "the save that retired it was not lost");
        assert!(!is_explained("retired", &[], STRAND, 35), "the log was whole");
        assert!(!is_explained("retired", &[], LOSE_LOG, 25), "the log was lost before the restore");
        assert!(!is_explained("retired", &[], LOSE_LOG, 45), "the log was lost after the list");
    }

    #[test]
    fn fetches_may_expire_only_with_the_log_or_in_parcels() {
        let (scenario, mut world) = calm_cluster();
        let (workspace, at) = (&scenario.workspaces[0], Duration::from_secs);
        let step = world.history.borrow().iter().find(|it| it.step().is_some()).unwrap().ask.clone();
        let attempts =
            [refused(workspace, &step, "", 1), Call { began: at(9), ..refused(workspace, &step, "", 10) }];
        for (has_parcels, is_repeat, fault, struck, is_explained) in [
            (false, true, LOSE_LOG, 5, true),
            (false, true, LOSE_LOG, 11, false),
            (false, false, LOSE_LOG, 5, false),
            (false, true, STRAND, 9, false),
            (true, true, STRAND, 11, true),
            (true, false, STRAND, 9, true),
            (true, false, STRAND, 11, false),
        ] {
            world.env.pace.has_parcels = has_parcels;
            let strikes =
                [Strike { fault, injuries: vec![Injury::Election], time: at(struck)..at(struck + 1) }];
            let (causes, history) =
                (Causes::new(&world, &strikes, Duration::ZERO), &attempts[usize::from(!is_repeat)..]);
            assert_eq!(
                causes.explain_expiry(workspace, history, &attempts[1]),
                is_explained,
                "{fault:?} at {struck}"
            );
        }
    }

    #[test]
    fn a_lethal_feed_explains_a_loss_only_if_it_killed_a_holder_after_another_was_taken() {
        let (scenario, mut world) = calm_cluster();
        let (workspace, at) = (&scenario.workspaces[0].name, Duration::from_secs(15));
        let node_of = |name| world.nodes(|role| matches!(role, Role::Machine(spec) if spec.name == name))[0];
        let holders = world.env.log.ledger().copies().next().unwrap().holders;
        let (killed, task, other) = (node_of(holders[0].0), holders[0].1.into(), node_of(holders[1].0));
        for (task, stalled, is_explained) in [(task, other, true), (task, killed, false), (99, other, false)]
        {
            world.env.reliance.poisonings = vec![(at, killed, task)];
            let strikes = stall(&[stalled]);
            let causes = Causes::new(&world, &strikes, Duration::ZERO);
            assert_eq!(causes.is_last_copy_poisoned(workspace, &(at / 2..2 * at)), is_explained);
        }
    }

    #[test]
    fn a_lethal_feed_explains_no_loss_while_each_shard_of_its_task_has_another_copy() {
        let (scenario, mut world) = calm_cluster();
        let (workspace, at) = (&scenario.workspaces[0].name, Duration::from_secs(15));
        let mut ledger = world.env.log.ledger().clone();
        let task_on = |index| TaskId { machine: MachineId(index), index: 0 };
        let nodes: Vec<_> = ledger
            .machines
            .iter()
            .map(|entry| {
                world.nodes(|role| matches!(role, Role::Machine(spec) if spec.name == entry.name))[0]
            })
            .collect();
        let strikes = stall(&[nodes[2]]);
        // The first shard's standbys are given. The stalled machine has every other shard.
        for (standbys, is_explained) in [(&[2][..], true), (&[1], false), (&[1, 2], false)] {
            for entry in ledger.workspaces.values_mut().flat_map(|it| it.metadata.catalog.values_mut()) {
                entry.homes.fill(task_on(1));
                entry.standbys.fill(vec![task_on(2)]);
                entry.homes[0] = task_on(0);
                entry.standbys[0] = standbys.iter().copied().map(task_on).collect();
            }
            world.env.reliance = Default::default();
            world.env.reliance.note_ledger(Duration::ZERO, &ledger);
            world.env.reliance.poisonings = vec![(at, nodes[0], 0)];
            let causes = Causes::new(&world, &strikes, Duration::ZERO);
            assert_eq!(causes.is_last_copy_poisoned(workspace, &(at / 2..2 * at)), is_explained);
        }
    }

    #[test]
    fn only_a_read_that_its_client_gave_up_goes_back_to_its_first_attempt() {
        let call = |ask, began, ended, error| Call {
            workspace: "space".into(),
            run: "run".into(),
            session: 0,
            generation: None,
            ask,
            began: Duration::from_secs(began),
            backlog_moved: None,
            noticed: None,
            computed: Default::default(),
            attempts: Default::default(),
            ended: Some(Duration::from_secs(ended)),
            outcome: Some(Err(error)),
        };
        for (why, ended, began) in
            [("stalled for 25s", 26, 0), ("stalled for 25s", 24, 20), ("other", 26, 20)]
        {
            let read = Ask::Read { pin: 0, variable: "v".into(), rows: Vec::new() };
            let history = [
                call(Ask::Pin, 0, 1, Error::Cancelled),
                call(read, 1, 20, Error::NotLeader(None)),
                call(Ask::Pin, 20, ended, Error::Unavailable(why.into())),
            ];
            assert_eq!(first_of_series(&history, &history[2]).began.as_secs(), began);
        }
    }

    #[test]
    fn a_leader_that_cuts_the_grace_short_is_caught() {
        assert!(count_unexplained(|_| {}, 2).1 > 0);
    }
}
