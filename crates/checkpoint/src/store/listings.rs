//! Lists a store's files and folders.

use std::io;

use stepwise_protocol::store_identity::path_of;

use super::proofs::UNSTEADY;
use super::{Backend, Store, inherited, parse};
use crate::Result;

impl Store {
    /// Every name that starts with `prefix`, in order. The prefix need not end at a `/`.
    ///
    /// A part or a record that is half written shows under a longer name, so that whoever sweeps away unwanted
    /// ones also gets those whose writers died.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>> {
        let files = self.list_files(prefix).await?;
        let own = files
            .iter()
            .map(|file| path_of(file))
            .filter(|(_, life)| *life == self.life || self.inherits && life.is_none());
        let mut names: Vec<_> = own.map(|(name, _)| name).collect();
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    /// The same for the files of every life, under the names that they really have.
    pub async fn list_files(&self, prefix: &str) -> Result<Vec<String>> {
        let mut files = self.list_stored(prefix).await?;
        inherited::apply_whiteouts(&mut files);
        Ok(files)
    }

    /// The same, with whiteouts and the files that they hide.
    pub(crate) async fn list_stored(&self, prefix: &str) -> Result<Vec<String>> {
        let mut pages = self.list_pages(prefix).await?;
        self.prove_identity().await?;
        let is_ours = |page: &Vec<String>| page.iter().any(|file| path_of(file).1 == self.life);
        if self.is_doubted() && !pages.iter().all(is_ours) {
            let again = self.list_pages(prefix).await?;
            let bare =
                |pages: &[Vec<String>]| pages.concat().into_iter().filter(|file| path_of(file).1.is_none());
            if self.inherits && !bare(&again).eq(bare(&pages)) {
                return Err(self.by_real_names().unavailable(prefix, io::Error::other(UNSTEADY)));
            }
            if again != pages {
                self.prove_identity().await?;
                pages.extend(again);
            }
        }
        let mut files = pages.concat();
        files.sort_unstable();
        files.dedup();
        Ok(files)
    }

    async fn list_pages(&self, prefix: &str) -> Result<Vec<Vec<String>>> {
        parse(&format!("{prefix}*"))?;
        let owned = prefix.to_string();
        let pages = match &self.backend {
            Backend::Folder(folder) => {
                self.holding(folder, prefix, move |held| Ok(vec![held.list(&owned)?])).await
            }
            Backend::Bucket(bucket) => bucket.list(prefix).await,
        };
        pages.map_err(|error| self.by_real_names().unavailable(prefix, error))
    }

    /// The folders directly under a `folder`, in order, as whole names. All end with a `/`.
    pub async fn list_folders(&self, folder: &str) -> Result<Vec<String>> {
        parse(&format!("{folder}*"))?;
        let owned = folder.to_string();
        let names = match &self.backend {
            Backend::Folder(root) => self.holding(root, folder, move |held| held.list_folders(&owned)).await,
            Backend::Bucket(bucket) => bucket.list_folders(folder).await,
        };
        let mut names = names.map_err(|error| self.unavailable(folder, error))?;
        self.prove_identity().await?;
        names.sort_unstable();
        Ok(names)
    }
}
