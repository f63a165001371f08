//! How a client's large array reaches the shards without passing through the leader.
//!
//! The client asks the leader for an upload, and the leader grants it to a few agents. The client sends them pieces, and
//! they write each to the store as a part. The client then names those parts in a step's graph, as a variable's first
//! value or as rows to assign, and each shard reads its own. Last, it ends the upload, and any part that no variable has
//! taken is deleted. Only a client that can reach none of the agents sends its pieces to the leader instead.

use std::fmt::Display;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stepwise_tensor::{Tensor, id};

use crate::{Part, Piece, Rows, StoreIdentity};

id! {
    /// An upload. The client draws it at random and keeps it secret, since it is all that an agent asks for.
    UploadId(u64)
}

/// Where a client is to send its pieces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadTargets {
    /// Where the parts go in the store. If it differs from an earlier answer's, the earlier parts are no good.
    pub folder: String,
    /// Any of these agents takes any piece.
    pub addresses: Vec<String>,
}

/// What an agent may take from a client.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadGrant {
    /// The upload.
    pub id: UploadId,
    /// Where checkpoints go.
    pub store: String,
    /// The identity that the store must show.
    pub identity: Option<StoreIdentity>,
    /// Where the parts go in it, with a `/` at the end.
    pub folder: String,
    /// The bytes of values and row ids that the upload has.
    pub bytes: u64,
    /// For how long from now. A client that needs longer asks the leader again, so a grant ends even if no leader
    /// knows of it any more.
    pub lease: Duration,
}

/// The path of the part that holds a piece. `unique` tells it from the upload's other parts.
///
/// The path says how large the piece is, since all else that the leader hears of the part comes from the client.
pub fn part_path(folder: &str, unique: impl Display, piece: &Piece) -> String {
    format!("{folder}{unique}.{}.safetensors", piece_bytes(piece))
}

/// The size of the piece in the part that has this path, which [`part_path`] gave.
pub fn piece_bytes_in(path: &str) -> Option<u64> {
    path.strip_suffix(".safetensors")?.rsplit_once('.')?.1.parse().ok()
}

fn piece_bytes(Piece { rows, values }: &Piece) -> u64 {
    let ids = if let Rows::Listed(ids) = rows { ids.bytes().len() } else { 0 };
    (values.bytes().len() + ids) as u64
}

/// What one agent, or the leader, may still write for an upload.
#[derive(Debug)]
pub struct UploadBudget(u64);

impl UploadBudget {
    /// Each piece becomes a file, so a smaller one counts as this much.
    const LEAST_PIECE_BYTES: u64 = 16 << 10;
    const SLACK_BYTES: u64 = 16 << 20;

    /// It is generous, since a piece whose answer was lost is written again.
    pub fn for_upload_of(bytes: u64) -> Self {
        Self(bytes.saturating_mul(2).saturating_add(Self::SLACK_BYTES))
    }

    /// Takes what a piece costs, and gives that for [`Self::refund`].
    pub fn spend(&mut self, piece: &Piece) -> Result<u64, String> {
        let cost = piece_bytes(piece).max(Self::LEAST_PIECE_BYTES);
        self.0 = self.0.checked_sub(cost).ok_or("it is more than the upload was said to have")?;
        Ok(cost)
    }

    /// Gives back the cost of a piece that was not written.
    pub fn refund(&mut self, cost: u64) {
        self.0 = self.0.saturating_add(cost);
    }
}

/// From a client to an agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum UploadMessage {
    /// The first on each connection.
    Begin(UploadId),
    /// Some rows and their values, as in a [`Piece`](crate::Piece). It gets an [`UploadAnswer`].
    Piece(Rows, Tensor),
    /// The first, in place of `Begin`, on a connection that then carries [requests to the depot](crate::parcel::DepotRequest).
    Depot,
    /// The first on a connection over which this machine then sends the pieces of new copies. It takes a node's credentials.
    SideLink(stepwise_program::MachineId),
}

/// The part, once it is durable, or why it is not.
pub type UploadAnswer = Result<Part, String>;
