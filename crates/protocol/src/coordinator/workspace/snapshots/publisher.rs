//! Keeps the store able to stand in for the log: writes history and manifests, and removes what they outdate.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::client::{Error, Reply, UNNAMED_RUN};
use crate::coordinator::context::Context;
use crate::coordinator::io::{StoreCall, StoreCallId, StoreOutput};
use crate::coordinator::outbox::Caller;
use crate::coordinator::recovery::{STORE_RETRY, has_unpublished_leap};
use crate::coordinator::wait::Wait;
use crate::coordinator::workspace::Workspace;
use crate::ledger::change::Edit;
use crate::ledger::manifest::{self, Manifest, RESERVED_STEPS, Serial};
use crate::ledger::workspace::{Activity, Book, WorkspaceState};
use crate::{StepId, Tally, WorkspaceId};

/// Changes that no one waits for are gathered for this long.
const GATHER: Duration = Duration::from_secs(1);
/// While steps commit there is a manifest this often, by which a log that has been rewound can be told.
const WITNESS_EVERY: Duration = Duration::from_secs(10);
/// The stretches of history in one file.
const STRETCHES_A_FILE: usize = 16;

#[derive(Debug, Default)]
pub struct Publisher {
    /// Whether the book has changed since the last manifest was begun.
    changed: bool,
    /// Whether a session has waited for those changes, in this turn.
    awaited: bool,
    /// Since when steps have needed a manifest.
    needed_since: Duration,
    /// Whether there may be parts that nothing needs.
    littered: bool,
    waiters: Vec<Waiter>,
    writing: Option<(StoreCallId, Writing)>,
    sweeping: Vec<(StoreCallId, Sweep)>,
    /// The last name that a manifest found taken.
    taken: Option<Serial>,
    begun_at: Duration,
    retry_at: Duration,
}

/// An answer that is due once there is a manifest newer than `after`.
#[derive(Debug)]
struct Waiter {
    caller: Caller,
    reply: Reply,
    after: Serial,
    since: Duration,
}

#[derive(Debug)]
enum Writing {
    /// A file of history, with its last step.
    History(StepId, String, Vec<u8>),
    Manifest {
        serial: Serial,
        reserved: StepId,
        tally: Tally,
        parts: Vec<Sweep>,
    },
}

/// What may go from a folder: whatever has an older serial number than `before`, and is not `needed`.
///
/// It is settled when a manifest is begun, so not even a deposed leader removes anything of a later save.
#[derive(Debug)]
struct Sweep {
    folder: String,
    before: Serial,
    needed: BTreeSet<String>,
}

impl Publisher {
    /// The last leader may have left changes unpublished.
    pub fn new(now: Duration) -> Self {
        Self { changed: true, littered: true, needed_since: now, ..Self::default() }
    }

    pub fn note_change(&mut self) {
        self.changed = true;
    }

    /// Notes a change that steps will wait for.
    pub fn note_urgent_change(&mut self, now: Duration) {
        (self.changed, self.littered, self.needed_since) = (true, true, now);
    }

    pub fn note_litter(&mut self) {
        self.littered = true;
    }

    pub fn reply_when_published(
        &mut self,
        cx: &Context,
        workspace: WorkspaceId,
        caller: Caller,
        reply: Reply,
    ) {
        self.changed = true;
        self.waiters.push(Waiter { caller, reply, after: cx.book(workspace).serial, since: cx.now });
    }

    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.waiters.iter().map(|waiter| waiter.caller)
    }
}

impl Workspace {
    /// Checks that recovery from the store would know of this generation, and skip the next step's number.
    pub fn check_store(&self, cx: &Context) -> Result<(), Wait> {
        let state = cx.state(self.id);
        if is_generation_published(state) && self.next_step(cx) <= state.reserved {
            Ok(())
        } else {
            Err(Wait::Trouble(self.publisher.needed_since, cx.store_trouble()))
        }
    }

    /// Begins a named run if it is new, and says whether the store knows of it. Until then, a lost log or an old disk
    /// would take the run's next session for a new one's, and not tell it what was lost.
    pub fn enrol_run(&mut self, cx: &mut Context, run: &str) -> bool {
        if run.starts_with(UNNAMED_RUN) {
            return true;
        }
        if !cx.book(self.id).runs.contains_key(run) {
            cx.edit(self.id, Edit::BeginRun(run.into()));
        }
        let state = cx.state(self.id);
        let is_stored = state.published > Some(state.book.runs[run].began);
        self.publisher.awaited |= !is_stored;
        is_stored
    }

    pub fn publish(&mut self, cx: &mut Context) {
        let is_witness_wanted = self.needs_store_as_witness(cx);
        let publisher = &mut self.publisher;
        let (now, patience) = (cx.now, cx.settings.patience);
        for waiter in publisher.waiters.extract_if(.., |waiter| now - waiter.since >= 2 * patience) {
            waiter.give_up(cx, self.id);
        }
        if publisher.waiters.iter().any(|waiter| cx.now - waiter.since >= STORE_RETRY) {
            self.troubled_at = Some(cx.now);
        }
        let state = cx.state(self.id);
        let is_urgent = std::mem::take(&mut publisher.awaited)
            || is_witness_wanted
            || !publisher.waiters.is_empty()
            || !is_generation_published(state)
            || matches!(state.activity, Activity::Waking(_))
            || state.reserved.0 < state.book.committed.0 + RESERVED_STEPS / 2;
        let (age, has_run) =
            (cx.now - publisher.begun_at, state.reserved.0 < state.book.committed.0 + RESERVED_STEPS);
        let is_due = is_urgent || (publisher.changed && age >= GATHER) || (has_run && age >= WITNESS_EVERY);
        if is_due && cx.surveyed && publisher.writing.is_none() && cx.now >= publisher.retry_at {
            let (call, writing) = history_to_write(state).unwrap_or_else(|| self.begin_manifest(cx));
            self.publisher.writing = Some((cx.store(Some(self.id), call), writing));
        }
    }

    pub fn publisher_heard(
        &mut self,
        cx: &mut Context,
        call: StoreCallId,
        outcome: Result<StoreOutput, String>,
    ) {
        let publisher = &mut self.publisher;
        if let Some((_, sweep)) = publisher.sweeping.extract_if(.., |(sweeping, _)| *sweeping == call).next()
        {
            if let Ok(StoreOutput::Listed(paths)) = outcome {
                sweep.remove(cx, self.id, paths);
            }
            return;
        }
        let Some((_, writing)) = publisher.writing.take_if(|(writing, _)| *writing == call) else { return };
        match (writing, outcome) {
            (Writing::History(last, ..), Ok(StoreOutput::Created(true))) => {
                cx.edit(self.id, Edit::Archived(last))
            }
            (Writing::History(last, path, bytes), Ok(StoreOutput::Created(false))) => {
                let call = cx.store(Some(self.id), StoreCall::Get(path.clone()));
                publisher.writing = Some((call, Writing::History(last, path, bytes)));
            }
            // Rule: a file of history that is already there is believed only if it is an earlier try's. Any other has
            // steps that an old disk forgot before a client heard of them, and whose numbers were used again.
            (Writing::History(last, _, bytes), Ok(StoreOutput::Got(Some(found)))) => match found == bytes {
                true => cx.edit(self.id, Edit::Archived(last)),
                false => cx.distrust_log("the store's history"),
            },
            (Writing::Manifest { serial, reserved, tally, parts }, Ok(StoreOutput::Created(true))) => {
                cx.edit(self.id, Edit::Published { serial, reserved, tally });
                for waiter in publisher.waiters.extract_if(.., |waiter| waiter.after < serial) {
                    // It follows any refusal of an earlier step, which the client would otherwise send again.
                    cx.out.reply(waiter.caller, Ok(waiter.reply));
                }
                let folder = manifest::manifests_of(&cx.book(self.id).folder);
                for sweep in
                    parts.into_iter().chain([Sweep { folder, before: serial, needed: BTreeSet::new() }])
                {
                    publisher
                        .sweeping
                        .push((cx.store(Some(self.id), StoreCall::List(sweep.folder.clone())), sweep));
                }
            }
            (writing, outcome) => {
                if let (Writing::Manifest { serial, .. }, Ok(_)) = (writing, &outcome) {
                    publisher.taken = Some(serial);
                }
                (publisher.changed, publisher.littered) = (true, true);
                publisher.retry_at = cx.now + STORE_RETRY;
                // If the name was only taken, perhaps by the store's own retry, the next serial number will do.
                if outcome.is_err() {
                    for waiter in publisher.waiters.drain(..) {
                        waiter.give_up(cx, self.id);
                    }
                }
            }
        }
    }

    fn begin_manifest(&mut self, cx: &mut Context) -> (StoreCall, Writing) {
        cx.edit(self.id, Edit::Serial);
        let mut book = cx.book(self.id).clone();
        // Rule: the first manifest of a workspace, or after a leap, keeps the lowest name however often it is tried.
        // If the log is lost, the next cluster may make the same leap, and a late try must not outrank its saves.
        let first = Serial { generation: book.generation(), ..Serial::FIRST };
        if has_unpublished_leap(cx.state(self.id)) && self.publisher.taken != Some(first) {
            book.serial = first;
        }
        let (serial, reserved) = (book.serial, StepId(book.committed.0 + RESERVED_STEPS));
        let saving = self.saves.front().and_then(|save| save.writing).map(|(serial, _)| serial);
        // Rule: a log that is in doubt removes no part. Until its serial number has leapt, a manifest that it has
        // forgotten may yet land, outrank this one, and need them.
        let parts = match !cx.state(self.id).is_doubted && std::mem::take(&mut self.publisher.littered) {
            true => vec![Sweep::of_parts(&book, saving), Sweep::of_initializers(&book, self.uploads.paths())],
            false => Vec::new(),
        };
        (self.publisher.changed, self.publisher.begun_at) = (false, cx.now);
        let path = manifest::manifest_path(&book.folder, serial);
        let create = StoreCall::Create(path, manifest::seal(&Manifest { book, reserved }));
        (create, Writing::Manifest { serial, reserved, tally: cx.state(self.id).tally, parts })
    }
}

impl Waiter {
    fn give_up(self, cx: &mut Context, workspace: WorkspaceId) {
        let subject = match self.reply {
            Reply::Committed(step, _) => cx.state(workspace).history.get(step).map(|it| it.key.to_string()),
            Reply::Losses(_) => Some("the restore".into()),
            _ => None,
        };
        let unknown = subject.map(Error::OutcomeUnknown);
        cx.out.refuse(self.caller, unknown.unwrap_or_else(|| Error::Checkpoint(cx.store_trouble())));
    }
}

impl Sweep {
    fn of_parts(book: &Book, saving: Option<Serial>) -> Self {
        let saved = book.checkpoints.iter().flat_map(|state| state.variables.values());
        let needed = saved.flat_map(|saved| saved.parts()).map(|part| part.path.clone()).collect();
        Self { folder: manifest::parts_of(&book.folder), before: saving.unwrap_or(book.serial), needed }
    }

    /// A rollback brings a dropped variable back, so a checkpoint keeps its first value too.
    fn of_initializers<'a>(book: &'a Book, uploads: impl Iterator<Item = &'a String>) -> Self {
        let saved =
            book.checkpoints.iter().flat_map(|state| state.variables.values()).map(|it| &it.declaration);
        let declarations = book.catalog.values().map(|entry| &entry.declaration).chain(saved);
        let parts = declarations.flat_map(|declaration| declaration.first_value.iter().flatten());
        let needed = parts.map(|part| &part.path).chain(uploads).cloned().collect();
        Self { folder: manifest::initializers_of(&book.folder), before: book.serial, needed }
    }

    fn remove(&self, cx: &mut Context, workspace: WorkspaceId, mut paths: Vec<String>) {
        let is_old =
            |path: &str| Serial::under(&self.folder, path).is_some_and(|serial| serial < self.before);
        paths.retain(|path| is_old(path) && !self.needed.contains(path));
        if !paths.is_empty() {
            cx.store(Some(workspace), StoreCall::Delete(paths));
        }
    }
}

fn is_generation_published(state: &WorkspaceState) -> bool {
    state.published.is_some_and(|serial| serial.generation == state.book.generation())
}

/// The next file of history that a manifest would refer to, if the store lacks one.
fn history_to_write(state: &WorkspaceState) -> Option<(StoreCall, Writing)> {
    let book = &state.book;
    let named =
        book.checkpoints.iter().map(|state| state.step).chain(book.losses.iter().map(|loss| loss.from));
    let (after, needed) = (book.archived(), named.max().filter(|&needed| needed > book.archived())?);
    let stretches: Vec<_> = state.history.extract(after, needed).take(STRETCHES_A_FILE).collect();
    let last = stretches.last().map_or(needed, |stretch| stretch.last());
    let path = manifest::history_path(&book.folder, after, last);
    let bytes = manifest::seal(&stretches);
    Some((StoreCall::Create(path.clone(), bytes.clone()), Writing::History(last, path, bytes)))
}
