//! The fence in a store that is put back from a backup, which takes fences away and gives their tokens out again.
//!
//! Every leader stays alive, and starts from an empty log or from any state that any log has been in. Parts and deletion are
//! left to the first model. The store goes back between two leaders' operations, and never in the middle of one: nothing could
//! protect a save from a write that was checked against the store before it went back.

use super::Model;

/// A rule that only a backup makes necessary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A leader writes a manifest only after it has found its own fence in the store.
    CheckOwnFence,
    /// It discards a log whose lineage gives the store's last token, or its own, to another leader.
    CompareHolders,
    /// It discards a log whose lineage has the store's last leader end before that one's newest manifest.
    CompareEnds,
    /// It creates every fence from the store's highest up to its own.
    FillGaps,
}

/// How far the search goes, and which rule it leaves out.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub leaders: usize,
    pub manifests: u8,
    pub without: Option<Rule>,
}

/// A token and a count.
type Serial = (usize, u8);

/// For each token from 1, its holder and the count at which the holder of the one before ended.
type Lineage = Vec<(usize, u8)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    serial: Serial,
    /// Bit `i` is set if it has the change that manifest `i` was begun for.
    changes: u8,
    lineage: Lineage,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    /// Each with its token, in order.
    fences: Vec<(usize, Lineage)>,
    /// The serial number and the changes of the newest manifest.
    newest: (Serial, u8),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// It creates the fence of this token, on the way to the last in this lineage.
    CreateFence(usize, Lineage),
    ListManifests(Lineage),
    Idle,
    CreateManifest,
    CheckFence,
    Stopped,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Leader {
    phase: Phase,
    log: Log,
}

/// The store, its backup, the leaders, and what clients have been told.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    store: Store,
    backup: Option<Store>,
    has_gone_back: bool,
    leaders: Vec<Leader>,
    disks: Vec<Log>,
    begun: u8,
    /// The changes that clients were told are saved, since the store went back.
    acknowledged: u8,
}

impl Config {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn excludes(&self, lineage: &Lineage, (token, count): Serial) -> bool {
        self.has(Rule::CompareEnds) && lineage.get(token).is_some_and(|&(_, end)| end < count)
    }
}

impl Store {
    fn fence(&self, token: usize) -> Option<&Lineage> {
        self.fences.iter().find(|(other, _)| *other == token).map(|(_, lineage)| lineage)
    }
}

impl Model for State {
    type Config = Config;

    fn violation(&self) -> Option<&'static str> {
        (self.acknowledged & !self.store.newest.1 != 0).then_some("an acknowledged save is lost")
    }

    fn acknowledgements(&self) -> u32 {
        self.acknowledged.count_ones()
    }

    fn successors(&self, config: &Config) -> Vec<(&'static str, Self)> {
        let mut next = Vec::new();
        if self.leaders.len() < config.leaders {
            let logs = self.disks.iter().cloned().chain([Log::default()]);
            next.extend(logs.map(|log| ("a leader starts", self.start(log, config))));
        }
        let is_quiet = self.leaders.iter().all(|it| matches!(it.phase, Phase::Idle | Phase::Stopped));
        match &self.backup {
            _ if self.has_gone_back || !is_quiet => {}
            None => {
                next.push(("a backup is made", Self { backup: Some(self.store.clone()), ..self.clone() }))
            }
            Some(backup) => {
                let (store, has_gone_back) = (backup.clone(), true);
                let state = Self { store, backup: None, has_gone_back, acknowledged: 0, ..self.clone() };
                next.push(("the store goes back", state));
            }
        }
        for at in 0..self.leaders.len() {
            let mut state = self.clone();
            next.extend(state.act(at, config).map(|action| (action, state)));
        }
        next
    }
}

impl State {
    /// Reads the highest fence, judges the log by it, and chooses a token.
    fn start(&self, mut log: Log, config: &Config) -> Self {
        let (top, mut stored) = self.store.fences.last().cloned().unwrap_or_default();
        stored.truncate(top);
        let count = Some(self.store.newest.0).filter(|(token, _)| *token == top).unwrap_or_default().1;
        let has_diverged = stored.iter().zip(&log.lineage).next_back().is_some_and(|(a, b)| a.0 != b.0);
        if (has_diverged && config.has(Rule::CompareHolders)) || config.excludes(&log.lineage, (top, count)) {
            log = Log::default();
        }
        let is_ahead = log.lineage.len() > top;
        let mut lineage = if is_ahead { log.lineage.clone() } else { stored };
        let seen = if is_ahead { log.serial.1 } else { count };
        lineage.push((self.leaders.len(), seen));
        let first = if config.has(Rule::FillGaps) { top + 1 } else { lineage.len() };
        let mut state = self.clone();
        state.leaders.push(Leader { phase: Phase::CreateFence(first, lineage), log });
        state
    }

    /// Has a leader do the next thing, and names that.
    fn act(&mut self, at: usize, config: &Config) -> Option<&'static str> {
        let (store, Leader { phase, log }) = (&mut self.store, &mut self.leaders[at]);
        let token = log.serial.0;
        let (action, next) = match phase.clone() {
            Phase::CreateFence(token, _) if store.fence(token).is_some() => {
                ("its token is taken", Phase::Stopped)
            }
            Phase::CreateFence(token, lineage) => {
                store.fences.push((token, lineage.clone()));
                store.fences.sort();
                match token == lineage.len() {
                    true => ("it claims its token", Phase::ListManifests(lineage)),
                    false => ("it fills a gap", Phase::CreateFence(token + 1, lineage)),
                }
            }
            Phase::ListManifests(lineage) => {
                let (serial, changes) = store.newest;
                let was_overtaken = config.excludes(&log.lineage, serial);
                let changes = if serial > log.serial || was_overtaken { changes } else { log.changes };
                *log = Log { serial: (lineage.len(), 0), changes, lineage };
                ("it compares its log with the store", Phase::Idle)
            }
            Phase::Idle if self.begun == config.manifests => return None,
            Phase::Idle if store.fence(token) != Some(&log.lineage) && config.has(Rule::CheckOwnFence) => {
                ("it finds its fence gone", Phase::Stopped)
            }
            Phase::Idle => {
                (log.serial.1, log.changes) = (log.serial.1 + 1, log.changes | 1 << self.begun);
                self.begun += 1;
                ("it begins a manifest", Phase::CreateManifest)
            }
            Phase::CreateManifest => {
                if log.serial > store.newest.0 {
                    store.newest = (log.serial, log.changes);
                }
                ("it writes the manifest", Phase::CheckFence)
            }
            Phase::CheckFence if store.fence(token + 1).is_some() => {
                ("it finds that it is fenced", Phase::Stopped)
            }
            Phase::CheckFence => {
                self.acknowledged |= log.changes;
                ("it acknowledges", Phase::Idle)
            }
            Phase::Stopped => return None,
        };
        if next == Phase::Stopped {
            *log = Log::default();
        } else if let (Err(place), Phase::Idle | Phase::CreateManifest) =
            (self.disks.binary_search(log), &next)
        {
            self.disks.insert(place, log.clone());
        }
        *phase = next;
        Some(action)
    }
}
