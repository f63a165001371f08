use stepwise_protocol::Rows;
use stepwise_tensor::Tensor;

use super::*;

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
        let (_, quick) = threads.large_writes.admit(later, |_| true).unwrap();
        threads.large_writes.ended(&quick, later);
    }
    for job in 1..=10 {
        let tenant_of = |id| matches!(id, PartId::Job { job: other, .. } if other == job).then_some(0);
        (0..4).for_each(|position| threads.write(write(job, position), tenant_of).unwrap());
    }
    let (turn, _) = threads.outcomes.1.recv().unwrap();
    let waiting = threads.large_writes.give_up(&turn.unwrap(), later);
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
fn silent_writes_hold_up_no_other_workspaces_until_they_take_all_the_memory() {
    let (mut writes, start) = (Intake::<Write>::new(5 * 8), Instant::now());
    let piece = Piece { rows: Rows::Range(0..1), values: Tensor::scalar(1i64) };
    for job in 0..8 {
        writes.push((PartId::Job { job, position: 0 }, format!("w/{job}/1"), piece.clone()), start);
    }
    let now = start + Duration::from_secs(2);
    let begun = Vec::from_iter(std::iter::from_fn(|| writes.admit(now, |_| true)));
    assert_eq!(begun.len(), 6);
    writes.ended(&begun[0].1, now);
    assert!(writes.give_up(&begun[0].1, now).is_empty() && writes.admit(now, |_| true).is_some());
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
        threads.read(id(job), Part { path, bytes: LEAST_READING_BYTES, ..sound.clone() }).unwrap();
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
