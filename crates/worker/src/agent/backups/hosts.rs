//! Which machines run each part of a plan, in any one step.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use stepwise_program::{Backup, MachineId, Repeats, Seat};
use stepwise_protocol::step::Launch;

use crate::BackupId;

/// A plan's table of backups.
pub(super) struct Hosts {
    backups: Vec<(Backup, Seat)>,
    by_part: FxHashMap<MachineId, SmallVec<[BackupId; 2]>>,
    /// How many of those parts are posts.
    pub posts: usize,
}

/// A post has no machine of its own, so the first of its hosts that is present stands in for it.
pub(in crate::agent) fn is_present(launch: &Launch, machine: MachineId) -> bool {
    !machine.is_post() && launch.absent.binary_search(&machine).is_err()
}

impl Hosts {
    pub fn new(repeats: &Repeats) -> Self {
        let mut by_part = FxHashMap::<_, SmallVec<_>>::default();
        for (backup, id) in repeats.backups.iter().zip((0..).map(BackupId)) {
            let ids = by_part.entry(backup.part).or_insert_with(SmallVec::new);
            assert_eq!(
                backup.host == backup.part.home(),
                backup.part.is_post() && ids.is_empty(),
                "a post's home comes first"
            );
            ids.push(id);
        }
        let posts = by_part.keys().filter(|part| part.is_post()).count();
        Self { backups: repeats.seats().collect(), by_part, posts }
    }

    pub fn get(&self, id: BackupId) -> (Backup, Seat) {
        self.backups[id.index()]
    }

    /// The backups of a part, in the order in which they are woken.
    pub fn of(&self, part: MachineId) -> &[BackupId] {
        self.by_part.get(&part).map_or(&[], |ids| ids)
    }

    /// The backups on a machine, in the order of their seats.
    pub fn on(&self, host: MachineId) -> impl Iterator<Item = BackupId> {
        (0..).map(BackupId).zip(&self.backups).filter(move |(_, (it, _))| it.host == host).map(|(id, _)| id)
    }

    /// A part's own machine if it has one, and then those of its backups.
    pub fn machines_of(&self, part: MachineId) -> impl Iterator<Item = MachineId> {
        Some(part)
            .filter(|it| !it.is_post())
            .into_iter()
            .chain(self.of(part).iter().map(|&id| self.get(id).0.host))
    }

    /// The backups of a part that could run a step.
    pub fn present(&self, part: MachineId, launch: &Launch) -> impl Iterator<Item = BackupId> {
        self.of(part).iter().copied().filter(|&id| is_present(launch, self.get(id).0.host))
    }

    /// Whether a backup runs a step without being woken. Every agent tells that from the launch alone.
    pub fn starts_awake(&self, id: BackupId, launch: &Launch) -> bool {
        let (Backup { part, host, is_always_awake }, _) = self.get(id);
        let stands_in = || !is_present(launch, part) && self.present(part, launch).next() == Some(id);
        is_present(launch, host) && (is_always_awake || stands_in())
    }
}
