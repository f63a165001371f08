//! Credentials follow their files, whatever is wrong with those for a while.

use std::fs;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use stepwise_transport::{Listener, Security, Service, connect, credentials};

const DAY: Duration = Duration::from_secs(86_400);

/// Shakes hands with itself, and gives how long the certificate that it showed has left.
async fn shown_time_left(security: &Security) -> Duration {
    let mut listener = Listener::bind("127.0.0.1:0", security.clone(), false).await.unwrap();
    let address = listener.local_addr().to_string();
    let dial = async { connect(&address, Service::Client, security).await.unwrap() };
    tokio::join!(dial, listener.accept()).1.time_left.unwrap()
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(work)
}

fn takes_up_a_renewal(security: &Security) -> bool {
    (0..600).any(|_| {
        std::thread::sleep(Duration::from_millis(10));
        block_on(shown_time_left(security)) > DAY
    })
}

fn make_pipe(path: &Path) {
    fs::remove_file(path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(path).status().unwrap().success());
}

/// A pipe is read once for each time that it is written, and its time of change stays the same if it is given nothing.
#[test]
fn files_that_could_not_be_read_are_read_again_though_they_have_not_changed() {
    let folder = tempfile::tempdir().unwrap();
    let node = credentials::create_lasting(folder.path(), DAY).unwrap();
    let security = Security::load(&node).unwrap();
    make_pipe(&node.join("cert.pem"));
    let (tell, reads) = mpsc::channel();
    std::thread::spawn(move || {
        while fs::File::options().write(true).open(node.join("cert.pem")).is_ok() && tell.send(()).is_ok() {
            std::thread::sleep(Duration::from_millis(50));
        }
    });
    let mut count = 0;
    let is_read_often = (0..600).any(|_| {
        block_on(shown_time_left(&security));
        std::thread::sleep(Duration::from_millis(10));
        count += reads.try_iter().count();
        count > 3
    });
    assert!(is_read_often, "the files were read {count} times");
}

/// Reading a pipe that nobody writes hangs, as reading from a lost file server does.
#[test]
fn handshakes_go_on_with_the_last_good_keys_while_the_folder_hangs() {
    let folder = tempfile::tempdir().unwrap();
    let node = credentials::create_lasting(folder.path(), DAY).unwrap();
    let security = Security::load(&node).unwrap();
    make_pipe(&node.join("cert.pem"));
    let ((tell, shown), same) = (mpsc::channel(), security.clone());
    std::thread::spawn(move || (0..3).try_for_each(|_| tell.send(block_on(shown_time_left(&same)))));
    for _ in 0..3 {
        assert!(shown.recv_timeout(Duration::from_secs(60)).expect("a handshake hangs") <= DAY);
    }

    let hung = fs::File::options().write(true).open(node.join("cert.pem")).unwrap();
    fs::remove_file(node.join("cert.pem")).unwrap();
    fs::write(node.join("cert.pem"), "").unwrap();
    credentials::renew(folder.path(), None, 9 * DAY).unwrap();
    drop(hung);
    assert!(takes_up_a_renewal(&security));
}

#[test]
fn no_authority_is_made_in_the_folder_of_a_node_or_a_user() {
    let folder = tempfile::tempdir().unwrap();
    let node = credentials::create(folder.path()).unwrap();
    for holder in [node, credentials::add_user(folder.path(), "ada").unwrap()] {
        let before = fs::read(holder.join("ca.pem")).unwrap();
        assert!(credentials::create(&holder).is_err());
        assert!(credentials::add_authority(&holder).is_err());
        assert_eq!(fs::read(holder.join("ca.pem")).unwrap(), before);
        assert!(!holder.join("ca.key").exists());
    }
}
