//! Parts and records in a real folder, and a bucket that is not there.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use proptest::prelude::*;
use stepwise_checkpoint::{Created, Spill, Store, StoreError};
use stepwise_protocol::store_identity::file_of;
use stepwise_protocol::{Part, Piece, Rows, StoreId};
use stepwise_tensor::account::Account;
use stepwise_tensor::{DType, Tensor};
use tempfile::TempDir;

fn folder() -> (TempDir, Store) {
    let root = tempfile::tempdir().unwrap();
    let store = Store::open(root.path().to_str().unwrap()).unwrap();
    (root, store)
}

fn values(dtype: DType, shape: &[usize]) -> Tensor {
    let mut tensor = Tensor::private(dtype, shape).unwrap();
    tensor.bytes_mut().iter_mut().enumerate().for_each(|(index, byte)| *byte = (index % 251) as u8);
    tensor
}

fn listed(ids: &[i64]) -> Rows {
    Rows::Listed(Tensor::from_slice(&[ids.len()], ids).unwrap())
}

fn small_piece() -> Piece {
    Piece { rows: listed(&[2, 5, 11]), values: values(DType::F32, &[3, 2]) }
}

#[tokio::test]
async fn parts_round_trip_and_are_plain_safetensors() {
    let (root, store) = folder();
    let large = values(DType::F32, &[50_001, 33]);
    let mut pieces = vec![
        Piece { rows: Rows::Range(7..50_008), values: large.clone() },
        Piece { rows: Rows::Range(1..50_001), values: large.slice_rows(1..50_001) },
        Piece { rows: listed(&Vec::from_iter((0..50_001).map(|row| 3 * row))), values: large },
        Piece { rows: listed(&[]), values: values(DType::F64, &[0, 4]) },
        Piece { rows: Rows::Range(0..5), values: values(DType::I32, &[5, 0]) },
    ];
    pieces.extend(DType::ALL.map(|dtype| Piece { rows: listed(&[4]), values: values(dtype, &[1]) }));
    for piece in pieces {
        let part = store.write_part("a/b/part", &piece).await.unwrap();
        assert_eq!(store.read_part(&part).await.unwrap(), piece);
        let file = fs::read(root.path().join("a/b/part")).unwrap();
        let theirs = safetensors::SafeTensors::deserialize(&file).unwrap().tensor("values").unwrap();
        assert!(theirs.shape() == piece.values.shape() && theirs.data() == piece.values.bytes());
    }
}

#[tokio::test]
async fn any_damage_is_found_and_named() {
    let (root, store) = folder();
    let part = store.write_part("the-part", &small_piece()).await.unwrap();
    let path = root.path().join("the-part");
    let good = fs::read(&path).unwrap();
    let flipped = (0..good.len()).map(|at| [&good[..at], &[good[at] ^ 1], &good[at + 1..]].concat());
    for bad in flipped.chain([vec![], good[1..].to_vec(), good.repeat(2)]).map(Some).chain([None]) {
        bad.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
        let error = store.read_part(&part).await.unwrap_err();
        assert!(matches!(error, StoreError::Damaged { .. }) && error.to_string().contains("the-part"));
    }
}

#[tokio::test]
async fn bad_names_and_pieces_are_refused() {
    let (_root, store) = folder();
    for name in ["", "../out", "/etc/out", "a//b", "a/./b", "a/"] {
        assert!(
            matches!(store.write_part(name, &small_piece()).await, Err(StoreError::Invalid(_))),
            "{name}"
        );
    }
    assert!(matches!(store.list("../").await, Err(StoreError::Invalid(_))));
    for rows in [listed(&[1, 1, 2]), listed(&[-1, 0, 1]), listed(&[1]), Rows::Range(0..4)] {
        let piece = Piece { rows, ..small_piece() };
        assert!(matches!(store.write_part("part", &piece).await, Err(StoreError::Invalid(_))));
    }
    for location in ["", "ftp://host/x", "s3://", "s3://bucket?colour=red"] {
        assert!(matches!(Store::open(location), Err(StoreError::Invalid(_))), "{location}");
    }
}

#[tokio::test]
async fn racing_creates_have_one_winner() {
    let (_root, store) = folder();
    let racers = (0..16).map(|racer| {
        let store = store.clone();
        tokio::spawn(async move { store.create("records/1", [racer]).await.unwrap() })
    });
    let mut winners = Vec::new();
    for (racer, outcome) in racers.collect::<Vec<_>>().into_iter().enumerate() {
        winners.extend((outcome.await.unwrap() == Created::New).then_some(racer as u8));
    }
    assert_eq!(store.get("records/1").await.unwrap(), Some(winners));
    assert_eq!(store.get("records/2").await.unwrap(), None);
}

#[tokio::test]
async fn listing_and_deleting_go_by_prefix() {
    let (root, store) = folder();
    for name in ["w/b-2", "w/a/deep/1", "w/b-1", "wide"] {
        assert_eq!(store.create(name, "x").await.unwrap(), Created::New);
    }
    for draft in ["w/a/part.0123.unfinished", "record.0123.unpublished"] {
        fs::write(root.path().join(draft), "left by a crash").unwrap();
    }
    let names = store.list("w/").await.unwrap();
    assert_eq!(names, ["w/a/deep/1", "w/a/part.0123.unfinished", "w/b-1", "w/b-2"]);
    assert_eq!(store.list("w/b-").await.unwrap(), ["w/b-1", "w/b-2"]);
    store.delete(vec!["never/there".into()]).await.unwrap();
    store.delete(names).await.unwrap();
    assert_eq!(store.list("").await.unwrap(), ["record.0123.unpublished", "wide"]);
    assert!(!root.path().join("w").exists());
}

#[tokio::test]
async fn a_vanished_folder_is_not_an_empty_store() {
    let (root, store) = folder();
    let part = store.write_part("part", &small_piece()).await.unwrap();
    store.list("").await.unwrap();
    root.close().unwrap();
    let errors = [
        store.read_part(&part).await.err(),
        store.write_part("part", &small_piece()).await.err(),
        store.create("record", "x").await.err(),
        store.get("record").await.err(),
        store.list("").await.err(),
    ];
    assert!(errors.iter().all(|error| matches!(error, Some(StoreError::Unavailable { .. }))), "{errors:?}");
}

#[tokio::test]
async fn a_store_that_lacks_the_identity_is_neither_written_to_nor_believed() {
    let (root, store) = folder();
    let identity = store.identify(StoreId(7)).await.unwrap();
    assert_eq!((identity.store, store.identify(StoreId(8)).await), (StoreId(7), Ok(identity)));
    let store = store.expecting(Some(identity));
    let part = store.write_part("part", &small_piece()).await.unwrap();
    fs::remove_file(root.path().join(file_of("part", identity.life))).unwrap();
    let marker = root.path().join("identity");
    for other in [Some("0000000000000008\n"), Some("7 1"), Some("7"), Some("nonsense"), None] {
        other.map_or_else(|| fs::remove_file(&marker), |text| fs::write(&marker, text)).unwrap();
        let errors = [
            store.read_part(&part).await.err(),
            store.write_part("part", &small_piece()).await.err(),
            store.create("record", "x").await.err(),
            store.get("record").await.err(),
            store.list("").await.err(),
            store.delete(vec!["identity".into()]).await.err(),
        ];
        let is_refusal = |it: &Option<_>| matches!(it, Some(StoreError::Unavailable { reason, .. }) if reason.contains("0000000000000007"));
        assert!(errors.iter().all(is_refusal), "{errors:?}");
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), other.iter().len());
    }
    fs::write(&marker, identity.to_string()).unwrap();
    assert!(matches!(store.read_part(&part).await, Err(StoreError::Damaged { .. })));
}

#[tokio::test]
async fn a_part_that_a_working_store_cannot_give_fails_verification() {
    let (root, store) = folder();
    let identity = store.identify(StoreId(7)).await.unwrap();
    let (store, path) = (store.expecting(Some(identity)), root.path().join(file_of("part", identity.life)));
    let part = store.write_part("part", &small_piece()).await.unwrap();
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(matches!(store.read_part(&part).await, Err(StoreError::Unavailable { .. })));
    assert!(matches!(store.verify_part(&part).await, Err(StoreError::Damaged { .. })));
    fs::remove_file(root.path().join("identity")).unwrap();
    assert!(matches!(store.verify_part(&part).await, Err(StoreError::Unavailable { .. })));
}

#[tokio::test]
async fn each_life_has_its_own_files_and_a_store_that_loses_its_identity_keeps_its_only_life() {
    let (root, unknown) = folder();
    fs::write(root.path().join("identity"), "7").unwrap();
    assert_eq!(unknown.create("fences/1", "first").await, Ok(Created::New));
    fs::write(root.path().join("identity"), "7 a").unwrap();
    let second = unknown.as_shown().await.unwrap();
    assert_eq!(second.list("fences/").await, Ok(Vec::new()));
    for name in ["fences/1", "fences/2", "replaced"] {
        assert_eq!(second.create(name, "second").await, Ok(Created::New));
    }
    second.delete(vec!["fences/1".into()]).await.unwrap();
    assert_eq!(second.list_files("fences/").await.unwrap(), ["fences/1", "fences/2_000000000000000a"]);

    fs::remove_file(root.path().join("identity")).unwrap();
    let refusal = unknown.identify(StoreId(9)).await.unwrap_err().to_string();
    assert!(
        refusal.contains("several lives") && refusal.contains("0000000000000009 000000000000000a"),
        "{refusal}"
    );
    fs::remove_file(root.path().join("fences/1")).unwrap();
    assert_eq!(unknown.identify(StoreId(9)).await.unwrap().to_string(), "0000000000000009 000000000000000a");
    assert_eq!(
        unknown.as_shown().await.unwrap().list_files("fences/").await.unwrap(),
        ["fences/2_000000000000000a"]
    );
}

/// Opening a pipe that no one writes to hangs just as a dead file server does.
#[tokio::test]
async fn a_file_system_that_hangs_is_an_error() {
    let (root, store) = folder();
    let pipe = root.path().join("record");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, rustix::fs::Mode::RWXU).unwrap();
    let outcome = store.get("record").await;
    drop(fs::File::options().write(true).open(&pipe));
    assert!(
        matches!(&outcome, Err(StoreError::Unavailable { reason, .. }) if reason.contains("does not answer"))
    );
}

#[tokio::test]
async fn an_absent_or_silent_server_is_an_error_without_secrets() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let fails = async |address: String| {
        let url = format!("s3://bucket/x?endpoint=http://{address}&access_key_id=a&secret_access_key=hush");
        let error = Store::open(&url).unwrap().write_part("part", &small_piece()).await.unwrap_err();
        assert!(matches!(&error, StoreError::Unavailable { place, .. } if place == "s3://bucket/x/part"));
        assert!(!error.to_string().contains("hush"));
    };
    tokio::join!(fails(silent.local_addr().unwrap().to_string()), fails("127.0.0.1:1".into()));
}

/// Files that look like parts, with any number in them free to be wrong.
fn forgeries() -> impl Strategy<Value = Vec<u8>> {
    let number = || prop_oneof![8 => 0..4u64, 4 => (0..6u64).prop_map(|n| 8 * n), 1 => Just(u64::MAX), 1 => any::<u64>()];
    let entry = move || {
        let dtype = prop::sample::select(vec!["I64", "F32", "BOOL", "F16"]);
        (dtype, prop::collection::vec(number(), 0..3), number(), number()).prop_map(
            |(dtype, shape, start, end)| {
                format!(r#"{{"dtype":"{dtype}","shape":{shape:?},"data_offsets":[{start},{end}]}}"#)
            },
        )
    };
    let rows = prop_oneof![
        entry().prop_map(|entry| format!(r#""rows":{entry}"#)),
        number().prop_map(|first| format!(r#""__metadata__":{{"first_row":"{first}"}}"#)),
    ];
    let data = (0..6usize).prop_flat_map(|words| prop::collection::vec(any::<u8>(), 8 * words));
    (rows, entry(), data).prop_map(|(rows, values, data)| {
        let header = format!(r#"{{{rows},"values":{values}}}"#);
        [&(header.len() as u64).to_le_bytes(), header.as_bytes(), &data].concat()
    })
}

/// A good part with a few bytes changed.
fn mutants(good: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    let byte = prop_oneof![any::<u8>(), b'0'..=b'9'];
    prop::collection::vec((0..good.len(), byte), 0..3).prop_map(move |changes| {
        let mut file = good.clone();
        changes.into_iter().for_each(|(at, byte)| file[at] = byte);
        file
    })
}

#[test]
fn the_decoder_survives_files_whose_checksums_are_forged_too() {
    let (root, store) = folder();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let good = runtime.block_on(store.write_part("part", &small_piece())).unwrap();
    let path = root.path().join("part");
    let noise = prop::collection::vec(any::<u8>(), 0..64);
    let files = prop_oneof![4 => forgeries(), 4 => mutants(fs::read(&path).unwrap()), 1 => noise];
    proptest!(ProptestConfig::with_cases(5_000), |(file in files)| {
        fs::remove_file(&path).unwrap();
        fs::write(&path, &file).unwrap();
        let part = Part { bytes: file.len() as u64, checksum: twox_hash::XxHash3_64::oneshot(&file), ..good.clone() };
        match runtime.block_on(store.read_part(&part)) {
            Ok(piece) => prop_assert!(piece.values.bytes().len() < file.len()),
            Err(error) => prop_assert!(matches!(error, StoreError::Damaged { .. }), "{error}"),
        }
    });
}

/// Reads 17 bytes from a server that sends only so many of them, one a second. It may answer other requests at once, or
/// like one behind a full link never get round to them.
async fn read_a_trickle(bytes: usize, answers_others: bool) -> Result<Option<Vec<u8>>, StoreError> {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    const HEAD: &[u8] = b"HTTP/1.1 200 OK\r\ncontent-length: 17\r\netag: a\r\nconnection: close\r\n\
                          last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n\r\n";
    let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let query =
        format!("endpoint=http://{}&access_key_id=a&secret_access_key=b", server.local_addr().unwrap());
    let store = Store::open(&format!("s3://bucket/run?{query}")).unwrap();
    let answer = async || {
        let (mut socket, _) = server.accept().await.unwrap();
        assert!(socket.read(&mut [0; 4096]).await.unwrap() > 0);
        socket.write_all(HEAD).await.unwrap();
        socket
    };
    let serve = async {
        let mut socket = answer().await;
        for _ in 0..bytes {
            tokio::time::sleep(Duration::from_secs(1)).await;
            socket.write_all(b"x").await.unwrap();
        }
        loop {
            if answers_others { drop(answer().await) } else { std::future::pending().await }
        }
    };
    tokio::select! {
        outcome = store.get("record") => outcome,
        never = serve => never,
    }
}

#[tokio::test]
async fn a_read_goes_on_for_just_as_long_as_its_own_bytes_keep_coming() {
    let (slow, dead) = tokio::join!(read_a_trickle(17, false), read_a_trickle(1, true));
    assert_eq!(slow, Ok(Some(vec![b'x'; 17])));
    assert!(matches!(&dead, Err(error) if error.to_string().contains("does not answer")), "{dead:?}");
}

#[tokio::test]
async fn a_record_is_sent_again_if_its_connection_is_reset() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let server = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let query =
        format!("endpoint=http://{}&access_key_id=a&secret_access_key=b", server.local_addr().unwrap());
    let store = Store::open(&format!("s3://bucket/run?{query}")).unwrap();
    let serve = async {
        // A socket that is closed with bytes unread resets its connection.
        server.accept().await.unwrap().0.peek(&mut [0]).await.unwrap();
        let mut sockets = Vec::new();
        loop {
            let (mut socket, _) = server.accept().await.unwrap();
            let mut request = [0; 4096];
            let _ = socket.read(&mut request).await;
            let is_taken = !sockets.is_empty() && request.starts_with(b"PUT");
            let status = if is_taken { "412 Precondition Failed" } else { "200 OK" };
            let answer = format!(
                "HTTP/1.1 {status}\r\ncontent-length: 0\r\netag: a\r\nconnection: close\r\n\
                 last-modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n\r\n"
            );
            let _ = socket.write_all(answer.as_bytes()).await;
            sockets.push(socket);
        }
    };
    tokio::select! {
        outcome = store.create("manifest", "x") => assert_eq!(outcome, Ok(Created::New)),
        () = serve => {}
    }
}

#[tokio::test]
async fn a_record_that_could_not_be_read_back_is_not_written() {
    let (root, store) = folder();
    let too_large = (1 << 30) + 1;
    let outcome = store.create("manifest", vec![0; too_large]).await;
    assert!(matches!(&outcome, Err(StoreError::Invalid(why)) if why.contains("read back")), "{outcome:?}");
    assert_eq!(store.get("manifest").await, Ok(None));
    fs::File::create(root.path().join("manifest")).unwrap().set_len(too_large as u64).unwrap();
    assert!(matches!(store.get("manifest").await, Err(StoreError::Damaged { .. })));
}

/// A store whose server answers every HEAD at once. Of any other request it takes so many bytes a second, and it answers once it
/// has had `wanted`.
async fn store_that_takes(bytes_a_second: usize, wanted: usize) -> Store {
    store_that_takes_and_lingers(bytes_a_second, wanted, Duration::ZERO).await
}

/// The same, but it waits before it answers, as a proxy does that has yet to pass on what it has taken.
async fn store_that_takes_and_lingers(bytes_a_second: usize, wanted: usize, wait: Duration) -> Store {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let listener = tokio::net::TcpSocket::new_v4().unwrap();
    listener.set_recv_buffer_size(64 << 10).unwrap();
    listener.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let server = listener.listen(64).unwrap();
    let query =
        format!("endpoint=http://{}&access_key_id=a&secret_access_key=b", server.local_addr().unwrap());
    let serve = move |mut socket: tokio::net::TcpStream| async move {
        let mut verb = [0; 4];
        socket.read_exact(&mut verb).await?;
        if &verb == b"HEAD" {
            socket.read(&mut [0; 4096]).await.map(drop)?;
            return socket.write_all(b"HTTP/1.1 404 Not Found\r\nconnection: close\r\n\r\n").await;
        }
        let mut taken = 0;
        while taken < wanted {
            tokio::time::sleep(Duration::from_secs(1)).await;
            taken += socket.read_exact(&mut vec![0; bytes_a_second.min(wanted - taken)]).await?;
        }
        tokio::time::sleep(wait).await;
        socket.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\netag: a\r\n\r\n").await?;
        socket.read_to_end(&mut Vec::new()).await.map(drop)
    };
    tokio::spawn(async move {
        loop {
            tokio::spawn(serve(server.accept().await.unwrap().0));
        }
    });
    Store::open(&format!("s3://bucket/run?{query}")).unwrap()
}

#[tokio::test]
async fn a_write_or_a_listing_goes_on_for_just_as_long_as_its_own_bytes_move() {
    const MEGABYTE: usize = 1 << 20;
    let piece = |bytes| Piece {
        rows: Rows::Range(0..bytes),
        values: Tensor::private(DType::Bool, &[bytes]).unwrap(),
    };
    let (large, small) = (piece(24 * MEGABYTE), piece(100));
    let slow = store_that_takes(MEGABYTE, 24 * MEGABYTE).await;
    let stuck = store_that_takes(0, usize::MAX).await;
    let swallowing = store_that_takes(24 * MEGABYTE, usize::MAX).await;
    let calls = async {
        tokio::join!(
            slow.write_part("part", &large),
            stuck.write_part("part", &large),
            stuck.write_part("part", &small),
            swallowing.write_part("part", &large),
            stuck.list("parts/"),
            stuck.delete(vec!["part".into()]),
        )
    };
    // The client's own limit on a request is 120 s.
    let (written, a, b, c, listed, deleted) =
        tokio::time::timeout(Duration::from_secs(100), calls).await.unwrap();
    written.unwrap();
    for error in [a.err(), b.err(), c.err(), listed.err(), deleted.err()] {
        assert!(
            error.as_ref().is_some_and(|error| error.to_string().contains("does not answer")),
            "{error:?}"
        );
    }
}

#[tokio::test]
async fn a_write_goes_on_while_its_last_bytes_are_still_leaving_the_buffers() {
    const BYTES: usize = 400 << 10;
    let piece =
        Piece { rows: Rows::Range(0..BYTES), values: Tensor::private(DType::Bool, &[BYTES]).unwrap() };
    store_that_takes(BYTES / 40, BYTES).await.write_part("part", &piece).await.unwrap();
}

#[tokio::test]
async fn a_peer_that_was_slow_to_take_a_write_has_a_little_longer_to_answer() {
    const BYTES: usize = 2 << 20;
    let piece =
        Piece { rows: Rows::Range(0..BYTES), values: Tensor::private(DType::Bool, &[BYTES]).unwrap() };
    let proxy = store_that_takes_and_lingers(BYTES / 16, BYTES, Duration::from_secs(18)).await;
    let stopped = store_that_takes_and_lingers(BYTES / 16, BYTES, Duration::from_secs(40)).await;
    let (written, failed) =
        tokio::join!(proxy.write_part("part", &piece), stopped.write_part("part", &piece));
    written.unwrap();
    assert!(failed.unwrap_err().to_string().contains("does not answer"));
}

/// A user's share of a task's disk, which has room for so many bytes.
struct DiskShare(Arc<Room>);
struct Room(AtomicUsize);

impl Account for DiskShare {
    fn admit(&self, _: usize) -> stepwise_tensor::Result<()> {
        Ok(())
    }

    fn charge(&self, _: usize) {}

    fn refund(&self, _: usize) {}

    fn disk(&self) -> Option<Arc<dyn Account>> {
        Some(self.0.clone())
    }
}

impl Account for Room {
    fn admit(&self, bytes: usize) -> stepwise_tensor::Result<()> {
        let fits = bytes <= self.0.load(Relaxed);
        fits.then_some(()).ok_or(stepwise_tensor::TensorError::NoRoom("the disk is full".into()))
    }

    fn charge(&self, bytes: usize) {
        self.0.fetch_sub(bytes, Relaxed);
    }

    fn refund(&self, bytes: usize) {
        self.0.fetch_add(bytes, Relaxed);
    }
}

#[tokio::test]
async fn a_spilled_part_counts_against_its_reader_and_is_not_called_damaged_for_want_of_room() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path().to_str().unwrap()).unwrap();
    let store = store.expecting(Some(store.identify(StoreId(1)).await.unwrap()));
    let piece =
        Piece { rows: Rows::Range(0..4096), values: Tensor::from_slice(&[4096], &[7i64; 4096]).unwrap() };
    let part = store.write_part("workspaces/w/parts/0", &piece).await.unwrap();
    let room = Arc::new(Room((part.bytes as usize).into()));
    let reserve = || Spill::reserve(part.bytes, Some(Arc::new(DiskShare(room.clone()))));
    let store = store.spilling(reserve().unwrap());
    assert!(reserve().is_none(), "the room is taken before the read begins");
    let held = store.verify_part(&part).await.unwrap();
    assert!(held == piece && room.0.load(Relaxed) == 0);
    let refusal = store.verify_part(&part).await.unwrap_err();
    assert!(
        matches!(&refusal, StoreError::Unavailable { reason, .. } if reason.contains("full")),
        "{refusal}"
    );
    drop(held);
    assert_eq!(store.verify_part(&part).await.unwrap(), piece);
}
