//! The fence, reduced to one workspace and a few leaders.
//!
//! Nothing here crashes, because a crash is only a leader that takes no further action. So every leader stays alive
//! for ever, and any request of its may reach the store arbitrarily late. That covers deposed leaders, writes that
//! land after their cluster is gone, and two clusters that share a store. Raft is not relied on at all: each leader
//! starts from an empty log, or from any state that any log has ever been in.

use super::Model;

/// A rule of the protocol. The model can run without any one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A leader holds a token only if its create-if-absent of the fence succeeded.
    ClaimOnlyIfAbsent,
    /// It lists the manifests after it has claimed the token, and not before.
    ClaimBeforeListing,
    /// It discards a log whose serial number is below that of the newest manifest.
    CompareLogWithStore,
    /// Every name that it writes starts with its token.
    TokenInNames,
    /// A manifest counts only if the next fence is still absent after it was written.
    CheckFenceAfterWriting,
    /// After a restart, clients are served only once a manifest of the new leader counts.
    PublishBeforeServing,
    /// A leader deletes only after a manifest of its own counts.
    PublishBeforeDeleting,
    /// It deletes only names below that manifest's.
    DeleteOnlyOlderNames,
    /// Fences are never deleted.
    KeepFences,
    /// A tombstone is deleted only like any other manifest, once there is a newer one. A range tombstone counts as one.
    KeepTombstones,
}

/// How far the search goes, and which rule it leaves out.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub leaders: usize,
    pub manifests: usize,
    pub without: Option<Rule>,
}

/// A token and a count.
type Serial = (u8, u8);
/// A set of changes. Change `i` is the one that manifest `i` was begun for, and part `i` is what it saved.
type Set = u8;

/// A state of the masters' log. A manifest is a copy of one, named by its serial number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    serial: Serial,
    changes: Set,
    /// The part that its checkpoint needs, if it has one.
    needs: Set,
    is_dropped: bool,
}

/// What a leader does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    ListFences,
    CreateFence,
    ListManifests,
    Idle,
    WritePart(u8),
    CreateManifest(u8),
    CheckFence,
    /// It has lost a race for a token, or found that it is fenced.
    Stopped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Leader {
    phase: Phase,
    token: u8,
    log: Log,
}

/// A request that nobody waits for, which takes effect at any later time or never.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Request {
    CreateManifest(u8),
    /// Lists the store, and deletes what this manifest makes obsolete.
    Sweep(Log),
}

/// The store, the leaders, and what clients have been told.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Bit `t` is set if the store has the fence with token `t`.
    fences: u8,
    manifests: Set,
    parts: Set,
    /// The parts that were ever written. A log names none before then.
    written: Set,
    /// Every manifest that was ever begun.
    begun: Vec<Log>,
    /// The other states that a disk may hold: those just after a leader has compared its log with the store.
    disks: Vec<Log>,
    leaders: Vec<Leader>,
    in_flight: Vec<Request>,
    /// The changes that clients were told are saved.
    acknowledged: Set,
    /// The changes that the newest leader has shown clients not to have happened.
    denied: Set,
}

/// The states that follow one, each with the name of the action that leads to it.
type Successors = Vec<(&'static str, State)>;

impl Config {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Model for State {
    type Config = Config;

    fn violation(&self) -> Option<&'static str> {
        let recovered = self.newest_manifest();
        if self.acknowledged & !recovered.changes != 0 {
            Some("an acknowledged save or drop is lost")
        } else if recovered.needs & !self.parts != 0 {
            Some("the newest checkpoint has lost a part")
        } else if self.denied & recovered.changes != 0 {
            Some("a change comes back after clients saw that it had not happened")
        } else {
            None
        }
    }

    fn acknowledgements(&self) -> u32 {
        self.acknowledged.count_ones()
    }

    fn successors(&self, config: &Config) -> Successors {
        let mut next = Vec::new();
        if self.leaders.len() < config.leaders && self.leaders.iter().all(|it| it.phase != Phase::ListFences)
        {
            let mut state = self.clone();
            state.leaders.push(Leader { phase: Phase::ListFences, token: 0, log: Log::default() });
            next.push(("a leader starts", state));
        }
        for leader in 0..self.leaders.len() {
            self.act(leader, config, &mut next);
        }
        for request in 0..self.in_flight.len() {
            let mut state = self.clone();
            match state.in_flight.remove(request) {
                Request::CreateManifest(id) => {
                    state.create_manifest(id);
                    next.push(("a late manifest lands", state));
                }
                Request::Sweep(manifest) => {
                    state.sweep(manifest, config);
                    next.push(("obsolete objects are deleted", state));
                }
            }
        }
        next
    }
}

impl State {
    fn act(&self, at: usize, config: &Config, next: &mut Successors) {
        let Leader { phase, token, log } = self.leaders[at];
        let mut step = |action, phase, change: &dyn Fn(&mut Self)| {
            let mut state = self.clone();
            state.leaders[at].phase = phase;
            change(&mut state);
            if state.leaders[at].phase == Phase::Stopped {
                state.leaders[at] = Leader { phase: Phase::Stopped, token: 0, log: Log::default() };
            }
            next.push((action, state));
        };
        match phase {
            Phase::ListFences => step("it lists the fences", Phase::CreateFence, &|state| {
                state.leaders[at].token = (self.fences | 1).ilog2() as u8 + 1;
                if !config.has(Rule::ClaimBeforeListing) {
                    state.leaders[at].log = self.newest_manifest();
                }
            }),
            Phase::CreateFence if self.has_fence(token) && config.has(Rule::ClaimOnlyIfAbsent) => {
                step("it finds its token taken", Phase::Stopped, &|_| {});
            }
            Phase::CreateFence => {
                step("it claims a token", Phase::ListManifests, &|state| state.fences |= 1 << token);
            }
            Phase::ListManifests => {
                let stored = if config.has(Rule::ClaimBeforeListing) { self.newest_manifest() } else { log };
                step("it recovers from the store", Phase::Idle, &|state| state.adopt(at, stored, config));
                // A log that fails the comparison is discarded, which is the action above.
                for &disk in self.begun.iter().chain(&self.disks).filter(|it| it.needs & !self.written == 0) {
                    if disk.serial >= stored.serial || !config.has(Rule::CompareLogWithStore) {
                        step("it resumes from a disk", Phase::Idle, &|state| state.adopt(at, disk, config));
                    }
                }
            }
            Phase::Idle if self.begun.len() < config.manifests => {
                let id = self.begun.len() as u8;
                let (serial, changes) = ((log.serial.0, log.serial.1 + 1), log.changes | 1 << id);
                let saved = Log { serial, changes, needs: 1 << id, is_dropped: false };
                step("it begins a save", Phase::WritePart(id), &|state| state.begin(at, saved));
                let same = Log { needs: log.needs, ..saved };
                step("it begins a manifest", Phase::CreateManifest(id), &|state| state.begin(at, same));
                let dropped = Log { needs: 0, is_dropped: true, ..saved };
                step("it begins a drop", Phase::CreateManifest(id), &|state| state.begin(at, dropped));
            }
            Phase::WritePart(id) => step("it writes a part", Phase::CreateManifest(id), &|state| {
                state.parts = state.parts & !self.named(|name| name == log.serial) | 1 << id;
                state.written |= 1 << id;
            }),
            Phase::CreateManifest(id) => {
                step("it writes a manifest", Phase::CheckFence, &|state| state.create_manifest(id));
                step("its write times out", Phase::Idle, &|state| state.send(Request::CreateManifest(id)));
            }
            Phase::CheckFence if self.has_fence(token + 1) && config.has(Rule::CheckFenceAfterWriting) => {
                step("it finds that it is fenced", Phase::Stopped, &|_| {});
            }
            Phase::CheckFence => step("it acknowledges", Phase::Idle, &|state| {
                state.acknowledged |= log.changes;
                state.serve(at);
                state.send(Request::Sweep(log));
            }),
            Phase::Idle | Phase::Stopped => {}
        }
    }

    fn adopt(&mut self, at: usize, mut log: Log, config: &Config) {
        if config.has(Rule::TokenInNames) {
            log.serial = (self.leaders[at].token, 0);
        }
        self.leaders[at].log = log;
        insert(&mut self.disks, log);
        if !config.has(Rule::PublishBeforeServing) {
            self.serve(at);
        }
        if !config.has(Rule::PublishBeforeDeleting) {
            self.send(Request::Sweep(log));
        }
    }

    fn begin(&mut self, at: usize, log: Log) {
        self.leaders[at].log = log;
        self.begun.push(log);
    }

    /// Clients read the workspace. Only the holder of the highest token speaks for the store.
    fn serve(&mut self, at: usize) {
        let Leader { token, log, .. } = self.leaders[at];
        if !self.has_fence(token + 1) {
            self.denied |= self.named(|_| true) & !log.changes;
        }
    }

    fn send(&mut self, request: Request) {
        insert(&mut self.in_flight, request);
    }

    /// A writer that finds the name taken believes that its own retry took it.
    fn create_manifest(&mut self, id: u8) {
        let serial = self.begun[id as usize].serial;
        if self.manifests & self.named(|name| name == serial) == 0 {
            self.manifests |= 1 << id;
        }
    }

    fn sweep(&mut self, manifest: Log, config: &Config) {
        let obsolete = match config.has(Rule::DeleteOnlyOlderNames) {
            true => self.named(|name| name < manifest.serial),
            false => self.named(|name| name != manifest.serial),
        };
        self.parts &= !obsolete | manifest.needs;
        self.manifests &= !obsolete;
        if manifest.is_dropped && !config.has(Rule::KeepTombstones) {
            self.manifests &= !self.named(|name| name == manifest.serial);
        }
        if !config.has(Rule::KeepFences) {
            self.fences &= u8::MAX << manifest.serial.0;
        }
    }

    fn has_fence(&self, token: u8) -> bool {
        self.fences & 1 << token != 0
    }

    /// The manifests, or parts, whose names are wanted.
    fn named(&self, is_wanted: impl Fn(Serial) -> bool) -> Set {
        let wanted = self.begun.iter().enumerate().filter(|(_, log)| is_wanted(log.serial));
        wanted.map(|(id, _)| 1 << id).sum()
    }

    /// An empty folder stands for a workspace that is dropped, or was never made.
    fn newest_manifest(&self) -> Log {
        let stored = self.begun.iter().enumerate().filter(|(id, _)| self.manifests & 1 << id != 0);
        stored.map(|(_, log)| *log).max().unwrap_or_else(|| self.last_acknowledged_drop())
    }

    /// So deleting a tombstone is no violation in itself, but only once something else takes its place.
    fn last_acknowledged_drop(&self) -> Log {
        let is_it = |log: &&Log| log.is_dropped && log.changes == self.acknowledged;
        Log { serial: (0, 0), ..self.begun.iter().find(is_it).copied().unwrap_or_default() }
    }
}

/// Keeps the list sorted, so that equal sets make equal states.
fn insert<T: Ord>(set: &mut Vec<T>, item: T) {
    if let Err(at) = set.binary_search(&item) {
        set.insert(at, item);
    }
}
