//! The folders and S3 prefixes that graphs may read under, or write under.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use stepwise_checkpoint::Bucket;
use url::Url;

use crate::object::Object;
use crate::output::{Folder, Held, unwritable};
use crate::watchdog::{Watchdog, blocking};
use crate::{DataError, Result};

/// What may be read, and with which credentials. By default, nothing.
#[derive(Clone, Default)]
pub struct Roots {
    folders: Vec<PathBuf>,
    /// Each URL is without its query, and ends in `/`.
    buckets: Vec<(String, Arc<Bucket>)>,
    watchdog: Arc<Watchdog>,
}

impl Roots {
    /// Allows these too: folders, or `s3://` URLs as a checkpoint store takes them. Nothing is touched yet.
    pub fn allow(mut self, roots: &[String]) -> Result<Self> {
        for root in roots {
            if root.starts_with("s3://") {
                let public = public(root);
                let mut url = Url::parse(root).map_err(|error| DataError::file(public, error))?;
                // Names are taken as S3 shows them, with nothing decoded.
                url.set_path("");
                let bucket = Bucket::new(&url).map_err(|why| DataError::file(public, why))?;
                self.buckets.insert(0, (format!("{public}/"), Arc::new(bucket)));
            } else {
                self.folders.push(std::path::absolute(root).map_err(|error| DataError::file(root, error))?);
            }
        }
        Ok(self)
    }

    /// Waits for a read of files in `folder`, and fails it if their file system hangs.
    pub(crate) fn watch<T: Send + 'static>(
        self: &Arc<Self>,
        folder: &str,
        read: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let roots = self.clone();
        self.watchdog.run(folder, move || read(&roots))
    }

    /// The same, while it keeps telling whether the read is silent.
    pub(crate) fn watch_and_tell<T: Send + 'static>(
        self: &Arc<Self>,
        folder: &str,
        read: impl FnOnce(&Self) -> Result<T> + Send + 'static,
        tell: impl Fn(bool),
    ) -> Result<T> {
        let roots = self.clone();
        self.watchdog.run_and_tell(folder, move || read(&roots), tell)
    }

    pub(crate) fn open(&self, place: &str) -> Result<Object> {
        Ok(self.open_all(&[place.into()])?.remove(0))
    }

    /// Opens files of one folder. In a bucket that takes one round trip.
    pub(crate) fn open_all(&self, places: &[String]) -> Result<Vec<Object>> {
        if !places.first().is_some_and(|place| place.starts_with("s3://")) {
            let open = |place: &String| {
                let file = blocking(|| self.open_file(place))?;
                Object::of_file(place, file).map_err(|error| DataError::file(place, error))
            };
            return places.iter().map(open).collect();
        }
        let found = places.iter().map(|place| {
            let (bucket, name) = self.bucket_of(place)?;
            check_outside_stores(place, name.as_ref()).map(|()| (place.as_str(), bucket, name))
        });
        Object::in_buckets(found.collect::<Result<_>>()?)
    }

    /// A folder that is there, or a bucket's prefix, to write in.
    pub fn folder(&self, place: &str) -> Result<Folder> {
        let held = || {
            if place.starts_with("s3://") {
                let (bucket, prefix) = self.bucket_of(&format!("{place}/"))?;
                return check_outside_stores(place, prefix.as_ref()).map(|()| Held::Bucket(bucket, prefix));
            }
            self.hold(place).map(Held::Local)
        };
        Ok(Folder { place: place.into(), held: held().map_err(unwritable)? })
    }

    /// The bucket, and the name in it.
    pub(crate) fn bucket_of(&self, place: &str) -> Result<(Arc<Bucket>, object_store::path::Path)> {
        let under = |(root, bucket): &(String, Arc<Bucket>)| {
            // This refuses any name with `.` or `..` in it.
            let name = place.splitn(4, '/').nth(3).filter(|_| place.starts_with(root))?;
            Some((bucket.clone(), object_store::path::Path::parse(name).ok()?))
        };
        self.buckets.iter().find_map(under).ok_or_else(|| DataError::Forbidden(place.into()))
    }

    fn open_file(&self, place: &str) -> Result<File> {
        let (held, failed) = (self.hold(place)?, |error| DataError::file(place, error));
        if !held.metadata().map_err(failed)?.is_file() {
            return Err(DataError::file(place, "it is not a plain file"));
        }
        File::open(format!("/proc/self/fd/{}", held.as_raw_fd())).map_err(failed)
    }

    /// The system is asked where the file is only once it is held, so no link or rename can come between the
    /// check and the reading. Until then it is held by `O_PATH`, which neither opens a device nor waits on a pipe.
    fn hold(&self, place: &str) -> Result<File> {
        let (path, forbidden) = (Path::new(place), || DataError::Forbidden(place.into()));
        let failed = |error| DataError::file(place, error);
        if !path.is_absolute() || path.components().any(|part| part == Component::ParentDir) {
            return Err(forbidden());
        }
        let held = File::options().read(true).custom_flags(libc::O_PATH).open(path).map_err(|error| {
            let nearest = path.ancestors().find(|above| above.symlink_metadata().is_ok());
            let is_inside =
                nearest.and_then(|above| above.canonicalize().ok()).is_some_and(|at| self.holds(&at, path));
            if is_inside { failed(error) } else { forbidden() }
        })?;
        let real = fs::read_link(format!("/proc/self/fd/{}", held.as_raw_fd())).map_err(failed)?;
        if !self.holds(&real, path) {
            return Err(forbidden());
        }
        check_outside_stores(place, &real.to_string_lossy()).map(|()| held)
    }

    /// Whether `real`, which `named` led to, is under a root. The likely roots are asked first, since any other may be hung.
    fn holds(&self, real: &Path, named: &Path) -> bool {
        let mut roots = Vec::from_iter(&self.folders);
        roots.sort_by_key(|root| !real.starts_with(root) && !named.starts_with(root));
        roots.iter().any(|root| root.canonicalize().is_ok_and(|root| real.starts_with(root)))
    }
}

/// Rule: a workspace's saved values are read only through its checkpoints, by those who may open it.
///
/// Its folder, `workspaces/NAME-HASH-SERIAL/`, is known by that name. So backups are covered too, and a store that hangs holds up no read.
fn check_outside_stores(place: &str, real: &str) -> Result<()> {
    let is_of_workspace = |folder: &str| {
        let ends = folder.rsplit('-').take(3).filter(|it| it.bytes().all(|it| it.is_ascii_hexdigit()));
        ends.map(str::len).eq([10, 10, 16])
    };
    let mut pairs = real.split('/').zip(real.split('/').skip(1));
    match pairs.any(|(above, folder)| above == "workspaces" && is_of_workspace(folder)) {
        true => Err(DataError::file(
            place,
            "it is in a checkpoint store. Use `sw.init.from_checkpoint`, or export it",
        )),
        false => Ok(()),
    }
}

/// A URL without the query that may hold credentials.
pub(crate) fn public(url: &str) -> &str {
    url.split_once('?').map_or(url, |(public, _)| public).trim_end_matches('/')
}
