//! Second hosts for the parts of a plan, so that a step need not wait for a late machine.
//!
//! A machine's *part* is its [`MachinePlan`], and goes by that machine's id. One that keeps nothing between steps gives the same bits
//! anywhere, so another machine can hold a copy as a *guest*, and run it beside its own part. Sends name parts and not hosts, so no
//! program changes. A receive takes the first transfer that comes.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::takeover::{agents_sends, sends};
use crate::{EdgeId, MachineId, MachinePlan, Place};

/// Tells the parts on one machine apart. Its own comes first, and then its guests, in the order of [`Repeats::backups`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat(pub u8);

impl Seat {
    /// That of a machine's own part.
    pub const OWN: Self = Self(0);
}

/// An edge's seat is in the bits above these. No program that fits in a message has so many receives.
const POSITION_BITS: u32 = 24;

impl EdgeId {
    /// The same receive, in the part that has this seat.
    #[inline]
    pub fn at(self, seat: Seat) -> Self {
        Self(self.position().0 | u32::from(seat.0) << POSITION_BITS)
    }

    /// The seat of the part that it leads to.
    #[inline]
    pub fn seat(self) -> Seat {
        Seat((self.0 >> POSITION_BITS) as u8)
    }

    /// The edge as programs name it.
    #[inline]
    pub fn position(self) -> Self {
        Self(self.0 & ((1 << POSITION_BITS) - 1))
    }
}

/// One further host of a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    /// The machine whose part it repeats.
    pub part: MachineId,
    /// The machine that has that part as a guest.
    pub host: MachineId,
    /// Whether it runs every step, as one of a pair. Otherwise it runs only those for which the part is late.
    pub is_always_awake: bool,
}

/// What a machine must know of its plan's backups. It is empty if there are none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Repeats {
    /// All of the plan's. Several of one part are woken in this order.
    pub backups: Vec<Backup>,
    /// All the machines whose word of having staged a step nobody waits for. Each has a backup or an empty part, and no children.
    ///
    /// Rule: every instruction of such a part must have run, on one of its hosts, before the other machines can stage the step.
    pub excused: BTreeSet<MachineId>,
    /// For each receive of the agent's program, the part that sends it.
    pub senders: Vec<MachineId>,
    /// The parts that this machine is a backup of. Each task's program runs on this machine's task of the same index. Of a guest's
    /// own `repeats`, only `senders` counts.
    pub guests: BTreeMap<MachineId, MachinePlan>,
}

impl MachinePlan {
    /// Readdresses what a guest's agent and tasks send each other, to those of its host. Doing so again changes nothing.
    pub fn moved(&mut self, part: MachineId, host: MachineId) -> &mut Self {
        for (to, _) in agents_sends(self) {
            match to {
                Place::Task(task) => task.machine = host,
                Place::Agent(other) => assert_ne!(*other, part, "a guest has taken over no other part"),
            }
        }
        self.tasks.values_mut().flat_map(sends).for_each(|(to, _)| *to = Place::Agent(host));
        self
    }
}

impl Repeats {
    /// The backups of one part.
    pub fn backups_of(&self, part: MachineId) -> impl Iterator<Item = Backup> {
        self.backups.iter().copied().filter(move |backup| backup.part == part)
    }

    /// The seat of each backup on its host.
    pub fn seats(&self) -> impl Iterator<Item = (Backup, Seat)> {
        let mut guests = BTreeMap::<MachineId, u8>::new();
        self.backups.iter().map(move |&backup| {
            let count = guests.entry(backup.host).or_default();
            *count = count.checked_add(1).expect("a machine has few guests");
            (backup, Seat(*count))
        })
    }

    /// All of it but the instructions.
    pub(crate) fn outline(&self) -> Self {
        Self {
            backups: self.backups.clone(),
            excused: self.excused.clone(),
            senders: Vec::new(),
            guests: self.guests.iter().map(|(&part, guest)| (part, guest.outline())).collect(),
        }
    }
}
