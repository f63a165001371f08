//! Says who held each fencing token, since a store that is put back from a backup gives the same tokens out again.
//!
//! Every fence holds the lineage of its own token, and so does the log. If the two name different holders of one token, then the
//! store has had a life that the log knows nothing of, and their serial numbers cannot be compared.

use serde::{Deserialize, Serialize};
use stepwise_protocol::ClusterId;

use crate::manifest::{Serial, Token};

/// How many starts of the masters a fence remembers.
const TENURES_KEPT: usize = 256;

/// The holders of the tokens up to one. Those of the earliest may be unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Oldest first. Each ends where the next begins.
    pub tenures: Vec<Tenure>,
    /// The token at which the last one ends.
    pub last: Token,
}

/// The tokens that one [`Holder`] claimed in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    /// Where it took over from the tenure before. That one had this token last, and the new holder has seen nothing that it wrote
    /// under a higher count.
    pub after: Serial,
    /// Who claimed them.
    pub holder: Holder,
}

/// A set of masters, from one start to the next. Their log is whole for that long, so they use no token twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// Tells their log from every other.
    pub log: ClusterId,
    /// Tells this start from the others of that log.
    pub bootstrap: u64,
}

impl Lineage {
    /// The lineage of a token whose fence does not tell it.
    pub fn unknown(last: Token) -> Self {
        Self { tenures: Vec::new(), last }
    }

    /// Who holds the last token.
    pub fn last_holder(&self) -> Option<Holder> {
        self.holder_of(self.last)
    }

    /// Whether the two are known to disagree, so that neither is the other's past.
    pub fn has_diverged_from(&self, other: &Self) -> bool {
        let token = self.last.min(other.last);
        self.holder_of(token).zip(other.holder_of(token)).is_some_and(|(ours, theirs)| ours != theirs)
    }

    /// Whether this was written by an earlier holder after the next had taken over. If it counted, then the store had lost the
    /// next one's fence.
    pub fn excludes(&self, serial: Serial) -> bool {
        self.tenures.iter().any(|tenure| tenure.after.token == serial.token && tenure.after < serial)
    }

    /// This lineage, once a holder has claimed all the later tokens up to `last`. It has seen the manifests up to this count.
    pub fn extended(&self, holder: Holder, count: u64, last: Token) -> Self {
        assert!(last > self.last, "tokens only grow");
        let mut tenures = self.tenures.clone();
        if self.last_holder() != Some(holder) {
            // Masters that have started again have left nobody behind who could go on.
            let is_restart = self.last_holder().is_some_and(|earlier| earlier.log == holder.log);
            let after = Serial { token: self.last, count: if is_restart { u64::MAX } else { count } };
            tenures.push(Tenure { after, holder });
            tenures.drain(..tenures.len().saturating_sub(TENURES_KEPT));
        }
        Self { tenures, last }
    }

    /// Who held this token, if that is known.
    pub fn holder_of(&self, token: Token) -> Option<Holder> {
        self.tenures.iter().rfind(|tenure| tenure.after.token < token).map(|tenure| tenure.holder)
    }
}
