//! The coordinator's calls to the checkpoint store.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use futures_util::{StreamExt, TryStreamExt, stream};
use stepwise_checkpoint::{Created, Store, StoreError};
use stepwise_coordinator::{StoreCall, StoreJob, StoreOutput};

/// A last resort, for a store that keeps a call for one object barely alive. It gives up on a silent one sooner by itself.
const TIMEOUT: Duration = Duration::from_secs(120);

/// How many of a manifest's indexes the leader reads at once.
const CALLS_A_JOB: usize = 16;
/// What an earlier release has left in the store is measured at most this often.
const MEASURE_EVERY: Duration = Duration::from_secs(30);
/// After such a measurement, the leader also waits for this many times as long as it took.
const REST_AFTER_MEASURING: u32 = 100;

/// The last [`Store::reclaimable_bytes`], and when to ask again, unless that is under way.
pub(crate) struct Reclaimable(Arc<Mutex<(u64, Option<Instant>)>>);

impl Default for Reclaimable {
    fn default() -> Self {
        Self(Arc::new(Mutex::new((0, Some(Instant::now() + MEASURE_EVERY)))))
    }
}

impl Reclaimable {
    pub fn bytes(&self) -> u64 {
        self.0.lock().expect("nothing panics under this lock").0
    }

    pub fn measure_if_due(&self, store: &Store) -> Option<impl Future<Output = ()> + use<>> {
        let began = Instant::now();
        self.0.lock().expect("nothing panics under this lock").1.take_if(|due| *due <= began)?;
        let (store, shared) = (store.clone(), self.0.clone());
        Some(async move {
            let bytes = store.reclaimable_bytes().await;
            let mut state = shared.lock().expect("nothing panics under this lock");
            *state = (
                bytes.unwrap_or(state.0),
                Some(began + MEASURE_EVERY + began.elapsed() * REST_AFTER_MEASURING),
            );
        })
    }
}

pub(crate) async fn call(store: &Store, call: StoreCall) -> Result<StoreOutput, String> {
    // These take a request for each page or object, and the store bounds each of those.
    let has_many_requests = matches!(
        call,
        StoreCall::List(_)
            | StoreCall::ListFolders(_)
            | StoreCall::ListAllLives(_)
            | StoreCall::Delete(_)
            | StoreCall::Job(_)
    );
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
        StoreCall::Identify(proposed) => StoreOutput::Identified(Some(store.identify(proposed).await?)),
        StoreCall::ReadIdentity => StoreOutput::Identified(store.shown_identity().await?),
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
        StoreCall::ListAllLives(prefix) => StoreOutput::Listed(store.list_files(&prefix).await?),
        StoreCall::Delete(paths) => store.delete(paths).await.map(|()| StoreOutput::Deleted)?,
        StoreCall::Job(job) => run_job(store, job).await?,
    })
}

fn run_job(store: &Store, job: StoreJob) -> BoxFuture<'_, Result<StoreOutput, StoreError>> {
    Box::pin(async move {
        let (calls, job) =
            tokio::task::spawn_blocking(|| (job.calls(), job)).await.expect("a job does not panic");
        let answers =
            stream::iter(calls).map(|call| perform(store, call)).buffered(CALLS_A_JOB).try_collect().await?;
        Ok(tokio::task::spawn_blocking(|| job.finish(answers)).await.expect("a job does not panic"))
    })
}

async fn get(store: &Store, path: &str) -> Result<StoreOutput, StoreError> {
    match store.get(path).await {
        Err(StoreError::Damaged { reason, .. }) => Ok(StoreOutput::Unreadable(reason.into())),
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
        let deletion = call_slowly(&store, StoreCall::Delete(names[..40].to_vec())).await;
        assert!(matches!(deletion, Ok(StoreOutput::Deleted)), "{deletion:?}");
    }
}
