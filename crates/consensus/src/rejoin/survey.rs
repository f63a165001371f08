//! Asking every master that can be found how it stands.

use std::collections::BTreeSet;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use stepwise_transport::Security;

use crate::rpc::{Link, Reply, Request, Running, Standing};

/// The answers, which were given at different times and may be out of date already.
#[derive(Debug, Default)]
pub(crate) struct Survey {
    /// One for each master that answered, in order of address.
    pub standings: Vec<Standing>,
    /// Every other address that was tried, and why it gave no answer.
    pub silent: Vec<(String, crate::Error)>,
}

/// When a survey may stop.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Until {
    AllAnswer,
    LeaderAnswers,
}

impl Survey {
    /// Asks at `addresses`, and wherever the answers say that there are masters. `own` needs no asking.
    pub async fn take(
        own: Option<Standing>,
        addresses: &[String],
        security: &Security,
        until: Until,
    ) -> Self {
        let mut survey = Self { standings: own.into_iter().collect(), silent: Vec::new() };
        let mut asked: BTreeSet<_> = survey.standings.iter().map(|own| own.address.clone()).collect();
        let mut pending = FuturesUnordered::new();
        while until == Until::AllAnswer || survey.leader().is_none() {
            let known = addresses.iter().cloned().chain(survey.standings.iter().flat_map(Standing::seats));
            pending.extend(known.filter(|address| asked.insert(address.clone())).map(|address| async move {
                (Link::new(&address, security).call(Request::Standing).await, address)
            }));
            match pending.next().await {
                Some((Ok(Reply::Standing(standing)), _)) => survey.standings.push(standing),
                Some((other, address)) => {
                    let error = other.err().unwrap_or_else(|| crate::Error::refused("it made no sense"));
                    survey.silent.push((address, error));
                }
                None => break,
            }
        }
        // One master may answer under two names.
        survey.standings.sort_by(|a, b| a.address.cmp(&b.address));
        survey.standings.dedup_by(|a, b| a.address == b.address);
        survey
    }

    /// A master that says that it leads a quorum.
    pub fn leader(&self) -> Option<(&Standing, &Running)> {
        self.standings
            .iter()
            .find_map(|standing| Some((standing, standing.running().filter(|run| run.leads)?)))
    }

    pub fn at(&self, address: &str) -> Option<&Standing> {
        self.standings.iter().find(|standing| standing.address == address)
    }
}
