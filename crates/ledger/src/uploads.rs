//! What the log knows of an upload.

use serde::{Deserialize, Serialize};
use stepwise_protocol::client::SessionId;

use crate::manifest::Serial;

/// An upload that has not ended, and whose parts are therefore kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    /// Names its folder.
    pub serial: Serial,
    /// The session that began it.
    pub session: SessionId,
    /// Its size, as the client first gave it.
    pub bytes: u64,
}
