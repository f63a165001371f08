//! Tells a machine that hardly runs from one that is merely far away.
//!
//! Both answer late, and every commit waits for both. But a copy that is far away is doing what it is for, and only one on a machine that
//! *stutters* is left behind. Distance cannot make a machine's own tasks wake late, nor make a machine late that has been prompt.

use std::collections::BTreeMap;
use std::time::Duration;

use stepwise_program::MachineId;

/// A machine stutters once it has shown it for this long, in which a small copy can be replaced without ever being missed.
const GRACE: Duration = Duration::from_secs(5);
/// Within the grace, a pause of this length starts it again.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A machine no longer stutters after this long without a sign of it, even if it is still a straggler.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(60);

/// How a machine has shown that it stutters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stutter {
    /// It answers far later than it used to, and steps have slowed. They may only have filled a thin link.
    Likely,
    /// Its tasks wake late, by its own clock.
    Certain,
}

#[derive(Debug, Default)]
pub struct Stutters {
    spells: BTreeMap<MachineId, Spell>,
    begun: u64,
}

#[derive(Debug)]
struct Spell {
    stutter: Stutter,
    first_seen: Duration,
    last_seen: Duration,
}

impl Spell {
    fn has_lasted(&self) -> bool {
        self.last_seen - self.first_seen >= GRACE
    }
}

impl Stutters {
    pub fn get(&self, machine: MachineId) -> Option<Stutter> {
        self.spells.get(&machine).filter(|spell| spell.has_lasted()).map(|spell| spell.stutter)
    }

    /// Whether a machine has shown a sign just now, for however short a time.
    pub fn has_fresh_sign(&self, machine: MachineId, now: Duration) -> bool {
        self.spells.get(&machine).is_some_and(|spell| now - spell.last_seen < LONGEST_PAUSE)
    }

    /// How many times a machine has shown its first sign.
    pub fn spells_begun(&self) -> u64 {
        self.begun
    }

    /// Takes in the signs that there are now.
    pub fn review(
        &mut self,
        signs: Vec<(MachineId, Stutter)>,
        is_straggler: impl Fn(MachineId) -> bool,
        now: Duration,
    ) {
        for (machine, stutter) in signs {
            self.begun += u64::from(is_straggler(machine) && !self.spells.contains_key(&machine));
            let spell =
                self.spells.entry(machine).or_insert(Spell { stutter, first_seen: now, last_seen: now });
            (spell.stutter, spell.last_seen) = (spell.stutter.max(stutter), now);
        }
        self.spells.retain(|&machine, spell| {
            let memory = if spell.has_lasted() { FORGOTTEN_AFTER } else { LONGEST_PAUSE };
            is_straggler(machine) && now - spell.last_seen < memory
        });
    }
}
