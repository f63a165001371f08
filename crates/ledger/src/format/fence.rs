//! The stored form of a fence.

use serde::{Deserialize, Serialize};
use stepwise_protocol::{ClusterId, Term};

use super::{Flaw, USUAL_VERSION, VERSION, decode, encode_in};
use crate::lineage::{Holder, Lineage, Tenure};
use crate::manifest::{Serial, Token};

/// The first version in which a fence may name several masters.
const UPGRADED_VERSION: u32 = 8;

/// Says who claimed a token. The first builds of this version wrote no lineage, and read no fence.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredFence {
    /// Its address. Since version 8 the other masters' may follow, with commas between.
    leader: String,
    term: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    lineage: Vec<StoredTenure>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredTenure {
    after_token: u32,
    after_count: u64,
    log: u64,
    bootstrap: u64,
}

/// The object by which the leader at this address claims the last token of a lineage, or an earlier one on its way there.
pub fn encode_fence(leader: &str, term: Term, lineage: &Lineage) -> Vec<u8> {
    encode_fence_in(
        if leader.contains(',') { UPGRADED_VERSION } else { USUAL_VERSION },
        leader,
        term,
        lineage,
    )
}

/// The same, once every master has been upgraded. Its version tells the commands on the store so.
pub fn encode_upgraded_fence(leader: &str, term: Term, lineage: &Lineage) -> Vec<u8> {
    encode_fence_in(UPGRADED_VERSION, leader, term, lineage)
}

/// Whether the masters that wrote this fence know the marks of copies.
pub fn is_upgraded_fence(bytes: &[u8]) -> bool {
    (USUAL_VERSION + 1..=VERSION)
        .any(|version| bytes.starts_with(format!("stepwise fence {version} ").as_bytes()))
}

fn encode_fence_in(version: u32, leader: &str, term: Term, lineage: &Lineage) -> Vec<u8> {
    let store = |&Tenure { after, holder }: &Tenure| StoredTenure {
        after_token: after.token.0,
        after_count: after.count,
        log: holder.log.0,
        bootstrap: holder.bootstrap,
    };
    let lineage = lineage.tenures.iter().map(store).collect();
    encode_in(version, "fence", &StoredFence { leader: leader.into(), term: term.0, lineage })
}

/// Gives the address of the leader that claimed this token, and the token's lineage.
pub fn decode_fence(token: Token, bytes: &[u8]) -> Result<(String, Lineage), Flaw> {
    let StoredFence { leader, lineage, .. } = decode("fence", bytes)?;
    let load = |StoredTenure { after_token, after_count, log, bootstrap }| Tenure {
        after: Serial { token: Token(after_token), count: after_count },
        holder: Holder { log: ClusterId(log), bootstrap },
    };
    let tenures = lineage.into_iter().map(load).filter(|tenure| tenure.after.token < token).collect();
    Ok((leader, Lineage { tenures, last: token }))
}
