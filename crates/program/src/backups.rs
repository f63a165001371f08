//! Second hosts for the parts of a plan, so that a step need not wait for a late machine.
//!
//! A machine's *part* is its [`MachinePlan`](crate::MachinePlan), and goes by that machine's id. One that keeps nothing between steps gives the same bits
//! anywhere, so another machine can hold a copy as a *guest*, and run it beside its own part. Sends name parts and not hosts, so no
//! program changes. A receive takes the first transfer that comes.

use serde::{Deserialize, Serialize};

use crate::{EdgeId, MachineId};

/// Tells the parts on one machine apart. Its own comes first, and then its guests, in the order of [`Repeats::backups`](crate::Repeats::backups).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat(pub u8);

impl Seat {
    /// That of a machine's own part.
    pub const OWN: Self = Self(0);
}

/// An edge's seat is in the bits above these. No program that fits in a message has so many receives.
const POSITION_BITS: u32 = 24;

impl EdgeId {
    /// Leads from one host of a [post](MachineId::post) to the registers of another. It is no receive's position.
    pub const REGISTERS: Self = Self((1 << POSITION_BITS) - 1);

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
    /// The machine whose part it repeats, or a [post](MachineId::post).
    pub part: MachineId,
    /// The machine that has that part as a guest.
    pub host: MachineId,
    /// Whether it runs every step, as one of a pair. Otherwise it runs only those for which the part is late.
    pub is_always_awake: bool,
}
