//! Real sockets, with and without TLS.

use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use stepwise_transport::{
    Encoding, Error, Listener, Peer, Security, Service, Versions, connect, credentials, frame,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// A new cluster's node and its user "ada".
fn cluster() -> (Security, Security) {
    let folder = tempfile::tempdir().unwrap();
    let node = credentials::create(folder.path()).unwrap();
    let user = credentials::add_user(folder.path(), "ada").unwrap();
    (Security::load(&node).unwrap(), Security::load(&user).unwrap())
}

/// Answers each string with the caller's name and the string.
async fn echo(security: Security) -> String {
    let mut listener = Listener::bind("127.0.0.1:0", security, false).await.unwrap();
    let address = listener.local_addr().to_string();
    tokio::spawn(async move {
        loop {
            let connection = listener.accept().await;
            let peer = connection.peer.to_string();
            let (mut sender, mut receiver) = connection.split::<(String, String), String>();
            tokio::spawn(async move {
                while let Ok(text) = receiver.recv().await {
                    sender.send(&(peer.clone(), text)).await.unwrap();
                }
            });
        }
    });
    address
}

async fn refusal(address: &str, service: Service, security: &Security) -> String {
    let error = connect(address, service, security).await.err().expect("should be refused");
    assert!(error.is_permanent(), "{error:?}");
    error.to_string()
}

#[tokio::test]
async fn messages_of_every_size_arrive_in_order_though_receives_are_cancelled() {
    let (node, user) = cluster();
    for (server, client, name) in [(Security::Plain, Security::Plain, "a node"), (node, user, "user 'ada'")] {
        let connection = connect(&echo(server).await, Service::Client, &client).await.unwrap();
        let (mut sender, mut receiver) = connection.split::<String, (String, String)>();
        let texts = [0, 1, 20 << 20, 70_000, 3].map(|bytes| "x".repeat(bytes));
        texts.iter().for_each(|text| sender.queue(text).unwrap());
        let flushed = tokio::spawn(async move { sender.flush().await.map(|()| sender) });
        for text in texts {
            let answer = loop {
                tokio::select! {
                    answer = receiver.recv() => break answer.unwrap(),
                    () = tokio::task::yield_now() => {}
                }
            };
            assert!(answer == (name.to_owned(), text));
        }
        flushed.await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn only_members_get_in_and_users_only_as_clients() {
    let ((node, user), (stranger, _)) = (cluster(), cluster());
    let address = echo(node.clone()).await;
    for service in [Service::Agent, Service::Raft, Service::Admin] {
        assert_eq!(connect(&address, service, &node).await.unwrap().peer, Peer::Node);
        assert!(refusal(&address, service, &user).await.contains("a node's credentials"));
    }
    assert!(refusal(&address, Service::Client, &Security::Plain).await.contains("uses TLS"));
    assert!(refusal(&address, Service::Client, &stranger).await.contains("not this cluster's"));
    assert!(refusal(&echo(Security::Plain).await, Service::Client, &user).await.contains("does not use TLS"));
}

#[tokio::test]
async fn a_stranger_who_trusts_the_cluster_is_still_refused() {
    let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let [ours, theirs] = [&ours, &theirs].map(|folder| credentials::create(folder.path()).unwrap());
    std::fs::copy(ours.join("ca.pem"), theirs.join("ca.pem")).unwrap();
    let address = echo(Security::load(&ours).unwrap()).await;
    refusal(&address, Service::Client, &Security::load(&theirs).unwrap()).await;
}

#[tokio::test]
async fn a_user_cannot_pose_as_a_server() {
    let (node, user) = cluster();
    assert!(matches!(Listener::bind("127.0.0.1:0", user.clone(), false).await, Err(Error::Denied(_))));
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let acceptor = tokio_rustls::TlsAcceptor::from(user.tls().unwrap().server.clone());
    tokio::spawn(async move { acceptor.accept(socket.accept().await.unwrap().0).await });
    refusal(&address, Service::Client, &node).await;
}

#[tokio::test]
async fn listening_beyond_loopback_takes_tls_or_a_flag() {
    assert!(matches!(Listener::bind("0.0.0.0:0", Security::Plain, false).await, Err(Error::Exposed(_))));
    Security::Plain.check_exposure("0.0.0.0:1".parse().unwrap(), true).unwrap();
    cluster().0.check_exposure("0.0.0.0:1".parse().unwrap(), false).unwrap();
}

#[tokio::test]
async fn other_versions_are_refused_both_ways() {
    let mut caller = TcpStream::connect(echo(Security::Plain).await).await.unwrap();
    caller.write_all(b"STPWS\xff\x00\x00").await.unwrap();
    let mut answer = Vec::new();
    caller.read_to_end(&mut answer).await.unwrap();
    assert_eq!((&answer[..5], answer[7]), (&b"STPWS"[..], 1));

    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = socket.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut stream, _) = socket.accept().await.unwrap();
        stream.read_u64().await.unwrap();
        stream.write_all(b"STPWS\xff\x00\x01").await.unwrap();
    });
    assert!(refusal(&address, Service::Client, &Security::Plain).await.contains("version 255"));
}

#[tokio::test]
async fn a_silent_caller_holds_up_no_one() {
    let address = echo(Security::Plain).await;
    let mut silent = TcpStream::connect(&address).await.unwrap();
    connect(&address, Service::Client, &Security::Plain).await.unwrap();
    let hung_up = tokio::time::timeout(Duration::ZERO, silent.read_u8()).await;
    assert!(hung_up.is_err(), "the second caller was served only after the first was dropped");
}

#[tokio::test]
async fn connections_are_numbered_before_their_handshakes() {
    let mut listener = Listener::bind("127.0.0.1:0", Security::Plain, false).await.unwrap();
    let address = listener.local_addr().to_string();
    let mut held_up = TcpStream::connect(&address).await.unwrap();
    let (_caller, later) =
        tokio::join!(connect(&address, Service::Agent, &Security::Plain), listener.accept());

    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = relay.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        tokio::io::copy_bidirectional(&mut relay.accept().await.unwrap().0, &mut held_up).await
    });
    let (_caller, earlier) =
        tokio::join!(connect(&address, Service::Agent, &Security::Plain), listener.accept());
    assert!(earlier.number < later.number && later.number < stepwise_transport::next_connection_number());
}

#[test]
fn credentials_are_private_and_never_overwritten() {
    let folder = tempfile::tempdir().unwrap();
    let node = credentials::create(folder.path()).unwrap();
    let mode = |path: &std::path::Path| path.metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!(
        [&node, &node.join("key.pem"), &folder.path().join("ca.key")].map(|p| mode(p)),
        [0o700, 0o600, 0o600]
    );
    assert!(credentials::create(folder.path()).is_err());
    assert!(credentials::add_user(folder.path(), "../ada").is_err());
    assert!(Security::load(folder.path()).unwrap_err().to_string().contains("cert.pem"));
}

proptest::proptest! {
    #[test]
    fn a_frame_is_whole_or_absent_and_any_flipped_bit_is_caught(message: (u64, Vec<String>), bit: usize) {
        let mut bytes = Vec::new();
        frame::encode(&message, &mut bytes).unwrap();
        let decode = frame::decode::<(u64, Vec<String>)>;
        assert!(decode(&bytes[..bit % bytes.len()]).unwrap().is_none());
        assert_eq!(decode(&bytes).unwrap(), Some((message, bytes.len())));
        let bit = bit % (bytes.len() * 8);
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(decode(&bytes).is_err());
    }
}

/// Stands for a bug in the decoding of a message.
#[derive(Debug)]
struct Undecodable;

impl<'de> serde::Deserialize<'de> for Undecodable {
    fn deserialize<D: serde::Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
        panic!("poisoned")
    }
}

#[tokio::test]
async fn a_message_whose_decoding_panics_costs_only_its_connection() {
    let connection = connect(&echo(Security::Plain).await, Service::Client, &Security::Plain).await.unwrap();
    let (mut sender, mut receiver) = connection.split::<String, Undecodable>();
    sender.send(&String::new()).await.unwrap();
    assert!(matches!(receiver.recv().await, Err(Error::Malformed(_))));
}

/// A peer of the next version, played by hand, whose messages have a field and a variant more.
#[tokio::test]
async fn a_later_version_is_spoken_to_with_tags_and_its_new_messages_are_skipped() {
    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    enum Old {
        Beat { load: u32 },
    }
    #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
    enum New {
        Notice(String),
        Beat {
            #[serde(default)]
            heat: u8,
            load: i64,
        },
    }
    let framed = |message: &New| {
        let body = Encoding::Tagged.to_vec(message);
        let header = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes).concat();
        [&header[..], &crc32fast::hash(&header).to_le_bytes(), &body].concat()
    };
    let mut listener = Listener::bind("127.0.0.1:0", Security::Plain, false).await.unwrap();
    let mut later = TcpStream::connect(listener.local_addr()).await.unwrap();
    let versions = Versions { own: Versions::OURS.own + 1, ..Versions::OURS };
    let sent = [New::Notice("x".into()), New::Beat { heat: 9, load: 1 }, New::Beat { heat: 9, load: -1 }];
    let hello = [&b"STPWS"[..], &versions.to_word().to_le_bytes(), &[1]].concat();
    later.write_all(&[hello, sent.iter().flat_map(framed).collect()].concat()).await.unwrap();

    let (mut sender, mut receiver) = listener.accept().await.split::<Old, Old>();
    assert_eq!(receiver.recv().await.unwrap(), Old::Beat { load: 1 });
    assert!(matches!(receiver.recv().await, Err(Error::Unreadable(_))));
    sender.send(&Old::Beat { load: 2 }).await.unwrap();
    drop((sender, receiver));
    let mut answer = Vec::new();
    later.read_to_end(&mut answer).await.unwrap();
    assert_eq!(Encoding::Tagged.read(&answer[8 + frame::HEADER_BYTES..]), Ok(New::Beat { heat: 0, load: 2 }));
}
