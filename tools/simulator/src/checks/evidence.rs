//! What the checks work from: one workspace's calls, the tree of its steps, and what the serial interpreter
//! makes of each.

use std::collections::BTreeMap;

use stepwise_graph::serial::Interpreter;
use stepwise_protocol::StepId;
use stepwise_protocol::client::{Loss, Reply};
use stepwise_tensor::Tensor;

use super::Violation;
use super::tree::{ROOT, Sighting, Tree};
use crate::faults::Fault;
use crate::history::{Ask, Call};
use crate::programs::{Work, Workspace};

pub struct Evidence<'a> {
    pub workspace: &'a Workspace,
    pub faults: &'a [Fault],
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
    pub standing: &'a [(StepId, String)],
    pub tree: Tree<'a>,
    /// The state after each step, and its fetches, if everything before it is known.
    pub replayed: BTreeMap<StepId, (Interpreter, Vec<Tensor>)>,
}

impl<'a> Evidence<'a> {
    pub fn gather(
        workspace: &'a Workspace,
        history: &'a [Call],
        faults: &'a [Fault],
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
        let listed = listed.map(|(step, key)| Sighting { step: *step, key, era: None });
        let seen = calls.iter().filter_map(|call| {
            Some(Sighting { step: call.step()?, key: &call.work()?.key, era: Some(era_of(call, losses)) })
        });
        let tree = Tree::grow(&listed.chain(seen).collect::<Vec<_>>(), losses)?;
        let replayed = BTreeMap::new();
        let mut evidence = Self {
            workspace,
            faults,
            has_resumed,
            history,
            calls,
            attempts,
            losses,
            standing,
            tree,
            replayed,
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

    pub fn work(&self, step: StepId) -> &'a Work {
        self.attempts[self.tree.nodes[&step].key][0].work().expect("attempts are submitted")
    }

    /// The last step that a call must come after: one that anybody had seen
    /// commit before it began, or one that its own session had submitted.
    pub fn floor(&self, call: &Call) -> StepId {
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
    pub fn moments(&self, call: &Call) -> impl Iterator<Item = StepId> {
        let (floor, era) = (self.floor(call), self.era(call));
        let was_asked_for =
            move |step: &StepId| self.attempts[self.tree.nodes[step].key].iter().any(|it| !call.precedes(it));
        let steps = self.tree.lineages[era].iter().copied().take_while(was_asked_for);
        // What came before the checkpoint that the era started from was over before it.
        let start = era.checked_sub(1).map_or(ROOT, |loss| self.losses[loss].restored_step);
        std::iter::once(ROOT).chain(steps).filter(move |&step| step >= floor.max(start))
    }

    /// Whether the workspace was in a state that passes the test at one of the call's moments, or may have been.
    pub fn may_have_seen(&self, call: &Call, test: impl Fn(&Interpreter) -> bool) -> bool {
        let passes = |step| self.replayed.get(&step).is_some_and(|(state, _)| test(state));
        !self.is_exact(self.era(call)) || self.moments(call).any(passes)
    }

    fn replay(&mut self) -> Result<(), Violation> {
        let mut initial = Interpreter::in_callers_pool();
        initial.declare(&self.workspace.variables).expect("the variables are sound");
        self.replayed.insert(ROOT, (initial, Vec::new()));
        for (&step, node) in &self.tree.nodes {
            super::require!(self.attempts.contains_key(node.key), "once", "nobody submitted '{}'", node.key);
            let Some((before, _)) = self.replayed.get(&node.parent).filter(|_| node.follows_directly) else {
                continue;
            };
            let (mut state, work) = (before.clone(), self.work(step));
            let fetches =
                state.run(&self.workspace.programs[work.program].0.step, &work.feeds).map_err(|error| {
                    Violation::new(
                        "serial",
                        format!("step {step} ({work:?}) committed, but fails in order: {error}"),
                    )
                })?;
            self.replayed.insert(step, (state, fetches));
        }
        Ok(())
    }
}

fn era_of(call: &Call, losses: &[Loss]) -> usize {
    losses.partition_point(|loss| Some(loss.generation) <= call.generation)
}
