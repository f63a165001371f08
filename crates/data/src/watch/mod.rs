//! What has landed in a folder or under a bucket's prefix, or has changed or gone, since the last look.
//!
//! Neither can say what is new. So each look goes where files are likely to land, and also takes one short stretch of a *sweep*
//! through all the others. A file that lands anywhere else is late by one sweep, and never missed. Only the first look lists everything.

mod bucket;
mod folder;

use std::sync::Arc;

use self::bucket::Objects;
use self::folder::Tree;
use crate::object::blame;
use crate::{Result, Roots};

/// A name as [`crate::list`] gives it, and its stamp, or none if it has gone.
pub type Change = (String, Option<u64>);

/// The names that have been seen under one folder.
pub struct Watch {
    place: String,
    seen: Seen,
}

enum Seen {
    Local(Tree),
    Bucket(Objects),
}

impl Watch {
    /// Nothing is touched yet.
    pub fn new(place: &str) -> Self {
        let is_bucket = place.starts_with("s3://");
        let seen = if is_bucket { Seen::Bucket(Objects::default()) } else { Seen::Local(Tree::default()) };
        Self { place: place.into(), seen }
    }

    /// Gives itself back with the changes, in order. After a failure it is gone, since a look that hangs keeps it.
    pub fn look(mut self, roots: &Arc<Roots>) -> Result<(Self, Vec<Change>)> {
        roots.watch(&self.place.clone(), move |roots| {
            let changes = match &mut self.seen {
                Seen::Local(tree) => tree.look(&self.place),
                Seen::Bucket(objects) => {
                    let (bucket, prefix) = roots.bucket_of(&format!("{}/", self.place))?;
                    objects.look(&bucket, &prefix)
                }
            };
            let changes = changes.map_err(|error| blame(&self.place, error))?;
            Ok((self, changes))
        })
    }
}
