//! The durations behind the promise that a call ends, shortest first. A build fails if one is changed out of its order.

use std::time::Duration;

/// A client asks its leader about its calls after this much silence. The leader answers unasked as often, while the link is full.
pub const PING_AFTER: Duration = Duration::from_millis(400);
/// A leader that has been silent for this long does not count as answering.
pub const PROMPT: Duration = Duration::from_millis(1500);
/// A step may have gone this long without a stall and still be stuck, since a fault takes a moment to notice and to report.
pub const STUCK_BUT_FOR: Duration = Duration::from_millis(1500);
/// This much of each link after the first goes on taking up the calls again, whatever its leader says.
pub const RESUMING: Duration = Duration::from_millis(2500);
/// A step is stuck once it has been stalled for this long since the last commit ahead of it, and for nearly all of that time.
pub const STUCK_AFTER: Duration = Duration::from_secs(3);
/// A fault may have been holding a step up for this long when it is noticed. A step's first restart is charged with no more.
pub const UNNOTICED: Duration = Duration::from_secs(5);
/// For this long after a fault or a wait for the store, a call's wait is not yet taken for honest work.
pub const STEADY: Duration = Duration::from_secs(10);
/// Work that is undone after this long is a setback for its call. Work that is undone sooner counts as a stall.
pub const LONG_ATTEMPT: Duration = Duration::from_secs(12);
/// How long a request waits for a shard or a machine that the leader knows to be out of reach.
pub const LEADER_PATIENCE: Duration = Duration::from_secs(12);
/// A wait that goes on for this long after the last fault is for work, and not for the recovery from that fault.
pub const LONGEST_RECOVERY: Duration = Duration::from_secs(15);
/// A step fails once faults have undone more than this of its work, not counting the first attempt that one undid.
pub const MOST_REPEATED: Duration = Duration::from_secs(15);
/// The leader gives a call up once it has been stalled for this long. That is a little less than its client allows, since only the
/// leader can say that the call changed nothing.
pub const MOST_STALLED: Duration = Duration::from_secs(19);
/// The same for its client. A leader vouches for a call until it notices a fault, which takes up to 9 s in the largest clusters.
pub const CLIENT_MOST_STALLED: Duration = Duration::from_secs(20);
/// No call is given up until it is this old. The leader goes by this, and the client allows a little more.
pub const LEAST_WAIT: Duration = Duration::from_secs(24);
/// How long a client waits for a call, unless most of that is honest work.
pub const CLIENT_PATIENCE: Duration = Duration::from_secs(25);
/// A call that needs something out of reach has its error within this long.
pub const PROMISED_BOUND: Duration = Duration::from_secs(30);
/// Silences, which only pause the work, add up over no more than this. So a call outlasts any number of them while all that it needs is
/// within reach for most of the time.
pub const SILENCES_ADD_UP_FOR: Duration = Duration::from_secs(40);
/// Stalls add up over this long, however calm the time between them. Older ones are forgotten, so that work of hours outlasts them.
pub const STALLS_ADD_UP_FOR: Duration = Duration::from_secs(300);

const fn is_shorter(one: Duration, other: Duration) -> bool {
    one.as_nanos() < other.as_nanos()
}

const _: () = {
    assert!(
        is_shorter(PING_AFTER.saturating_mul(2), PROMPT),
        "a leader that answers every ping is never silent"
    );
    assert!(is_shorter(STUCK_BUT_FOR, STUCK_AFTER), "a stuck step has mostly been stalled");
    assert!(is_shorter(RESUMING, STUCK_AFTER), "a new link alone does not leave a step stuck");
    assert!(
        is_shorter(LEADER_PATIENCE, MOST_STALLED),
        "an outage that is known gives the error that names it"
    );
    assert!(is_shorter(MOST_STALLED, CLIENT_MOST_STALLED), "the leader gives up first");
    assert!(
        !is_shorter(PROMISED_BOUND, CLIENT_MOST_STALLED.saturating_add(STEADY)),
        "a fault may be noticed that late"
    );
    assert!(
        !is_shorter(PROMISED_BOUND, MOST_REPEATED.saturating_mul(2)),
        "one more attempt like the last must end within the bound"
    );
    assert!(is_shorter(UNNOTICED, LONG_ATTEMPT), "a restart is charged with part of a short attempt");
    assert!(
        is_shorter(STEADY, LONGEST_RECOVERY),
        "a recovery may outlast the time in which any wait is a stall"
    );
    assert!(
        is_shorter(LONG_ATTEMPT, MOST_STALLED),
        "one short attempt that is undone must not fail its call"
    );
    assert!(is_shorter(LONGEST_RECOVERY, MOST_STALLED), "nor must one recovery");
    assert!(
        is_shorter(MOST_STALLED, LEAST_WAIT),
        "a call that is stalled throughout fails as soon as it may"
    );
    assert!(is_shorter(LEAST_WAIT, CLIENT_PATIENCE), "only the leader can say that a call was not applied");
    assert!(
        !is_shorter(PROMISED_BOUND, CLIENT_PATIENCE.saturating_add(UNNOTICED)),
        "the bound counts from the fault"
    );
    assert!(is_shorter(PROMISED_BOUND, SILENCES_ADD_UP_FOR), "nothing is forgotten within the bound");
    assert!(
        is_shorter(SILENCES_ADD_UP_FOR, STALLS_ADD_UP_FOR),
        "a silence counts for less long than a stall"
    );
};
