//! Writes checkpoints while training goes on: parts, then the log record, then the manifest, then the answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::errands::{Cut, ErrandId, Leg};
use crate::client::{Checkpoint, Error, Reply, SessionId};
use crate::control::{Chore, ChoreOutput};
use crate::coordinator::context::Context;
use crate::coordinator::outbox::Caller;
use crate::coordinator::wait::Patience;
use crate::coordinator::workspace::Workspace;
use crate::ledger::catalog::{Chain, SavedState, SavedVariable, bytes_of};
use crate::ledger::change::Edit;
use crate::ledger::manifest::{Serial, parts_of};
use crate::ledger::workspace::Book;
use crate::{ShardId, VariableId};

/// Each waiting save holds a pin, which costs the shards memory.
const SAVES_WAITING: usize = 64;

#[derive(Debug)]
pub enum Purpose {
    /// It writes only what the base checkpoint lacks.
    Checkpoint,
    /// The named variables are to have that many shards. It writes everything, and so rests on no older part.
    Reshard(Vec<(String, u32)>),
}

#[derive(Debug)]
pub struct Save {
    session: SessionId,
    purpose: Purpose,
    pub caller: Caller,
    pub cut: Cut,
    /// Whether shards may forget each row of the cut as soon as they have copied it.
    pub spends_its_cut: bool,
    pub patience: Patience,
    /// Once it has begun: the serial number that names its parts, and their writing.
    pub writing: Option<(Serial, ErrandId)>,
    /// What it wrote, while a reshard loads from that. It is no checkpoint until it has been read back.
    written: Option<Arc<SavedState>>,
}

impl Workspace {
    pub fn save(
        &mut self,
        cx: &mut Context,
        session: SessionId,
        caller: Caller,
        purpose: Purpose,
    ) -> Result<(), Error> {
        self.check_losses(cx, session)?;
        if self.saves.len() >= SAVES_WAITING {
            return Err(Error::Overloaded("too many saves are waiting".into()));
        }
        let (cut, patience) = (Cut::of(cx.state(self.id), &self.order), Patience::new(cx.now));
        let spends_its_cut = matches!(purpose, Purpose::Checkpoint);
        let (writing, written) = (None, None);
        self.saves.push_back(Save {
            session,
            purpose,
            caller,
            cut,
            spends_its_cut,
            patience,
            writing,
            written,
        });
        Ok(())
    }

    /// Has the answer to this call go to its new connection. Says whether it is among the saves.
    pub fn redirect_save(&mut self, session: SessionId, caller: Caller) -> bool {
        let is_it = |save: &&mut Save| save.session == session && save.caller.call == caller.call;
        self.saves.iter_mut().find(is_it).map(|save| save.caller = caller).is_some()
    }

    /// Saves go one at a time, so the base checkpoint is a save's parent from its start to its end.
    pub fn advance_saves(&mut self, cx: &mut Context) {
        while let Some(outcome) = self.advance_first_save(cx) {
            let Save { caller, written, .. } = self.saves.pop_front().expect("it was just run");
            self.durability.note_garbage();
            match outcome {
                Ok(reply) => self.durability.reply_when_published(cx, caller, reply),
                Err(error) => {
                    log_in!(warn, cx.state(self.id), %error, "a save failed");
                    cx.out.refuse(caller, error.clone());
                    if written.is_none() && matches!(error, Error::Checkpoint(_)) {
                        self.fail_saves_held_up(cx, &error);
                    }
                }
            }
        }
    }

    /// A store that does not answer is slow to fail, so saves that each had a try in turn would wait without bound.
    /// One that has only just come gets its own, since the store may be back.
    fn fail_saves_held_up(&mut self, cx: &mut Context, error: &Error) {
        let (now, long) = (cx.now, cx.settings.patience / 3);
        let held_up = self.saves.iter().take_while(|save| save.patience.waited(now) >= long).count();
        self.saves.drain(..held_up).for_each(|save| cx.out.refuse(save.caller, error.clone()));
    }

    /// Gives the answer once there is one.
    fn advance_first_save(&mut self, cx: &mut Context) -> Option<Result<Reply, Error>> {
        let state = match self.write_parts(cx)? {
            Ok(state) => state,
            Err(Error::Invalid(why)) => return Some(Err(Error::Checkpoint(why))),
            Err(error) => return Some(Err(error)),
        };
        let save = &mut self.saves[0];
        let Purpose::Reshard(counts) = &save.purpose else {
            return Some(Ok(Reply::Saved(self.record_checkpoint(cx, state))));
        };
        let counts = counts.clone();
        save.written = Some(state.clone());
        Some(self.advance_reshard(cx, state, &counts)?.map(|()| Reply::Done))
    }

    fn write_parts(&mut self, cx: &mut Context) -> Option<Result<Arc<SavedState>, Error>> {
        self.cut_again_if_spent(cx);
        let save = self.saves.front_mut()?;
        if let Some(state) = &save.written {
            return Some(Ok(state.clone()));
        }
        let (serial, errand) = *save.writing.get_or_insert_with(|| {
            cx.edit(self.id, Edit::Serial);
            let (book, is_whole) = (cx.book(self.id), matches!(save.purpose, Purpose::Reshard(_)));
            (book.serial, self.errands.start(cx, legs(book, &save.cut, is_whole), save.patience))
        });
        let legs = self.run_errand(cx, errand)?;
        Some(
            legs.and_then(|legs| checkpoint(cx.book(self.id), serial, &self.saves[0].cut, legs))
                .map(Arc::new),
        )
    }

    /// A shard that was interrupted in the middle of a save cannot begin it again. So the save moves to the present, as
    /// it does under a new leader, and takes those behind it along to keep them in order. This time it spends nothing,
    /// so that faults which keep coming cannot keep it from ending.
    fn cut_again_if_spent(&mut self, cx: &mut Context) {
        let Some(save) = self.saves.front_mut() else { return };
        if let Some((_, errand)) = save.writing.take_if(|(_, errand)| self.errands.has_found_spent(*errand)) {
            log_in!(info, cx.state(self.id), "an interrupted save begins again, from the present");
            self.errands.cancel(cx, errand);
            save.spends_its_cut = false;
            let cut = Cut::of(cx.state(self.id), &self.order);
            self.saves.iter_mut().for_each(|save| save.cut = cut.clone());
        }
    }

    /// Follows a rollback. A save of the very state that it brought back starts again.
    pub fn void_saves(&mut self, cx: &mut Context, is_loss: bool) {
        for mut save in std::mem::take(&mut self.saves) {
            if !is_loss && save.cut.renew(cx.state(self.id), &self.order) {
                self.saves.push_back(Save { writing: None, written: None, ..save });
            } else if self.session_on(save.session, save.caller.connection).is_some() {
                let voided = || Error::Checkpoint("the workspace rolled back during the save".into());
                cx.out.refuse(save.caller, self.check_losses(cx, save.session).err().unwrap_or_else(voided));
            }
        }
    }

    pub fn record_checkpoint(&mut self, cx: &mut Context, state: Arc<SavedState>) -> Checkpoint {
        // Saving nothing new must not push older checkpoints out.
        let same = cx.book(self.id).base().filter(|base| {
            base.step == state.step && state.bytes == 0 && base.variables.keys().eq(state.variables.keys())
        });
        let summary = same.unwrap_or(&state).summary();
        self.meter.saved_at = Some(cx.now);
        log_in!(
            info,
            cx.state(self.id),
            checkpoint = summary.id,
            bytes = summary.bytes,
            "wrote a checkpoint"
        );
        if same.is_none() {
            cx.edit(self.id, Edit::Saved { state, keep: cx.settings.checkpoints_kept });
        }
        summary
    }
}

/// The chains that the base checkpoint has for a variable.
fn chains(book: &Book, variable: VariableId) -> &[Chain] {
    book.base().and_then(|base| base.variables.get(&variable)).map_or(&[], |saved| &saved.chains)
}

/// A shard's own chain. It has none if its rows were divided in another way when they were written.
fn parent(book: &Book, shard: ShardId) -> Option<&Chain> {
    let (chains, rows) =
        (chains(book, shard.variable), book.catalog[&shard.variable].sharding().range(shard.index));
    chains
        .get(chains.partition_point(|chain| chain.rows().start < rows.start))
        .filter(|chain| chain.rows() == rows)
}

/// A shard that has not changed writes nothing, but must be loaded: its old parts were sound then.
fn legs(book: &Book, cut: &Cut, is_whole: bool) -> Vec<Leg> {
    let mut legs = Vec::new();
    for (&variable, &version) in &cut.versions {
        let entry = &book.catalog[&variable];
        for (index, _) in entry.shards() {
            let shard = ShardId { variable, index };
            let chore = (is_whole || version != entry.saved).then(|| Chore::Save {
                prefix: format!("{}{}/{variable}-{index}-", parts_of(&book.folder), book.serial),
                since: parent(book, shard)
                    .filter(|chain| !is_whole && !chain.is_spent())
                    .map(|_| entry.saved),
            });
            legs.push(Leg { shard, version, chore, output: None });
        }
    }
    legs
}

fn checkpoint(book: &Book, serial: Serial, cut: &Cut, legs: Vec<Leg>) -> Result<SavedState, Error> {
    let (mut variables, mut bytes) = (BTreeMap::new(), 0);
    for Leg { shard, version, chore, output } in legs {
        if let Some(ChoreOutput::Saved { parts, .. }) = &output {
            bytes += bytes_of(parts);
        }
        let added = match (chore, output, parent(book, shard)) {
            // A variable that has not changed keeps all its chains, however many shards wrote them.
            (None, ..) if shard.index == 0 => chains(book, shard.variable).to_vec(),
            (None, ..) => Vec::new(),
            (_, Some(ChoreOutput::Saved { parts, complete: true }), _) => vec![Chain::full(parts)],
            (
                Some(Chore::Save { since: Some(_), .. }),
                Some(ChoreOutput::Saved { parts, .. }),
                Some(parent),
            ) => vec![parent.extended(parts)],
            _ => return Err(Error::Checkpoint("a shard saved less than it was asked to".into())),
        };
        let entry = &book.catalog[&shard.variable];
        let saved = variables.entry(shard.variable).or_insert_with(|| SavedVariable {
            declaration: entry.declaration.clone(),
            homes: entry.homes.clone(),
            version,
            chains: Vec::new(),
        });
        saved.chains.extend(added);
    }
    Ok(SavedState { serial, step: cut.head, bytes, variables })
}
