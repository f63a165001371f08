//! What the checks work from: one workspace's calls, the tree of its steps, and what the serial interpreter
//! makes of each.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use stepwise_graph::Op;
use stepwise_graph::serial::Interpreter;
use stepwise_ledger::Branch;
use stepwise_protocol::StepNumber;
use stepwise_protocol::client::{Loss, Reply};
use stepwise_tensor::Tensor;

use super::tree::{Mention, ROOT, Tree};
use super::{Causes, Violation};
use crate::faults::Fault;
use crate::history::{Ask, Call};
use crate::programs::{Work, Workspace};

pub struct Evidence<'a> {
    pub workspace: &'a Workspace,
    pub faults: &'a [Fault],
    pub causes: &'a Causes<'a>,
    /// The times whose writes were erased, by putting the store back from a backup.
    pub erased: &'a [Range<Duration>],
    /// Whether the masters have had to start again from their disks.
    pub has_resumed: bool,
    /// The calls of every workspace.
    pub history: &'a [Call],
    /// Those of this one, in the order that they began.
    pub calls: Vec<&'a Call>,
    /// The attempts at each key.
    pub attempts: BTreeMap<&'a str, Vec<&'a Call>>,
    /// What the audit was told.
    pub losses: &'a [Loss],
    pub standing: &'a [(StepNumber, String)],
    pub tree: Tree<'a>,
    /// The state after each step of the tree, and its fetches.
    pub replayed: BTreeMap<StepNumber, (Interpreter, Vec<Tensor>)>,
    /// The orders in which the masters' log had this workspace's steps, including any that no client saw.
    branches: Vec<&'a [(StepNumber, String)]>,
}

impl<'a> Evidence<'a> {
    pub fn gather(
        workspace: &'a Workspace,
        history: &'a [Call],
        causes: &'a Causes<'a>,
        erased: &'a [Range<Duration>],
        branches: &'a BTreeSet<Branch>,
        has_resumed: bool,
    ) -> Result<Self, Violation> {
        let calls: Vec<_> = history.iter().filter(|call| call.workspace == workspace.name).collect();
        let (mut losses, mut standing, mut attempts) = (&[][..], &[][..], BTreeMap::<_, Vec<_>>::new());
        for &call in &calls {
            match (call.reply(), &call.ask) {
                (Some(Reply::Losses(all)), Ask::Losses) => losses = all,
                (Some(Reply::History(steps)), _) => standing = steps,
                (_, Ask::Submit(work)) => attempts.entry(work.key.as_str()).or_default().push(call),
                _ => {}
            }
        }
        let listed = losses.iter().flat_map(|loss| &loss.steps).chain(standing);
        let listed = listed.map(|(step, key)| Mention { step: *step, key, era: None });
        let seen = calls.iter().filter_map(|call| {
            Some(Mention { step: call.step()?, key: &call.work()?.key, era: Some(era_of(call, losses)) })
        });
        let tree = Tree::grow(&listed.chain(seen).collect::<Vec<_>>(), losses)?;
        let replayed = BTreeMap::new();
        let branches = branches.iter().filter(|branch| branch.workspace == workspace.name);
        let branches = branches.map(|branch| &branch.steps[..]).collect();
        let mut evidence = Self {
            workspace,
            faults: &causes.faults,
            causes,
            erased,
            has_resumed,
            history,
            calls,
            attempts,
            losses,
            standing,
            tree,
            replayed,
            branches,
        };
        evidence.replay()?;
        Ok(evidence)
    }

    /// Whether anyone asked for the request with this key to be cancelled.
    pub fn was_cancelled(&self, key: &str) -> bool {
        self.calls.iter().any(|call| call.cancels(key))
    }

    /// How many of the losses the call's session had acknowledged.
    pub fn era(&self, call: &Call) -> usize {
        era_of(call, self.losses)
    }

    /// Whether every step of an era is known.
    pub fn is_exact(&self, era: usize) -> bool {
        self.losses.get(era).is_none_or(|loss| loss.exact)
    }

    /// The work of each step that stood at the end of an era, with those that a lost log had between them.
    pub fn works(&self, era: usize) -> Vec<(StepNumber, &'a Work)> {
        let with_unseen = |&step: &StepNumber| {
            let node = &self.tree.nodes[&step];
            let may_have_gap = !node.follows_directly || node.era == era && !self.is_exact(era);
            let unseen = self.logged_before(step).filter(|_| may_have_gap).unwrap_or_default();
            unseen.iter().map(|(step, key)| (*step, key.as_str())).chain([(step, node.key)])
        };
        let steps: Vec<_> = self.tree.ancestries[era].iter().flat_map(with_unseen).collect();
        let standing =
            steps.iter().enumerate().filter(|&(at, &it)| !self.was_forgotten(it, &steps[at + 1..]));
        standing.map(|(_, &(step, key))| (step, self.work(key))).collect()
    }

    /// Whether old disks forgot the commit of a reader that no client saw, so that its key was free for its run's next
    /// step among the `later` ones. That step is then judged in its place. No state of the log may have had both.
    fn was_forgotten(&self, (step, key): (StepNumber, &str), later: &[(StepNumber, &str)]) -> bool {
        let nodes = || self.workspace.programs[self.work(key).program].0.step.graph.nodes().iter();
        let is_reader = || !nodes().any(|node| matches!(node.op, Op::Update(..)));
        if !self.has_resumed || self.tree.nodes.contains_key(&step) || !is_reader() {
            return false;
        }
        let run_of = |key: &str| &self.attempts[key][0].run;
        let has =
            |branch: &[(StepNumber, String)], number| branch.iter().any(|it| it.0 == number && it.1 == key);
        let is_apart = |again| !self.branches.iter().any(|branch| has(branch, step) && has(branch, again));
        let next = later.iter().find(|(_, other)| run_of(other) == run_of(key));
        next.is_some_and(|&(again, other)| other == key && is_apart(again))
    }

    fn work(&self, key: &str) -> &'a Work {
        self.attempts[key][0].work().expect("attempts are submitted")
    }

    /// The last step that a call must come after: one that anybody had seen
    /// commit before it began, or one that its own session had submitted.
    pub fn floor(&self, call: &Call) -> StepNumber {
        let earlier = self.calls.iter().take_while(|other| !std::ptr::eq(**other, call));
        let binding = earlier.filter(|other| other.session == call.session || other.precedes(call));
        let era = self.era(call);
        binding
            .filter_map(|other| other.step())
            .filter(|&step| self.tree.stands(step, era))
            .max()
            .unwrap_or(ROOT)
    }

    /// The steps just after which a call may have taken effect.
    pub fn moments(&self, call: &Call) -> impl Iterator<Item = StepNumber> {
        let (floor, era) = (self.floor(call), self.era(call));
        let was_asked_for = move |step: &StepNumber| {
            self.attempts[self.tree.nodes[step].key].iter().any(|it| !call.precedes(it))
        };
        let steps = self.tree.ancestries[era].iter().copied().take_while(was_asked_for);
        // What came before the checkpoint that the era started from was over before it.
        let start = era.checked_sub(1).map_or(ROOT, |loss| self.losses[loss].restored_step);
        std::iter::once(ROOT).chain(steps).filter(move |&step| step >= floor.max(start))
    }

    /// Whether the workspace was in a state that passes the test at one of the call's moments.
    pub fn may_have_seen(&self, call: &Call, test: impl Fn(&Interpreter) -> bool) -> bool {
        // In an era whose log was lost, the call may also have followed steps that no client saw.
        let passes_after_unseen_steps = |moment: StepNumber| {
            self.logged_after(moment).any(|steps| {
                let mut state = self.replayed[&moment].0.clone();
                let mut unseen = steps.iter().take_while(|(step, _)| !self.tree.nodes.contains_key(step));
                unseen.any(|(step, key)| self.run(&mut state, *step, key).is_ok() && test(&state))
            })
        };
        self.moments(call).any(|moment| test(&self.replayed[&moment].0))
            || !self.is_exact(self.era(call)) && self.moments(call).any(passes_after_unseen_steps)
    }

    /// Each series of steps that the log has had after this one.
    fn logged_after(&self, step: StepNumber) -> impl Iterator<Item = &'a [(StepNumber, String)]> {
        self.branches.iter().filter_map(move |&branch| match step {
            ROOT => Some(branch),
            _ => Some(&branch[self.position(branch, step)? + 1..]),
        })
    }

    fn position(&self, branch: &[(StepNumber, String)], step: StepNumber) -> Option<usize> {
        let key = self.tree.nodes[&step].key;
        branch.iter().position(|(number, logged)| (*number, logged.as_str()) == (step, key))
    }

    /// The steps that the log had between one of the tree and its parent.
    fn logged_before(&self, step: StepNumber) -> Option<&'a [(StepNumber, String)]> {
        let after_parent = self.logged_after(self.tree.nodes[&step].parent);
        let between = after_parent.filter_map(|steps| Some(&steps[..self.position(steps, step)?]));
        // Old disks may have forgotten an unseen commit under the same number and key, which followed steps that were then lost.
        let is_known = |(number, key): &(StepNumber, String)| {
            self.tree.nodes.get(number).is_some_and(|node| node.key == key)
        };
        let between = between.filter(|steps| !steps.iter().any(is_known));
        // An earlier state of the log lacks any overtaken reader that had yet to commit.
        between.max_by_key(|steps| steps.len())
    }

    fn run(&self, state: &mut Interpreter, step: StepNumber, key: &str) -> Result<Vec<Tensor>, Violation> {
        super::require!(self.attempts.contains_key(key), "once", "nobody submitted '{key}'");
        let work = self.work(key);
        state.run(&self.workspace.programs[work.program].0.step, &work.feeds).map_err(|error| {
            Violation::new("serial", format!("step {step} ({work:?}) committed, but fails in order: {error}"))
        })
    }

    fn replay(&mut self) -> Result<(), Violation> {
        let mut initial = Interpreter::in_callers_pool();
        initial.declare(&self.workspace.variables).expect("the variables are sound");
        self.replayed.insert(ROOT, (initial, Vec::new()));
        for (&step, node) in &self.tree.nodes {
            let mut state = self.replayed[&node.parent].0.clone();
            let unseen = if node.follows_directly { Some(&[][..]) } else { self.logged_before(step) };
            super::require!(unseen.is_some(), "serial", "no log has had step {step} after {}", node.parent);
            for (unseen, key) in unseen.unwrap_or_default() {
                self.run(&mut state, *unseen, key)?;
            }
            let fetches = self.run(&mut state, step, node.key)?;
            self.replayed.insert(step, (state, fetches));
        }
        Ok(())
    }
}

fn era_of(call: &Call, losses: &[Loss]) -> usize {
    losses.partition_point(|loss| Some(loss.generation) <= call.generation)
}
