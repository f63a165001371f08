//! A store whose place is taken by another for a moment.

use std::collections::BTreeMap;
use std::fs;
use std::future::poll_fn;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::{Arc, Mutex};

use stepwise_checkpoint::{Created, Spill, Store, StoreError};
use stepwise_protocol::{Part, Piece, Rows, StoreId, StoreIdentity};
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
        // In a store that release 0.2 began, the names tell nothing.
        fs::create_dir(parent.path().join("store")).unwrap();
        fs::write(parent.path().join("store/identity"), "7").unwrap();
        let part = store.write_part("w/part", &piece()).await.unwrap();
        let store = store.as_shown().await.unwrap();
        assert_eq!(
            store.spilling(Spill::reserve(part.bytes, None).unwrap()).read_part(&part).await,
            Ok(piece())
        );
        assert_eq!(store.outline_part(&part, 8).await.unwrap().rows(), &piece().rows);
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
        case.check(case.store.delete(vec!["w/record".into()]), ()).await;
    }
}

type Objects = BTreeMap<String, Vec<u8>>;

fn etag(contents: &[u8]) -> u64 {
    contents.iter().map(|&byte| u64::from(byte)).sum()
}

/// A small S3 server with two buckets, the store and another cluster's, behind one address.
#[derive(Default)]
struct Server {
    buckets: [Objects; 2],
    requests: u32,
    /// The requests that reach the other bucket.
    away: Range<u32>,
    ignores_conditions: bool,
}

impl Server {
    fn answer(&mut self, head: &str, body: Vec<u8>) -> (&'static str, Vec<u8>) {
        let objects = &mut self.buckets[usize::from(self.away.contains(&self.requests))];
        self.requests += 1;
        let words: Vec<_> = head.split(' ').collect();
        let url = url::Url::parse(&format!("http://host{}", words[1])).unwrap();
        let key = url.path().trim_start_matches("/bucket/").to_string();
        match (words[0], url.query_pairs().find(|(name, _)| name == "prefix")) {
            ("GET", Some((_, prefix))) => {
                let time = "<LastModified>2026-01-01T00:00:00Z</LastModified>";
                let keys = objects.keys().filter(|key| key.starts_with(&*prefix));
                let entries =
                    keys.map(|key| format!("<Contents><Key>{key}</Key><Size>1</Size>{time}</Contents>"));
                (
                    "200 OK",
                    format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(entries)).into(),
                )
            }
            ("PUT", _)
                if head.contains("if-none-match")
                    && objects.contains_key(&key)
                    && !self.ignores_conditions =>
            {
                ("412 Precondition Failed", Vec::new())
            }
            ("PUT" | "DELETE", _)
                if head.contains("if-match")
                    && !head.contains(&format!("if-match: {}\r", etag(&objects[&key]))) =>
            {
                ("412 Precondition Failed", Vec::new())
            }
            ("PUT", _) => {
                let source = head.lines().find_map(|line| line.strip_prefix("x-amz-copy-source: bucket/"));
                objects.insert(key, source.map_or(body, |source| objects[source].clone()));
                ("200 OK", Vec::new())
            }
            ("DELETE", _) => {
                objects.remove(&key);
                ("204 No Content", Vec::new())
            }
            ("POST", _) => ("501 Not Implemented", Vec::new()),
            _ => objects.get(&key).map_or(("404 Not Found", Vec::new()), |bytes| ("200 OK", bytes.clone())),
        }
    }

    async fn start() -> (Arc<Mutex<Self>>, Store) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let query =
            format!("endpoint=http://{}&access_key_id=a&secret_access_key=b", listener.local_addr().unwrap());
        let server = Arc::new(Mutex::new(Self::default()));
        let shared = server.clone();
        tokio::spawn(async move {
            loop {
                let (mut socket, mut head) = (listener.accept().await.unwrap().0, String::new());
                while !head.ends_with("\r\n\r\n") {
                    head.push(socket.read_u8().await.unwrap().into());
                }
                let length =
                    head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
                let mut body = vec![0; length.unwrap_or(0)];
                socket.read_exact(&mut body).await.unwrap();
                let (status, body) = shared.lock().unwrap().answer(&head, body);
                let head = format!(
                    "HTTP/1.1 {status}\r\ncontent-length: {}\r\netag: {}\r\nconnection: close\r\n\
                     last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n\r\n",
                    body.len(),
                    etag(&body)
                );
                let _ = socket.write_all(&[head.as_bytes(), &body].concat()).await;
            }
        });
        (server, Store::open(&format!("s3://bucket?{query}")).unwrap())
    }
}

/// Two clusters that run the same program use the same paths. The other's bucket stands in for any stretch of a call's requests.
#[tokio::test]
async fn a_bucket_that_stands_in_keeps_its_files_and_is_not_believed_to_lack_ours() {
    let (server, unknown) = Server::start().await;
    let mut filled = Vec::new();
    for (away, id) in [(0..u32::MAX, 8), (0..0, 7)] {
        server.lock().unwrap().away = away;
        let store = unknown.expecting(Some(unknown.identify(StoreId(id)).await.unwrap()));
        assert_eq!(store.create("w/record", [id as u8]).await, Ok(Created::New));
        filled.push((store.write_part("w/part", &piece()).await.unwrap(), store));
    }
    let ((part, store), (_, other), before) =
        (&filled[1], &filled[0], server.lock().unwrap().buckets.clone());
    let other_piece = Piece { rows: Rows::Range(1..2), ..piece() };
    for (away, call) in (0..4)
        .flat_map(|start| (1..5).map(move |count| start..start + count))
        .flat_map(|it| (0..6).map(move |call| (it.clone(), call)))
    {
        *server.lock().unwrap() = Server { buckets: before.clone(), ..Server::default() };
        // A write that follows a proof does not wait for another.
        store.get("w/record").await.unwrap();
        *server.lock().unwrap() = Server { buckets: before.clone(), away: away.clone(), ..Server::default() };
        let is_right = match call {
            0 => store.get("w/record").await.map(|found| found == Some(vec![7])),
            1 => store.list("w/").await.map(|names| names == ["w/part", "w/record"]),
            2 => store.read_part(part).await.map(|read| read == piece()),
            3 => store.create("w/new", "x").await.map(|_| true),
            4 => store.write_part("w/part", &other_piece).await.map(|_| true),
            _ => store.delete(vec!["w/part".into(), "w/record".into()]).await.map(|()| true),
        };
        assert!(
            matches!(is_right, Ok(true) | Err(StoreError::Unavailable { .. })),
            "{away:?} {call}: {is_right:?}"
        );
        server.lock().unwrap().away = 0..u32::MAX;
        assert_eq!(other.list("w/").await.unwrap(), ["w/part", "w/record"], "{away:?} {call}");
        let after = server.lock().unwrap().buckets[1].clone();
        assert!(before[1].iter().all(|(name, bytes)| after.get(name) == Some(bytes)), "{away:?} {call}");
    }
}

/// Two buckets that an earlier release began, with the same bare names.
fn old_buckets() -> [Objects; 2] {
    ["7", "8"].map(|id| {
        let names = ["identity", "fences/1", "workspaces/a", "workspaces/b", &format!("workspaces/of{id}")]
            .map(String::from);
        Objects::from(names.map(|name| (name, id.into())))
    })
}

#[tokio::test]
async fn so_does_one_that_an_earlier_release_began_as_it_began_ours() {
    let (server, unknown) = Server::start().await;
    let (before, store) = (old_buckets(), unknown.expecting(StoreIdentity::parse("7")));
    for away in (0..8).flat_map(|start| (1..5).map(move |count| start..start + count)) {
        for call in 0..5 {
            *server.lock().unwrap() = Server { buckets: before.clone(), ..Server::default() };
            store.get("workspaces/a").await.unwrap();
            *server.lock().unwrap() =
                Server { buckets: before.clone(), away: away.clone(), ..Server::default() };
            let is_right = match call {
                0 => store.get("workspaces/a").await.map(|found| found == Some("7".into())),
                1 => store.list("workspaces/o").await.map(|names| names == ["workspaces/of7"]),
                2 => store.create("fences/2", "x").await.map(|created| created == Created::New),
                3 => store.write_part("workspaces/a", &piece()).await.map(|_| true),
                _ => store.delete(vec!["workspaces/a".into()]).await.map(|()| true),
            };
            assert!(
                matches!(is_right, Ok(true) | Err(StoreError::Unavailable { .. })),
                "{away:?} {call}: {is_right:?}"
            );
            let mut after = server.lock().unwrap().buckets[1].clone();
            after.retain(|name, _| !name.contains("_0000000000000007"));
            assert_eq!(after, before[1], "{away:?} {call}");
        }
    }
}

#[tokio::test]
async fn an_earlier_releases_files_are_read_through_and_stay_until_the_bucket_is_cleaned() {
    let (server, unknown) = Server::start().await;
    server.lock().unwrap().buckets = old_buckets();
    let part = unknown.write_part("workspaces/part.safetensors", &piece()).await.unwrap();
    let store = unknown.as_shown().await.unwrap();
    let objects = || server.lock().unwrap().buckets[0].clone();
    assert_eq!(store.read_part(&part).await, Ok(piece()));
    assert_eq!(store.create("fences/1", "x").await, Ok(Created::AlreadyThere));
    assert_eq!(store.create("fences/2", "x").await, Ok(Created::New));
    assert_eq!(objects()["identity"], b"0000000000000007 upgraded\n");

    store.delete(vec!["workspaces/a".into(), part.path.clone()]).await.unwrap();
    assert!(objects().contains_key("workspaces/a"));
    assert_eq!(store.reclaimable_bytes().await, Ok(1 + part.bytes));
    let check = async |store: &Store| {
        assert_eq!(store.list("workspaces/").await.unwrap(), ["workspaces/b", "workspaces/of7"]);
        assert_eq!(store.list("fences/").await.unwrap(), ["fences/1", "fences/2"]);
        assert_eq!(store.get("workspaces/a").await, Ok(None));
        assert_eq!(store.get("workspaces/b").await, Ok(Some("7".into())));
    };
    check(&store).await;

    let folder = tempfile::tempdir().unwrap();
    for (name, bytes) in objects() {
        fs::create_dir_all(folder.path().join(&name).parent().unwrap()).unwrap();
        fs::write(folder.path().join(name), bytes).unwrap();
    }
    let copy = Store::open(folder.path().to_str().unwrap()).unwrap();
    check(&copy.as_shown().await.unwrap()).await;
    copy.put_back(&copy, true).await.unwrap();
    copy.delete_other_lives().await.unwrap();
    check(&copy.as_shown().await.unwrap()).await;

    server.lock().unwrap().buckets[0].remove("identity");
    assert_eq!(unknown.identify(StoreId(9)).await.ok(), StoreIdentity::parse("7"));
    assert_eq!(unknown.delete_other_lives().await, Ok(2));
    assert_eq!((objects().len(), store.reclaimable_bytes().await), (5, Ok(0)));
    check(&store).await;
}

#[tokio::test]
async fn a_server_that_ignores_conditional_writes_is_refused() {
    let (server, store) = Server::start().await;
    server.lock().unwrap().ignores_conditions = true;
    for _ in 0..2 {
        let error = store.create("fences/1", "x").await.unwrap_err();
        assert!(error.to_string().contains("conditional writes"), "{error}");
    }
}

#[tokio::test]
async fn a_server_that_has_no_bulk_deletion_is_cleaned() {
    let (server, store) = Server::start().await;
    assert_eq!(store.create("record", "x").await, Ok(Created::New));
    store.delete(vec!["record".into()]).await.unwrap();
    assert!(server.lock().unwrap().buckets[0].is_empty());
}

#[tokio::test]
async fn a_part_whose_upload_stalls_is_sent_again_to_a_server_that_locks_names() {
    let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let query =
        format!("endpoint=http://{}&access_key_id=a&secret_access_key=b", server.local_addr().unwrap());
    let store = Store::open(&format!("s3://bucket/run?{query}")).unwrap();
    let store = store.expecting(StoreIdentity::parse("7"));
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
