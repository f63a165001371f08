use stepwise_protocol::Rows;
use stepwise_tensor::Tensor;

use super::*;
use crate::intake::Request;

fn next_outcome(threads: &mut StoreThreads) -> Outcome {
    loop {
        match threads.take_outcome().unwrap() {
            Some(outcome) => return outcome,
            None => std::thread::sleep(Duration::from_millis(1)),
        }
    }
}

#[test]
fn the_writes_of_chores_that_were_given_up_take_only_so_much_memory() {
    let folder = tempfile::tempdir().unwrap();
    let mut threads = StoreThreads::new(Waker::noop().clone(), 128 << 20);
    threads.locate(folder.path().to_str().unwrap().into());
    let values = Tensor::zeros(stepwise_tensor::DType::Bool, &[1, 16 << 20]).unwrap();
    // The store refuses this name, but no outcome is taken. So it is like one that has yet to answer.
    let write = |job, position| {
        let piece = Piece { rows: Rows::Range(0..1), values: values.clone() };
        (PartId::Job { job, position }, "workspaces/ada/..".into(), piece)
    };
    // Quick writes have made room for many more. Their times are ahead, so that the room is kept however slowly this runs.
    let later = Instant::now() + Duration::from_secs(3600);
    for _ in 0..20 {
        threads.large_writes.push(write(0, 0), later);
        let quick = threads.large_writes.admit(later, |_| true).unwrap();
        threads.large_writes.ended("ada", quick.bytes(), later, later);
    }
    for job in 1..=10 {
        let tenant_of = |id| matches!(id, PartId::Job { job: other, .. } if other == job).then_some(0);
        (0..4).for_each(|position| threads.write(write(job, position), tenant_of).unwrap());
    }
    let waiting = threads.large_writes.give_up("ada", later, later);
    assert_eq!(threads.outstanding, 4);
    assert_eq!(Vec::from_iter(waiting.iter().map(|it| it.0)), [0, 1, 2, 3].map(|at| write(10, at).0));
}

#[test]
fn a_users_small_writes_and_their_ids_take_only_so_much_memory() {
    let folder = tempfile::tempdir().unwrap();
    let mut threads = StoreThreads::new(Waker::noop().clone(), 128 << 20);
    threads.locate(folder.path().to_str().unwrap().into());
    let zeros = |dtype| Tensor::zeros(dtype, &[1 << 19]).unwrap();
    let (ids, values) = (zeros(stepwise_tensor::DType::I64), zeros(stepwise_tensor::DType::Bool));
    // The store refuses this name, so it is like one that has yet to answer until the outcome is taken.
    let write = |threads: &mut StoreThreads, job, tenant| {
        let piece = Piece { rows: Rows::Listed(ids.clone()), values: values.clone() };
        let id = PartId::Job { job, position: 0 };
        threads.write((id, "workspaces/ada/..".into(), piece), |it| (it == id).then_some(tenant)).unwrap();
        threads.outstanding
    };
    let begun = Vec::from_iter((0..6).map(|job| write(&mut threads, job, 0)));
    assert_eq!(begun, [1, 2, 3, 4, 4, 4], "three go at once, and one has its turn");
    assert_eq!(write(&mut threads, 6, 1), 5, "another user's does not wait");
    while threads.is_awaited() {
        next_outcome(&mut threads);
    }
    assert!(threads.small_writes.is_empty());
}

#[test]
fn a_read_that_fails_with_a_silent_one_names_no_file_of_another_workspace() {
    let (mut threads, began) =
        (StoreThreads::new(Waker::noop().clone(), 0), Instant::now() - Duration::from_secs(12));
    let read = |job, path: &str| {
        (PartId::Job { job, position: 0 }, Part { path: path.into(), span: 0..1, bytes: 1, checksum: 0 })
    };
    let silent = read(0, "workspaces/ada/parts/1-77/0-123456");
    [silent.clone(), read(1, "workspaces/bob/parts/1")]
        .into_iter()
        .for_each(|it| threads.intake.push(it, began));
    threads.reading.extend(threads.intake.admit(began, |_| true));
    let failure = |file| ChoreError::Store(format!("workspaces/ada/parts/{file} does not answer"));
    let outcome = Outcome::Read(silent.0, Err(failure("1-77/0-123456")));
    threads.outcomes.0.send((Some((silent.folder().into(), began)), outcome)).unwrap();
    threads.outstanding += 1;
    threads.shares.note_begun(silent.folder().into());
    for file in ["1-77/0-123456", "*"] {
        assert!(matches!(next_outcome(&mut threads), Outcome::Read(_, Err(error)) if error == failure(file)));
    }
}

#[test]
fn a_part_is_read_beside_those_of_four_workspaces_that_are_silent() {
    let folder = tempfile::tempdir().unwrap();
    let mut threads = StoreThreads::new(Waker::noop().clone(), 0);
    threads.locate(folder.path().to_str().unwrap().into());
    let id = |job| PartId::Job { job, position: 0 };
    let piece = Piece { rows: Rows::Range(0..1), values: Tensor::scalar(1i64).reshaped(&[1]).unwrap() };
    threads.write((id(0), "workspaces/ada/part".into(), piece.clone()), |_| Some(0)).unwrap();
    let Outcome::Written(_, Ok(sound)) = next_outcome(&mut threads) else { panic!() };

    // Opening a pipe that nobody writes to hangs, as a dead file server does.
    for job in 1..=4 {
        let path = format!("workspaces/{job}/part");
        std::fs::create_dir(folder.path().join(&path).parent().unwrap()).unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, folder.path().join(&path), rustix::fs::Mode::RWXU).unwrap();
        threads.read(id(job), Part { path, ..sound.clone() }).unwrap();
    }
    threads.read(id(5), sound).unwrap();
    let outcome = loop {
        threads.resume().unwrap();
        match threads.take_outcome().unwrap() {
            Some(Outcome::Read(read, outcome)) if read == id(5) => break outcome,
            _ => std::thread::sleep(Duration::from_millis(1)),
        }
    };
    assert_eq!(outcome, Ok(piece));
}

#[test]
fn a_part_that_the_store_refuses_fails_no_read_of_another_workspace() {
    let folder = tempfile::tempdir().unwrap();
    let mut threads = StoreThreads::new(Waker::noop().clone(), 1 << 30);
    threads.locate(folder.path().to_str().unwrap().into());
    let id = |job| PartId::Job { job, position: 0 };
    let piece = Piece { rows: Rows::Range(0..1), values: Tensor::scalar(1i64).reshaped(&[1]).unwrap() };
    threads.write((id(0), "workspaces/ada/part".into(), piece.clone()), |_| Some(0)).unwrap();
    let Outcome::Written(_, Ok(sound)) = next_outcome(&mut threads) else { panic!() };

    // A name that goes through a loop of links fails as an outage does, and at once.
    std::os::unix::fs::symlink("loop", folder.path().join("workspaces/mallory")).unwrap();
    std::os::unix::fs::symlink("mallory", folder.path().join("workspaces/loop")).unwrap();
    threads.read(id(1), Part { path: "workspaces/mallory/part".into(), ..sound.clone() }).unwrap();
    threads.read(id(2), sound).unwrap();
    assert!(threads.intake.has_waiting());
    assert!(matches!(next_outcome(&mut threads), Outcome::Read(_, Err(ChoreError::Store(_)))));
    assert!(matches!(next_outcome(&mut threads), Outcome::Read(_, Ok(read)) if read == piece));
}
