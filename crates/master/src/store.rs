//! The coordinator's calls to the checkpoint store.

use std::time::Duration;

use stepwise_checkpoint::{Created, Store, StoreError};
use stepwise_coordinator::{Deletion, StoreCall, StoreOutput};
use stepwise_ledger::manifest::{ManifestName, deletion_batches, manifests_of};

/// A last resort, for a store that keeps a call for one object barely alive. It gives up on a silent one sooner by itself.
const TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) async fn call(store: &Store, call: StoreCall) -> Result<StoreOutput, String> {
    // These take a request for each page or object, and the store bounds each of those.
    let has_many_requests =
        matches!(call, StoreCall::List(_) | StoreCall::ListFolders(_) | StoreCall::Delete(_));
    let outcome = tokio::select! {
        biased;
        outcome = perform(store, call) => outcome.map_err(|error| error.to_string()),
        () = tokio::time::sleep(TIMEOUT), if !has_many_requests => {
            Err(format!("{} did not answer in time", store.location()))
        }
    };
    outcome.inspect_err(|error| tracing::warn!(%error, "the checkpoint store failed"))
}

async fn perform(store: &Store, call: StoreCall) -> Result<StoreOutput, StoreError> {
    Ok(match call {
        StoreCall::Identify(proposed) => StoreOutput::Identified(store.identify(proposed).await?),
        StoreCall::Create(path, bytes) => {
            StoreOutput::Created(store.create(&path, bytes).await? == Created::New)
        }
        StoreCall::WritePart(path, piece) => StoreOutput::Written(store.write_part(&path, &piece).await?),
        StoreCall::RewritePart(part, piece) => StoreOutput::Created(store.rewrite_part(&part, &piece).await?),
        StoreCall::Get(path) => get(store, &path).await?,
        StoreCall::GetHistory(path) => {
            let file = get(store, &path).await?;
            tokio::task::spawn_blocking(|| file.into_history()).await.expect("decoding does not panic")
        }
        StoreCall::List(prefix) => StoreOutput::Listed(store.list(&prefix).await?),
        StoreCall::ListFolders(folder) => StoreOutput::Listed(store.list_folders(&folder).await?),
        StoreCall::Delete(Deletion { paths, obsoleted_by: None }) => {
            store.delete(paths).await?;
            StoreOutput::Deleted
        }
        StoreCall::Delete(Deletion { paths, obsoleted_by: Some(manifest) }) => {
            if delete_obsolete(store, paths, &manifest).await? {
                StoreOutput::Deleted
            } else {
                StoreOutput::Spared
            }
        }
    })
}

/// False if any may have been spared.
async fn delete_obsolete(store: &Store, paths: Vec<String>, manifest: &str) -> Result<bool, StoreError> {
    let Some(name) = ManifestName::parse(manifest) else {
        return store.delete_obsolete(paths, manifest).await;
    };
    for (index, batch) in deletion_batches(paths, &name).into_iter().enumerate() {
        // A bucket does not look for the manifest by itself. The coordinator has just done so before the first batch, unless that
        // is of older manifests: it has written a mark since then.
        let folder = manifests_of(&name.stem);
        let has_looked = index == 0 && !batch.iter().any(|path| path.starts_with(&folder));
        let is_there = has_looked || store.list(&folder).await?.iter().any(|it| it == manifest);
        if !is_there || !store.delete_obsolete(batch, manifest).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

async fn get(store: &Store, path: &str) -> Result<StoreOutput, StoreError> {
    match store.get(path).await {
        Err(StoreError::Damaged { reason, .. }) => Ok(StoreOutput::Unreadable(reason)),
        outcome => outcome.map(StoreOutput::Got),
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::pin::pin;
    use std::task::Poll;

    use super::*;

    /// Makes a call, and lets more than the time limit pass once it has begun.
    async fn call_slowly(store: &Store, request: StoreCall) -> Result<StoreOutput, String> {
        let mut answer = pin!(call(store, request));
        if let Poll::Ready(early) = poll_fn(|context| Poll::Ready(answer.as_mut().poll(context))).await {
            return early;
        }
        // A clock that stayed paused would run ahead of the store's threads, until they seemed to hang.
        tokio::time::pause();
        tokio::time::advance(2 * TIMEOUT).await;
        tokio::time::resume();
        answer.await
    }

    #[tokio::test]
    async fn a_listing_or_a_deletion_may_take_any_time_while_it_gets_further() {
        let folder = tempfile::TempDir::new().unwrap();
        let store = Store::open(folder.path().to_str().unwrap()).unwrap();
        let names: Vec<_> = (1000..3000).map(|number| format!("parts/{number}")).collect();
        std::fs::create_dir(folder.path().join("parts")).unwrap();
        names.iter().for_each(|name| std::fs::write(folder.path().join(name), "").unwrap());

        let listing = call_slowly(&store, StoreCall::List("parts".into())).await;
        assert!(matches!(&listing, Ok(StoreOutput::Listed(listed)) if *listed == names), "{listing:?}");
        let deletion = call_slowly(&store, StoreCall::Delete(names[..40].to_vec().into())).await;
        assert!(matches!(deletion, Ok(StoreOutput::Deleted)), "{deletion:?}");
    }

    #[tokio::test]
    async fn a_manifest_that_tells_leftovers_from_a_backups_outlasts_them() {
        let folder = tempfile::TempDir::new().unwrap();
        let store = Store::open(folder.path().to_str().unwrap()).unwrap();
        let path = |count: u32| format!("manifests/w/0000000001-{count:010}");
        let (paths, newest) = (vec![path(1), path(2), path(3)], "manifests/w/0000000002-0000000001");
        for name in [&paths[1], &paths[2], newest] {
            assert_eq!(store.create(name, Vec::new()).await.unwrap(), Created::New);
        }
        // A folder cannot be deleted as a file is, so the first call is cut short.
        std::fs::create_dir(folder.path().join(path(1))).unwrap();
        let deletion = StoreCall::Delete(Deletion { paths, obsoleted_by: Some(newest.into()) });
        call(&store, deletion.clone()).await.unwrap_err();
        // Deletions that had begun beside it may go on.
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert!(folder.path().join(path(3)).exists());

        assert_eq!(call(&store, deletion).await, Ok(StoreOutput::Deleted));
        assert_eq!(store.list("manifests/w/").await.unwrap(), [newest]);
    }
}
