//! What tells a checkpoint's values from any others. Its id does not, since each store counts those from the start.

use std::fmt;

use twox_hash::XxHash3_64;

use super::variable::StoredInitializer;
use crate::catalog::{Digest, SavedState};

impl SavedState {
    /// Its digest, given its workspace's folder. A repair changes its parts, and not this.
    pub fn digest(&self, folder: &str) -> Digest {
        if let Some(digest) = self.inherited_digest {
            return digest;
        }
        let (mut parts, mut variables) = (folder.as_bytes().to_vec(), 0);
        for saved in self.variables.values() {
            let (variable, own) = (&saved.declaration.variable, saved.parts_for(saved.rows()));
            parts.extend(own.iter().flat_map(|part| part.checksum.to_le_bytes()));
            let ty = (variable.dtype.to_string(), &variable.shape);
            let source = (&variable.name, ty, StoredInitializer::new(&variable.init), own.len());
            variables = XxHash3_64::oneshot_with_seed(
                variables,
                &serde_json::to_vec(&source).expect("it is plain data"),
            );
        }
        Digest { parts: XxHash3_64::oneshot(&parts), variables }
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}{:016x}", self.parts, self.variables)
    }
}
