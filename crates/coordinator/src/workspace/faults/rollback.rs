//! Goes back to a checkpoint, when a shard is lost or a client asks to.

use stepwise_ledger::change::{Edit, RollBack};
use stepwise_ledger::manifest::Serial;
use stepwise_protocol::client::{Error, Open};

use crate::context::Context;
use crate::durability::blind_generation;
use crate::workspace::Workspace;
use crate::workspace::steps::Job;

impl Workspace {
    /// Rolls back because the last copy of a shard is gone.
    pub fn lose_shard(&mut self, cx: &mut Context, reason: String) {
        if cx.state(self.id).is_doubted {
            return self.roll_back_unvouched(cx);
        }
        // A step that killed the task is charged with it first.
        self.end_broken_epoch(cx);
        let metadata = cx.metadata(self.id);
        log_in!(warn, cx.state(self.id), to = metadata.saved_step().0, reason, "rolling back");
        self.roll_back(cx, metadata.base, (metadata.head != metadata.saved_step()).then_some(reason));
    }

    /// Starts a new generation from a checkpoint. Clients are told if there is a `reason`.
    pub fn roll_back(&mut self, cx: &mut Context, checkpoint: Option<Serial>, reason: Option<String>) {
        let generation = cx.metadata(self.id).generation().next();
        self.begin_generation(cx, RollBack { checkpoint, generation, reason, exact: true });
    }

    /// Rolls back if a returning session knows more than the ledger does. It can only if the masters have come
    /// back on old disks, and its last steps are then gone.
    pub fn compare_memory(&mut self, cx: &mut Context, open: &Open) -> Result<(), Error> {
        let state = cx.state(self.id);
        let metadata = &state.metadata;
        if open.seen <= metadata.committed && open.generation <= Some(metadata.generation()) {
            return Ok(());
        }
        if !cx.fence.is_checked() {
            return Err(Error::Unavailable(cx.store_trouble()));
        }
        // Its workspace may have been dropped, and this one made under the same name.
        if state.sessions.get(open.session).is_none() {
            let name = &metadata.name;
            return Err(Error::Invalid(format!(
                "'{name}' is not the workspace that ran this session's steps"
            )));
        }
        log_in!(error, cx.state(self.id), "a session is ahead of the masters' log");
        self.roll_back_blindly(cx, "the masters' log had lost its last records");
        Ok(())
    }

    /// Rolls back because the masters have resumed, and no witness can say that their disks lack nothing.
    pub fn roll_back_unvouched(&mut self, cx: &mut Context) {
        let reason =
            "the cluster stopped while steps were running, and the masters' disks may lack the last of them";
        self.roll_back_blindly(cx, reason);
    }

    /// Rolls back without knowing what is undone, and so past any step number or generation that was seen.
    fn roll_back_blindly(&mut self, cx: &mut Context, reason: &str) {
        let metadata = cx.metadata(self.id);
        log_in!(warn, cx.state(self.id), to = metadata.saved_step().0, reason, "rolling back");
        let generation = blind_generation(cx, metadata);
        let rollback =
            RollBack { checkpoint: metadata.base, generation, reason: Some(reason.into()), exact: false };
        self.begin_generation(cx, rollback);
    }

    fn begin_generation(&mut self, cx: &mut Context, rollback: RollBack) {
        let is_loss = rollback.reason.is_some();
        self.abort(cx);
        cx.edit(self.id, Edit::RollBack(rollback));
        if is_loss {
            // It comes before any caller is told, since the keys to redo are looked up in it.
            self.keys.reindex(cx.state(self.id));
        }
        self.order.note_recorded(cx.out.position(), cx.state(self.id).ticket);
        self.shards.start_over();
        self.announce_epoch(cx);
        self.plans.check_variables(cx.metadata(self.id));
        self.durability.note_rollback(cx.now);
        // Rule: a rollback voids the checkpoints under way.
        self.chore_batches.clear(cx);
        self.close_streams(cx);
        self.dismiss_successors(cx);
        self.void_saves(cx, is_loss);
        self.void_reads(cx, is_loss);
        if is_loss {
            self.refuse_queued_steps(cx);
        }
    }

    /// Marks stay, since each looks for losses when its turn comes.
    fn refuse_queued_steps(&mut self, cx: &mut Context) {
        for id in self.turns.clone() {
            let Err(error) = self.check_losses(cx, id) else { continue };
            let session = self.sessions.get_mut(&id).expect("it has a turn");
            let (steps, marks) = session.queue.drain(..).partition(|item| matches!(item.job, Job::Step(_)));
            session.queue = marks;
            for item in steps {
                self.discharge(&item);
                cx.out.refuse(item.caller, error.clone());
            }
        }
        self.turns.retain(|id| !self.sessions[id].queue.is_empty());
    }
}
