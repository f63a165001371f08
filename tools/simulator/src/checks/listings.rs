//! Every list of the history agrees with the last. A step leaves it only when a loss undoes it, and then so do all
//! the steps that were listed after it.

use std::collections::BTreeMap;

use stepwise_protocol::client::Reply;

use super::{Evidence, Verdict, require};

pub fn check(evidence: &Evidence) -> Verdict {
    let standing: BTreeMap<_, _> = evidence.standing.iter().map(|(step, key)| (step, key)).collect();
    for call in &evidence.calls {
        let Some(Reply::History(listed)) = call.reply() else { continue };
        let kept = listed.iter().take_while(|(step, key)| standing.get(step) == Some(&key)).count();
        let Some((gone, key)) = listed.get(kept) else { continue };
        let survivor = listed[kept..].iter().find(|(step, _)| standing.contains_key(step));
        require!(
            survivor.is_none(),
            "history",
            "{call} listed '{key}' as step {gone}, which has gone although {survivor:?} stands"
        );
        let is_reported = evidence.losses.iter().any(|loss| match loss.exact {
            true => loss.steps.iter().any(|(step, _)| step == gone),
            false => evidence.tree.path_to(loss.restored_step).binary_search(gone).is_err(),
        });
        require!(is_reported, "history", "{call} listed '{key}' as step {gone}, and no loss undid that");
    }
    Ok(())
}
