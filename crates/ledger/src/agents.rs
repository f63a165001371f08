//! Which of the agents that have come under one name is the machine.

use serde::{Deserialize, Serialize};
use stepwise_protocol::Incarnation;

/// How many agents that are kept out of one machine's name are remembered. One that is forgotten, and still runs, is noticed again.
pub const MOST_NAMESAKES: usize = 8;

/// The lives of the agents that have come under one name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Agents {
    /// The last to be let in.
    holder: Option<Incarnation>,
    /// Those that the holder replaced, or that ran beside it, oldest first.
    namesakes: Vec<Incarnation>,
    /// The host in the holder's address. It is recorded from version 12 of the log on.
    #[serde(default)]
    pub host: Option<String>,
}

impl Agents {
    /// Whether this agent has the name.
    pub fn is_holder(&self, agent: Incarnation) -> bool {
        self.holder == Some(agent)
    }

    /// Whether this agent was replaced, or has run beside the one that has the name.
    pub fn is_namesake(&self, agent: Incarnation) -> bool {
        self.namesakes.contains(&agent)
    }

    /// The same agents, once this one has the name.
    pub fn held_by(&self, agent: Incarnation) -> Self {
        let replaced = self.holder.filter(|&holder| holder != agent);
        let mut agents = replaced.map_or_else(|| self.clone(), |replaced| self.with_namesake(replaced));
        agents.namesakes.retain(|&namesake| namesake != agent);
        Self { holder: Some(agent), ..agents }
    }

    /// The same agents, and one more that is kept out.
    pub fn with_namesake(&self, agent: Incarnation) -> Self {
        let kept = &self.namesakes[self.namesakes.len().saturating_sub(MOST_NAMESAKES - 1)..];
        Self { namesakes: [kept, &[agent]].concat(), ..self.clone() }
    }
}
