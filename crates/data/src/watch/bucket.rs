//! A look at a bucket. It asks at once for a page at the end of the names, one in each busy folder, and the sweep's next.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore};
use stepwise_checkpoint::Bucket;

use super::Change;
use crate::object::{gather, name_under, stamp_of_tag, wait};

/// The names in one answer of S3's.
const PAGE: usize = 1000;
/// A look at a bucket's busy folder begins this many names before its end, since a new file need not sort last.
const OVERLAP: usize = 500;
/// How many of a followed bucket's folders each look asks about: those in which files have landed last.
const BUSY_FOLDERS: usize = 16;
/// A bucket's folder in which nothing has landed for so long is left to the sweep.
const BUSY_FOR: Duration = Duration::from_secs(600);

/// The objects under a prefix.
#[derive(Default)]
pub(super) struct Objects {
    /// By their whole keys, each with its name and its stamp.
    seen: BTreeMap<String, (String, u64)>,
    /// The keys of folders with a `/` after them, and when something last landed in each. The latest is first.
    busy: VecDeque<(String, Instant)>,
    /// The sweep has come as far as this key. There is none before the first look.
    swept: Option<String>,
}

impl Objects {
    pub fn look(&mut self, bucket: &Bucket, prefix: &Path) -> io::Result<Vec<Change>> {
        let (swept, most) = self.swept.clone().map_or((String::new(), usize::MAX), |it| (it, PAGE));
        let starts = self.starts(&swept);
        let list = async |after: &String| {
            Bucket::insist(|| async {
                let (client, mut found) = (bucket.client()?, Vec::new());
                let objects = match Path::parse(after).map_err(io::Error::other)? {
                    _ if after.is_empty() => client.list(Some(prefix)),
                    offset => client.list_with_offset(Some(prefix), &offset),
                };
                gather(objects.take(most).boxed(), |object| found.push(object)).await.map(|()| found)
            })
            .await
        };
        let (pages, mut changes) = (wait(try_join_all(starts.iter().map(list)))?, Vec::new());
        for (after, page) in starts.iter().zip(pages) {
            let end = page.last().filter(|_| page.len() >= most).map(|it| it.location.to_string());
            if *after == swept {
                self.swept = Some(end.clone().unwrap_or_default());
            }
            self.take(prefix, after, end.as_ref(), page, &mut changes);
        }
        Ok(changes)
    }

    /// The keys after which to list.
    fn starts(&mut self, swept: &str) -> Vec<String> {
        self.busy.retain(|(_, landed)| landed.elapsed() < BUSY_FOR);
        // That of the last of so many names before a key, or before the end.
        let before = |end: Option<&String>| {
            let keys = self.seen.range::<String, _>((Unbounded, end.map_or(Unbounded, Excluded)));
            keys.rev().nth(OVERLAP).map(|(key, _)| key.clone()).unwrap_or_default()
        };
        // `0` follows `/`.
        let ends = self.busy.iter().filter_map(|(folder, _)| Some(format!("{}0", folder.strip_suffix('/')?)));
        let mut starts = Vec::from_iter(ends.map(|end| before(Some(&end))).chain([before(None)]));
        starts.push(swept.into());
        starts.sort();
        starts.dedup();
        starts
    }

    /// Takes in all the objects after one key, up to another or to the end.
    fn take(
        &mut self,
        prefix: &Path,
        after: &String,
        end: Option<&String>,
        mut page: Vec<ObjectMeta>,
        changes: &mut Vec<Change>,
    ) {
        let range = (Excluded(after), end.filter(|&end| end > after).map_or(Unbounded, Included));
        let mut gone = BTreeMap::from_iter(
            self.seen.range::<String, _>(range).map(|(key, it)| (key.clone(), it.0.clone())),
        );
        page.sort_by_key(|object| object.last_modified);
        for object in page {
            let Some(name) = name_under(prefix, &object) else { continue };
            let (key, stamp) = (object.location.to_string(), stamp_of_tag(object.e_tag.as_deref()));
            gone.remove(&key);
            let folder = key[..key.rfind('/').map_or(0, |at| at + 1)].to_owned();
            match self.seen.insert(key, (name.clone(), stamp)) {
                Some((old, old_stamp)) if (&old, old_stamp) == (&name, stamp) => continue,
                Some((old, _)) if old != name => changes.push((old, None)),
                _ => {}
            }
            changes.push((name, Some(stamp)));
            self.busy.retain(|(other, _)| *other != folder);
            self.busy.push_front((folder, Instant::now()));
            self.busy.truncate(BUSY_FOLDERS);
        }
        for (key, name) in gone {
            self.seen.remove(&key);
            changes.push((name, None));
        }
    }
}
