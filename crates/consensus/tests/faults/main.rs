//! No acknowledged entry is ever lost, whatever happens to a minority of the disks.

mod cluster;

use std::path::PathBuf;

use cluster::{Cluster, FIRST_VERSION, await_some, block_on, copy};
use stepwise_consensus::admin::{Role, Standstill};

fn others(member: usize) -> [usize; 2] {
    [(member + 1) % 3, (member + 2) % 3]
}

/// The files of a member's log with this prefix.
fn files(cluster: &Cluster, member: usize, prefix: &str) -> Vec<PathBuf> {
    let list = |folder| std::fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let is_wanted = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with(prefix);
    list(cluster.disk(member)).flat_map(list).filter(is_wanted).collect()
}

#[test]
fn a_lone_member_resumes_and_compacts_its_log() {
    let mut cluster = Cluster::start(1);
    for _ in 0..3 {
        cluster.kill(0);
        cluster.run(0);
        cluster.await_progress();
    }
    await_some("old segments and incarnations to go", || {
        let segments = files(&cluster, 0, "log-");
        (segments.len() <= 2 && !segments.iter().any(|path| path.ends_with("log-0"))).then_some(())
    });
    let terms: Vec<_> = cluster.book.lock().unwrap().leaderships.iter().map(|(term, ..)| *term).collect();
    assert!(terms.is_sorted_by(|a, b| a < b), "{terms:?}");
}

#[test]
fn leaders_are_killed_one_after_another() {
    let mut cluster = Cluster::start(3);
    for _ in 0..4 {
        let leader = cluster.leader();
        cluster.kill(leader);
        cluster.await_progress();
        cluster.run(leader);
        cluster.await_health(3);
    }
}

#[test]
fn five_members_outlast_two_lost_disks_at_once() {
    let mut cluster = Cluster::start(5);
    let victims = [cluster.leader(), (cluster.leader() + 1) % 5];
    for member in victims {
        cluster.kill(member);
        cluster.wipe(member);
    }
    cluster.await_progress();
    victims.into_iter().for_each(|member| cluster.run(member));
    cluster.await_health(5);
}

/// The classic way to lose commits: a member that missed them and one that forgot them make a majority.
#[test]
fn an_old_or_empty_disk_never_outvotes_the_only_good_one() {
    for spoil in [Cluster::wipe, Cluster::rewind] {
        let mut cluster = Cluster::start(3);
        cluster.kill(0);
        cluster.back_up(0);
        cluster.run(0);
        cluster.await_health(3);

        let ice = cluster.freeze(1);
        cluster.await_progress();
        cluster.await_progress();
        cluster.kill(0);
        cluster.kill(2);
        spoil(&cluster, 0);
        cluster.run(0);
        drop(ice);
        cluster.expect_standstill();

        cluster.run(2);
        cluster.await_health(3);
    }
}

#[test]
fn a_leader_without_a_quorum_steps_down_and_a_frozen_one_is_replaced() {
    let cluster = Cluster::start(3);
    let ice = others(cluster.leader()).map(|member| cluster.freeze(member));
    cluster.expect_standstill();
    drop(ice);
    cluster.await_health(3);

    let ice = cluster.freeze(cluster.leader());
    cluster.await_progress();
    drop(ice);
    cluster.await_health(3);
}

#[test]
fn a_leader_whose_thread_is_busy_for_a_while_keeps_its_term() {
    let cluster = Cluster::start(3);
    let leaderships = || cluster.book.lock().unwrap().leaderships.len();
    let before = leaderships();
    // This blocks one thread, and not the process. It is long enough for a frozen leader to be replaced.
    let ice = cluster.freeze(cluster.leader());
    std::thread::sleep(std::time::Duration::from_millis(850));
    drop(ice);
    cluster.await_progress();
    assert_eq!(leaderships(), before);
}

#[test]
fn after_a_full_stop_they_wait_for_everyone_even_at_new_addresses() {
    let mut cluster = Cluster::start(3);
    (0..3).for_each(|member| cluster.kill(member));
    (0..2).for_each(|member| cluster.run(member));
    cluster.expect_standstill();
    assert_eq!(cluster.roles(), [Role::Waiting, Role::Waiting, Role::Unreachable]);
    cluster.run(2);
    cluster.await_health(3);

    (0..3).for_each(|member| cluster.kill(member));
    (0..3).for_each(|member| copy(&cluster.disk(member), &cluster.disk(member + 3)));
    cluster.peers = (3..6).map(|member| cluster.address(member)).collect();
    (3..6).for_each(|member| cluster.run(member));
    cluster.await_health(3);
}

#[test]
fn one_empty_member_forms_no_cluster() {
    let mut cluster = Cluster::stopped(3);
    cluster.run(0);
    cluster.expect_standstill();
}

#[test]
fn with_most_disks_gone_the_last_is_not_passed_off_as_whole() {
    let mut cluster = Cluster::start(3);
    let lost = others(cluster.leader());
    for member in lost {
        cluster.kill(member);
        cluster.wipe(member);
    }
    cluster.expect_standstill();
    cluster.expect_new_history_id(|cluster| lost.into_iter().for_each(|member| cluster.run(member)));
}

#[test]
fn the_operators_word_is_taken_while_the_last_member_still_believes_that_it_leads() {
    let mut cluster = Cluster::start(3);
    let leader = cluster.leader();
    (0..3).filter(|member| *member != leader).for_each(|member| cluster.kill(member));
    assert!(!block_on(cluster.admin().resume()).unwrap());
}

#[test]
fn the_operators_word_starts_a_new_history_id_which_the_missing_then_join() {
    let mut cluster = Cluster::start(3);
    assert!(block_on(cluster.admin().resume()).unwrap_err().to_string().contains("is running"));
    (1..3).for_each(|member| cluster.kill(member));
    cluster.expect_standstill();
    cluster.expect_new_history_id(|cluster| assert!(!block_on(cluster.admin().resume()).unwrap()));

    // The two old logs are longer and a majority, and must still lose.
    cluster.kill(0);
    (0..3).for_each(|member| cluster.run(member));
    cluster.await_health(3);
}

#[test]
fn with_one_member_down_and_another_restarted_the_operators_word_keeps_the_log() {
    let mut cluster = Cluster::start(3);
    cluster.kill(2);
    cluster.await_progress();
    cluster.kill(0);
    cluster.run(0);
    cluster.expect_standstill();
    let standstill = await_some("a standstill", || block_on(cluster.admin().standstill()).unwrap());
    assert_eq!(standstill, Standstill { absent: vec![cluster.address(2)], would_keep_log: true });
    assert!(block_on(cluster.admin().resume()).unwrap());
    cluster.await_health(2);
    assert_eq!(block_on(cluster.admin().standstill()).unwrap(), None);

    (0..2).for_each(|member| cluster.kill(member));
    (0..3).for_each(|member| cluster.run(member));
    cluster.await_health(3);
}

#[test]
fn a_log_that_went_on_without_a_member_outranks_that_members_later_terms() {
    let mut cluster = Cluster::start(3);
    (0..3).for_each(|member| cluster.kill(member));
    (0..2).for_each(|member| cluster.back_up(member));
    for _ in 0..4 {
        (0..3).for_each(|member| cluster.run(member));
        cluster.await_health(3);
        (0..3).for_each(|member| cluster.kill(member));
    }
    // Two old disks lose those commits, which only the application's witnesses can notice.
    *cluster.book.lock().unwrap() = Default::default();
    for member in 0..2 {
        cluster.rewind(member);
        cluster.run(member);
    }
    await_some("a standstill", || block_on(cluster.admin().standstill()).ok().flatten());
    assert!(block_on(cluster.admin().resume()).unwrap());
    cluster.await_health(2);

    (0..2).for_each(|member| cluster.kill(member));
    [2, 0, 1].into_iter().for_each(|member| cluster.run(member));
    cluster.await_health(3);
}

#[test]
fn the_logs_version_rises_only_once_every_member_reads_it_and_then_keeps_older_members_out() {
    let mut cluster = Cluster::start(3);
    cluster.newest_version += 1;
    for member in [0, 1] {
        cluster.kill(member);
        cluster.run(member);
        cluster.await_health(3);
    }
    // The third still reads only the old version, first in silence and then running, while an upgraded member leads.
    cluster.kill(2);
    for is_running in [false, true] {
        if is_running {
            cluster.newest_version = FIRST_VERSION;
            cluster.run(2);
            cluster.await_health(3);
        }
        cluster.await_progress();
        std::thread::sleep(std::time::Duration::from_secs(3));
        assert_eq!(cluster.version(), FIRST_VERSION);
    }

    cluster.newest_version = FIRST_VERSION + 1;
    cluster.kill(2);
    cluster.run(2);
    await_some("the version to rise", || (cluster.version() > FIRST_VERSION).then_some(()));
    cluster.await_health(3);
    cluster.await_progress();

    cluster.kill(2);
    assert!(cluster.refusal_of_disk(2, FIRST_VERSION).contains("Run the later release"));
    cluster.wipe(2);
    cluster.newest_version = FIRST_VERSION;
    cluster.run(2);
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(cluster.roles()[2], Role::Waiting);
    cluster.await_progress();
}

#[test]
fn a_member_slot_that_nobody_has_taken_does_not_keep_the_logs_version_down() {
    let mut cluster = Cluster::start(1);
    block_on(cluster.admin().add(&cluster.address(1))).unwrap();
    cluster.newest_version += 1;
    cluster.kill(0);
    cluster.run(0);
    await_some("the version to rise", || (cluster.version() > FIRST_VERSION).then_some(()));
    assert_eq!(cluster.roles(), [Role::Leader, Role::Unreachable]);
}

#[test]
fn every_member_is_replaced_and_none_comes_back_unasked() {
    let mut cluster = Cluster::start(3);
    cluster.kill(0);
    let refusal = block_on(cluster.admin().remove(&cluster.address(1))).unwrap_err();
    assert!(refusal.to_string().contains("too few"), "{refusal}");
    for old in 0..3 {
        cluster.run(old + 3);
        block_on(cluster.admin().replace(&cluster.address(old), &cluster.address(old + 3))).unwrap();
        cluster.await_health(3);
    }
    cluster.run(0);
    cluster.kill(cluster.leader());
    cluster.await_progress();
    let members = block_on(cluster.admin().members()).unwrap().into_iter().map(|member| member.address);
    assert!(members.eq((3..6).map(|member| cluster.address(member))));
    assert!(cluster.book.lock().unwrap().leaderships.last().unwrap().1 >= 3);
}

#[test]
fn members_that_have_seen_two_replacements_do_not_wait_for_those_who_were_replaced() {
    let mut cluster = Cluster::start(3);
    for old in 1..3 {
        cluster.run(old + 3);
        block_on(cluster.admin().replace(&cluster.address(old), &cluster.address(old + 3))).unwrap();
        cluster.kill(old);
        cluster.await_health(3);
    }
    // With their disks put back, the member that was never restarted has the best log.
    for member in [4, 5] {
        cluster.kill(member);
        cluster.back_up(member);
        cluster.peers = [0, 4, 5].map(|member| cluster.address(member)).into();
        cluster.run(member);
        cluster.await_health(3);
    }
    [4, 5].into_iter().for_each(|member| cluster.kill(member));
    for member in [4, 5] {
        cluster.rewind(member);
        cluster.run(member);
    }
    cluster.await_health(3);
}

#[test]
fn a_member_of_another_cluster_is_not_added() {
    let (cluster, other) = (Cluster::start(1), Cluster::start(1));
    let admin = cluster.admin();
    let (old, new) = (cluster.address(0), other.address(0));
    for refusal in [block_on(admin.add(&new)), block_on(admin.replace(&old, &new))] {
        assert!(refusal.unwrap_err().to_string().contains("another cluster"));
    }
    assert_eq!(cluster.roles(), [Role::Leader]);
}

#[test]
fn nor_is_it_added_if_the_command_is_given_its_address_too() {
    let (cluster, other) = (Cluster::start(1), Cluster::start(1));
    let (mut admin, new) = (cluster.admin(), other.address(0));
    admin.addresses.push(new.clone());
    assert!(block_on(admin.add(&new)).unwrap_err().to_string().contains("another cluster"));
    assert_eq!(cluster.roles(), [Role::Leader]);
}

#[test]
fn a_member_that_has_only_just_died_is_not_counted_on() {
    let mut cluster = Cluster::start(3);
    let [dead, live] = others(cluster.leader());
    cluster.kill(dead);
    assert!(block_on(cluster.admin().remove(&cluster.address(live))).is_err());
    cluster.await_progress();
}

#[test]
fn a_member_whose_disk_hangs_does_not_call_itself_a_voter() {
    let cluster = Cluster::start(3);
    let [member, _] = others(cluster.leader());
    await_some("the member to vote", || cluster.is_voter(member).then_some(()));
    // To create a segment hangs if a pipe has its name.
    let segment = await_some("a segment", || files(&cluster, member, "log-").pop());
    let number: u64 = segment.file_name().unwrap().to_str().unwrap()["log-".len()..].parse().unwrap();
    let pipes = (number + 1..number + 500).map(|later| segment.with_file_name(format!("log-{later}")));
    // A child process would hold every test's ports for a moment. The member may have made the first few segments already.
    pipes.for_each(|pipe| _ = rustix::fs::mkfifoat(rustix::fs::CWD, pipe, rustix::fs::Mode::RWXU));
    await_some("the member to notice", || (!cluster.is_voter(member)).then_some(()));
    cluster.await_progress();
}

#[test]
fn a_member_that_no_leader_reaches_does_not_call_itself_a_voter() {
    let mut cluster = Cluster::start(3);
    let [member, _] = others(cluster.leader());
    await_some("the member to vote", || cluster.is_voter(member).then_some(()));
    others(member).into_iter().for_each(|other| cluster.kill(other));
    await_some("the member to notice", || (!cluster.is_voter(member)).then_some(()));
}

#[test]
fn a_torn_tail_is_harmless_and_a_damaged_snapshot_is_never_used() {
    let mut cluster = Cluster::start(1);
    cluster.kill(0);
    let segment =
        files(&cluster, 0, "log-").into_iter().max_by_key(|p| (p.as_os_str().len(), p.clone())).unwrap();
    let mut bytes = std::fs::read(&segment).unwrap();
    bytes.extend_from_slice(b"half of a frame");
    std::fs::write(segment, bytes).unwrap();
    cluster.run(0);
    cluster.await_progress();

    await_some("the last incarnation's log to go", || {
        (files(&cluster, 0, "snapshot").len() == 1).then_some(())
    });
    cluster.kill(0);
    let snapshot = files(&cluster, 0, "snapshot").into_iter().min().unwrap();
    let mut bytes = std::fs::read(&snapshot).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(snapshot, bytes).unwrap();
    cluster.expect_new_history_id(|cluster| cluster.run(0));
}

/// Restarts strike at any point of a rejoin or a bootstrap. Only member 0's disk ever goes bad.
#[test]
fn restarts_in_the_middle_of_recovery() {
    let setting = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let mut state: u64 = setting("STEPWISE_SEED", 1);
    let mut draw = |below: u64| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (state >> 33) % below
    };
    let mut cluster = Cluster::start(3);
    cluster.kill(0);
    cluster.back_up(0);
    cluster.run(0);
    for _ in 0..setting("STEPWISE_ROUNDS", 8) {
        for _ in 0..=draw(5) {
            let member = draw(3) as usize;
            cluster.kill(member);
            match (member, draw(4)) {
                (0, 0) => cluster.wipe(0),
                (0, 1) => cluster.rewind(0),
                (0, 2) => cluster.back_up(0),
                _ => {}
            }
            cluster.run(member);
            let longest = [10, 100, 2500][draw(3) as usize];
            std::thread::sleep(std::time::Duration::from_millis(draw(longest)));
        }
        cluster.await_health(3);
    }
}
