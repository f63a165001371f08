//! Where this leader stands with the fence.

use stepwise_ledger::manifest::Token;

/// Whether this leader may write manifests.
#[derive(Debug, Default)]
pub struct Fence {
    pub(super) state: State,
    /// The masters that its fence names, itself first.
    pub(super) masters: Vec<String>,
    /// Whether they had all been upgraded when it was created.
    pub(super) is_upgraded: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum State {
    /// The store may have manifests that the ledger lacks.
    #[default]
    Unchecked,
    Held(Token),
    /// This leader still has its quorum, and yet the store has given out a later token.
    Lost {
        was_checked: bool,
    },
}

impl Fence {
    /// Whether the ledger has been compared with the store in this term, and has found every workspace that it lacked.
    pub fn is_checked(&self) -> bool {
        matches!(self.state, State::Held(_) | State::Lost { was_checked: true })
    }

    /// Why nothing more can be written in this term, if that is so.
    pub fn error(&self) -> Option<String> {
        matches!(self.state, State::Lost { .. }).then(|| "another cluster has taken it over".into())
    }

    pub(in crate::durability) fn token(&self) -> Option<Token> {
        if let State::Held(token) = self.state { Some(token) } else { None }
    }

    pub(in crate::durability) fn hold(&mut self, token: Token) {
        assert_eq!(self.state, State::Unchecked, "a leader holds one token");
        self.state = State::Held(token);
    }
}
