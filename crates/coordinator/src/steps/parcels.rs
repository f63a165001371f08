//! Steps whose feeds or fetches go between their clients and the agents at their plans' roots.

use std::sync::Arc;
use std::time::Duration;

use stepwise_program::MachineId;
use stepwise_protocol::StepKey;
use stepwise_protocol::client::SessionId;
use stepwise_protocol::coverage::Probe;
use stepwise_protocol::parcel::{Fed, Item, ParcelId, Purpose, absent_layouts};

use super::Steps;
use super::order::FetchParcel;
use super::requests::{PendingRequest, RequestKind, SubmittedStep};
use crate::context::Context;
use crate::outbox::Caller;
use crate::plans::Feeds;

/// How far down its queue a session is asked for its steps' large feeds.
const INVITED_STEPS: usize = 32;
/// A step's commit waits this long for its client to collect its large fetches, so that the loss of their agent only has the step
/// run again. It waits no longer, since other sessions' steps may have to follow it.
const COLLECTION_WAIT: Duration = Duration::from_secs(1);
/// A session launches no more steps while agents keep this much of its fetches.
const MOST_UNCOLLECTED_BYTES: usize = 64 << 20;

impl SubmittedStep {
    pub(super) fn fed(&self, cx: &Context) -> Fed {
        match &self.feeds {
            Feeds::Values(values) => Fed::Values(values.clone()),
            Feeds::Outline(items) => {
                let id = self.parcel.and_then(|parcel| cx.parcels.filled(parcel));
                Fed::Parcel(items.clone(), id.expect("a step is launched only once its feeds have come"))
            }
        }
    }
}

impl Steps {
    /// Whether a session's next step has its feeds, if it runs from this root. It asks for any that are missing, and for those
    /// of the like steps behind it.
    ///
    /// Rule: a step is launched only once its root has its feeds, so a slow client holds up no other.
    pub fn gather_feeds(&mut self, cx: &mut Context, id: SessionId, root: MachineId) -> bool {
        let queue = &mut self.sessions.get_mut(&id).expect("it has its turn").queue;
        let next = queue.front().and_then(PendingRequest::step).expect("a step has its turn");
        if matches!(next.feeds, Feeds::Values(_)) {
            return true;
        }
        // The next variant may well have another root.
        let (compiled, is_variant) = (next.compiled.fingerprint, !Arc::ptr_eq(&next.compiled, &next.planned));
        for (place, pending) in queue.iter_mut().take(INVITED_STEPS).enumerate() {
            let RequestKind::Step(step) = &mut pending.kind else { continue };
            let Feeds::Outline(items) = &step.feeds else { continue };
            let depot = step.parcel.and_then(|parcel| cx.depot_of(parcel));
            let may_stay = depot.is_some_and(|depot| depot == root || is_variant && place > 0);
            if !may_stay && step.compiled.fingerprint == compiled {
                if let Some(elsewhere) = step.parcel {
                    Probe::FeedsSentAgain.hit();
                    cx.discard_parcel(elsewhere);
                }
                step.parcel = cx.invite_feeds((self.id, pending.caller), root, absent_layouts(items));
            }
        }
        queue[0].step().and_then(|step| cx.parcels.filled(step.parcel?)).is_some()
    }

    /// Notes that an attempt is staged everywhere, and gives whoever is to collect its fetches.
    pub fn note_fetches(
        &mut self,
        cx: &Context,
        key: StepKey,
        items: Vec<Item>,
        id: ParcelId,
    ) -> Option<Caller> {
        self.order.slots.iter_mut().find_map(|slot| {
            let attempt = slot.attempt.as_mut().filter(|attempt| attempt.key == key)?;
            attempt.parcel = Some(FetchParcel { items: items.clone(), id, staged_at: cx.now });
            slot.pending.step().map(|_| slot.pending.caller)
        })
    }

    /// Lets the attempts commit whose fetches have been collected, or have been waited for long enough.
    pub fn note_collections(&mut self, cx: &Context) {
        let attempts = self.order.slots.iter_mut().filter_map(|slot| slot.attempt.as_mut());
        for attempt in attempts.filter(|attempt| attempt.outcome.is_none()) {
            let Some(parcel) = &attempt.parcel else { continue };
            let is_overdue = cx.now - parcel.staged_at >= COLLECTION_WAIT
                && attempt.route.silence(cx, &attempt.gaps).is_none();
            if !cx.parcels.has(Purpose::Fetches(attempt.key))
                || Probe::CommittedUncollected.hit_if(is_overdue)
            {
                attempt.outcome = Some(Ok(Vec::new()));
            }
        }
    }

    /// Frees the feeds of the steps that have ended.
    pub fn discard_spent_feeds(&mut self, cx: &mut Context) {
        self.spent_feeds.drain(..).for_each(|parcel| cx.discard_parcel(parcel));
    }

    /// Whether a session's answers are piling up, in the leader or in agents. More steps would only add to the pile.
    pub(super) fn is_behind(&self, cx: &Context, id: SessionId) -> bool {
        let session = &self.sessions[&id];
        session.is_behind || cx.parcels.uncollected_fetches_of(session.connection) >= MOST_UNCOLLECTED_BYTES
    }
}
