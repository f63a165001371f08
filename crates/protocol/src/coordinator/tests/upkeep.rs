//! What a long-lived cluster must not pile up.

use super::world::{World, number, step};
use crate::client::{Error, Reply, Request};

#[test]
fn a_step_leaves_a_few_bytes_in_the_ledger_and_its_key_is_still_good() {
    const STEPS: u64 = 3 * 4096;
    let mut world = World::new();
    let mut clients = [world.client("one"), world.client("other")];
    let key = |step: u64| format!("nightly/{}/batch-{}", step % 2, step / 2);
    let mut sizes = Vec::new();
    for step in 1..=2 * STEPS {
        assert_eq!(world.run(&mut clients[step as usize % 2], &key(step)), Ok(step));
        let history = &world.ledger.workspaces.values().next().unwrap().history;
        sizes.extend((step % STEPS == 0).then(|| postcard::to_stdvec(history).unwrap().len() as u64));
    }
    assert!(sizes[1] - sizes[0] < 3 * STEPS, "{sizes:?}");

    let client = &mut clients[0];
    assert!(matches!(world.call(client, Request::Save), Ok(Reply::Saved(_))));
    world.elect();
    world.reconnect(client);
    for old in [2, 18, 20, 4096, 4098, 2 * STEPS] {
        assert_eq!(world.run(client, &key(old)), Ok(old));
        assert_eq!(number(world.call(client, step(&key(old), 2, 0))), Err(Error::KeyConflict(key(old))));
    }
    assert!(world.history(client).into_iter().eq((1..=16_384).map(key)));
    assert_eq!(world.run(client, &key(1)), Ok(2 * STEPS + 1), "that was another run's key");
}
