//! A store whose place is taken by another for a moment.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;
use std::future::poll_fn;
use std::path::{Path, PathBuf};
use std::pin::pin;

use stepwise_checkpoint::{Created, Store, StoreError};
use stepwise_protocol::{Part, Piece, Rows, StoreId};
use stepwise_tensor::Tensor;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// What may take a store's place.
#[derive(Clone, Copy, Debug)]
enum Other {
    Nothing,
    MountPoint,
    /// It has files of the same names.
    AnotherCluster,
}

struct Case {
    parent: TempDir,
    store: Store,
    part: Part,
    /// The store is away for those of a call's operations whose bits are set.
    away: u32,
}

fn piece() -> Piece {
    Piece { rows: Rows::Range(0..1), values: Tensor::from_slice(&[1], &[7i64]).unwrap() }
}

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    let with_inner = |path: PathBuf| {
        contents(&path).into_iter().chain([(path.clone(), fs::read(path).unwrap_or_default())])
    };
    paths.flat_map(with_inner).collect()
}

impl Case {
    async fn new(other: Other, away: u32) -> Self {
        let parent = tempfile::tempdir().unwrap();
        let store = Store::open(parent.path().join("store").to_str().unwrap()).unwrap();
        let store = store.expecting(Some(store.identify(StoreId(7)).await.unwrap()));
        let part = store.write_part("w/part", &piece()).await.unwrap();
        fs::write(parent.path().join("store/w/record"), "ours").unwrap();
        let folder = parent.path().join("other");
        match other {
            Other::Nothing => {}
            Other::MountPoint => fs::create_dir(folder).unwrap(),
            Other::AnotherCluster => {
                fs::create_dir_all(folder.join("w")).unwrap();
                for name in ["identity", "w/part", "w/record", "w/theirs"] {
                    fs::write(folder.join(name), "8").unwrap();
                }
            }
        }
        Self { parent, store, part, away }
    }

    fn swap(&self) {
        let [store, other, aside] = ["store", "other", "aside"].map(|name| self.parent.path().join(name));
        for (from, to) in [(&store, &aside), (&other, &store), (&aside, &other)] {
            assert!(!from.exists() || fs::rename(from, to).is_ok());
        }
    }

    /// A call must give the `truth` or find the store away, and must leave the other folder as it was.
    async fn check<T: PartialEq + std::fmt::Debug>(
        &self,
        call: impl Future<Output = Result<T, StoreError>>,
        truth: T,
    ) {
        let other = self.parent.path().join("other");
        let (before, mut call, mut away, mut is_away) = (contents(&other), pin!(call), self.away, false);
        // Each poll begins the call's next operation.
        let swapping = poll_fn(|context| {
            if std::mem::replace(&mut is_away, away & 1 == 1) != is_away {
                self.swap();
            }
            away >>= 1;
            call.as_mut().poll(context)
        });
        match swapping.await {
            Err(StoreError::Unavailable { .. }) => {}
            answer => assert_eq!(answer, Ok(truth), "{:b}", self.away),
        }
        if is_away {
            self.swap();
        }
        assert_eq!(contents(&other), before, "{:b}", self.away);
    }
}

fn cases() -> impl Iterator<Item = impl Future<Output = Case>> {
    let others = [Other::MountPoint, Other::AnotherCluster, Other::Nothing].into_iter();
    others.flat_map(|other| [0b1, 0b10, 0b100, 0b101, 0b110, 0b1110].map(|away| Case::new(other, away)))
}

#[tokio::test]
async fn nothing_is_believed_of_a_folder_that_stood_in_for_a_moment() {
    for case in cases() {
        let case = case.await;
        let Case { store, part, .. } = &case;
        case.check(store.get("w/record"), Some(b"ours".to_vec())).await;
        case.check(store.list("w/"), vec!["w/part".into(), "w/record".into()]).await;
        case.check(store.list_folders(""), vec!["w/".into()]).await;
        case.check(store.read_part(part), piece()).await;
        case.check(store.verify_part(part), piece()).await;
    }
}

#[tokio::test]
async fn nothing_is_written_to_it() {
    for case in cases() {
        let case = case.await;
        case.check(case.store.create("w/theirs", "ours"), Created::New).await;
        case.check(case.store.create("w/new", "ours"), Created::New).await;
        case.check(case.store.write_part("w/part", &piece()), case.part.clone()).await;
    }
}

#[tokio::test]
async fn nothing_is_deleted_from_it() {
    for case in cases() {
        let case = case.await;
        let obsolete = case.store.delete_obsolete(vec!["w/part".into()], "w/record");
        case.check(async { obsolete.await.map(drop) }, ()).await;
        case.check(case.store.delete(vec!["w/record".into()]), ()).await;
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: write_lands_in_a_bucket_that_has_just_been_replaced")]
async fn nothing_is_written_to_a_bucket_that_has_just_replaced_the_store() {
    let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let query =
        format!("endpoint=http://{}&access_key_id=a&secret_access_key=b", server.local_addr().unwrap());
    let store = Store::open(&format!("s3://bucket/run?{query}")).unwrap().expecting(Some(StoreId(7)));
    let has_write = Cell::new(false);
    // Another cluster's bucket takes the store's place as the first write arrives.
    let serve = async {
        let mut sockets = Vec::new();
        loop {
            let (mut socket, _) = server.accept().await.unwrap();
            let mut verb = [0; 3];
            let _ = socket.read_exact(&mut verb).await;
            has_write.set(has_write.get() || &verb == b"PUT");
            let identity = if has_write.get() { 8 } else { 7 };
            let answer = format!(
                "HTTP/1.1 200 OK\r\ncontent-length: 1\r\netag: a\r\nconnection: close\r\n\
                 last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n\r\n{identity}"
            );
            let _ = socket.write_all(answer.as_bytes()).await;
            sockets.push(socket);
        }
    };
    tokio::select! {
        outcome = store.create("manifest", "x") => assert!(outcome.unwrap_err().to_string().contains("says 0000000000000008")),
        () = serve => {}
    }
    assert!(!has_write.get(), "known issue: write_lands_in_a_bucket_that_has_just_been_replaced");
}

/// Writes a part to a bucket that has one of that name, and that shows this identity from the first write on.
/// Also gives whether its part was overwritten.
async fn write_over_part(later_identity: u8) -> (Result<Part, StoreError>, bool) {
    let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let query =
        format!("endpoint=http://{}&access_key_id=a&secret_access_key=b", server.local_addr().unwrap());
    let store = Store::open(&format!("s3://bucket/run?{query}")).unwrap().expecting(Some(StoreId(7)));
    let (piece, is_overwritten) = (piece(), Cell::new(false));
    let serve = async {
        let (mut sockets, mut identity) = (Vec::new(), 7);
        loop {
            let (mut socket, mut head) = (server.accept().await.unwrap().0, String::new());
            while !head.ends_with("\r\n\r\n")
                && let Ok(byte) = socket.read_u8().await
            {
                head.push(byte.into());
            }
            let is_refused = head.contains("if-none-match: *");
            if head.starts_with("PUT") {
                identity = later_identity;
                is_overwritten.set(is_overwritten.get() || !is_refused);
            }
            let status = if is_refused { "412 Precondition Failed" } else { "200 OK" };
            let answer = format!(
                "HTTP/1.1 {status}\r\ncontent-length: 1\r\netag: a\r\nconnection: close\r\n\
                 last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n\r\n{identity}"
            );
            let _ = socket.write_all(answer.as_bytes()).await;
            sockets.push(socket);
        }
    };
    tokio::select! {
        outcome = store.write_part("part", &piece) => (outcome, is_overwritten.get()),
        () = serve => unreachable!(),
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: write_lands_in_a_bucket_that_has_just_been_replaced")]
async fn a_part_is_overwritten_in_the_store_but_not_in_such_a_bucket() {
    assert!(matches!(write_over_part(7).await, (Ok(_), true)));
    let (outcome, is_overwritten) = write_over_part(8).await;
    assert!(!is_overwritten, "known issue: write_lands_in_a_bucket_that_has_just_been_replaced");
    assert!(outcome.unwrap_err().to_string().contains("says 0000000000000008"));
}

#[tokio::test]
async fn a_part_whose_upload_stalls_is_sent_again_to_a_server_that_locks_names() {
    let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let query =
        format!("endpoint=http://{}&access_key_id=a&secret_access_key=b", server.local_addr().unwrap());
    let store = Store::open(&format!("s3://bucket/run?{query}")).unwrap().expecting(Some(StoreId(7)));
    let piece = piece();
    let serve = async {
        let (mut sockets, mut has_stalled, mut is_locked) = (Vec::new(), false, false);
        loop {
            let (mut socket, mut head) = (server.accept().await.unwrap().0, String::new());
            while !head.ends_with("\r\n\r\n")
                && let Ok(byte) = socket.read_u8().await
            {
                head.push(byte.into());
            }
            let is_write = head.starts_with("PUT");
            if is_write && !has_stalled {
                // Only a conditional write holds the lock while its body is being read.
                (has_stalled, is_locked) = (true, head.contains("if-none-match"));
            } else if !(is_write && is_locked) {
                let answer = "HTTP/1.1 200 OK\r\ncontent-length: 1\r\netag: a\r\nconnection: close\r\n\
                              last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n\r\n7";
                let _ = socket.write_all(answer.as_bytes()).await;
            }
            sockets.push(socket);
        }
    };
    tokio::select! {
        outcome = store.write_part("part", &piece) => drop(outcome.unwrap()),
        () = serve => unreachable!(),
    }
}
