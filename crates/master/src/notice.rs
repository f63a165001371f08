//! Passes the lead on at SIGTERM, so that the other masters need not first find that their leader has gone.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;
use stepwise_consensus::Node;
use tokio::runtime::Handle;

use crate::Replicated;

/// How long a leader that has been sent SIGTERM waits for another master to take the lead. An election would take about as long.
const SUCCESSOR_AWAITED: Duration = Duration::from_millis(250);

/// Puts off the effect of SIGTERM until this master no longer leads. The wait has a thread of its own, so a stuck master still ends.
pub(crate) fn pass_on_the_lead_at_sigterm(node: Arc<Node<Replicated>>) -> std::io::Result<()> {
    let (mut signals, runtime) = (Signals::new([SIGTERM])?, Handle::current());
    let await_notice = move || {
        signals.forever().next();
        let (done, is_done) = mpsc::channel();
        runtime.spawn(async move {
            node.pass_on_the_lead().await;
            done.send(())
        });
        let _ = is_done.recv_timeout(SUCCESSOR_AWAITED);
        // A container's first process cannot be ended by a signal of its own.
        if std::process::id() != 1 {
            let _ = signal_hook::low_level::emulate_default_handler(SIGTERM);
        }
        signal_hook::low_level::exit(128 + SIGTERM)
    };
    std::thread::Builder::new().name("notice".into()).spawn(await_notice).map(drop)
}
