//! What the log knows of its store's [lives](stepwise_protocol::store_identity).
//!
//! A backup that is put back begins a new life, which may lack anything that was written before. Within one life the store never goes
//! back. If it does, it has been copied over by hand, and is left as it is.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use stepwise_protocol::LifeId;

use crate::manifest::{Serial, Token};

/// The present life of the store, and those before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lives {
    present: Option<LifeId>,
    past: BTreeSet<LifeId>,
    /// The first token that this log has held in the present life, since it last recovered from the store.
    first_token: Option<Token>,
    /// A damaged file of allowances that an operator has deleted.
    deleted_allowances: Option<Serial>,
    regression: Option<Regression>,
}

/// How a store was found to have gone back within one life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Regression {
    /// The path of a file that it had.
    pub lacks: String,
    /// Whether a later manifest has landed there, so that only the want of this very file still shows it.
    pub is_hidden: bool,
}

/// One change to the [`Lives`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LifeEdit {
    /// The store is in this life from now on.
    Begun(LifeId),
    /// The store has gone back within its life.
    WentBack(Regression),
    /// It has all that it had after all, as when the real store is mounted again.
    Returned,
    /// An operator has deleted this file of allowances, which was damaged.
    AllowancesDeleted(Serial),
}

impl Lives {
    /// The life that the cluster's files belong to.
    pub fn present(&self) -> Option<LifeId> {
        self.present
    }

    /// Whether the cluster has never used this life, so that none of its requests can be on their way to it.
    pub fn is_new(&self, life: LifeId) -> bool {
        self.present != Some(life) && !self.past.contains(&life)
    }

    /// Whether the cluster has followed its store into the present life, and has held no token there.
    pub fn has_only_followed(&self) -> bool {
        self.present.is_some() && self.first_token.is_none()
    }

    /// Whether what the holder of this token wrote is of the present life.
    pub fn has_had(&self, token: Token) -> bool {
        self.first_token.is_some_and(|first| token >= first)
    }

    /// Whether the store must still have this manifest, which has counted, or a later one.
    pub fn must_have(&self, serial: Serial) -> bool {
        self.has_had(serial.token) && self.deleted_allowances != Some(serial)
    }

    /// Why the store must be left as it is, if it must.
    pub fn regression(&self) -> Option<&Regression> {
        self.regression.as_ref()
    }

    pub(super) fn note_token(&mut self, token: Token) {
        assert!(self.regression.is_none(), "no token is claimed in a store that has gone back");
        self.first_token.get_or_insert(token);
    }

    /// A log that is given up no longer knows what the store has had.
    pub(super) fn without_log(self) -> Self {
        Self { present: self.present, past: self.past, ..Self::default() }
    }

    pub(super) fn edit(&mut self, edit: &LifeEdit) {
        match edit {
            LifeEdit::Begun(life) => {
                assert!(self.is_new(*life), "no life is lived twice");
                self.past.extend(self.present.replace(*life));
                *self = std::mem::take(self).without_log();
            }
            LifeEdit::WentBack(regression) => self.regression = Some(regression.clone()),
            LifeEdit::Returned => self.regression = None,
            LifeEdit::AllowancesDeleted(serial) => self.deleted_allowances = Some(*serial),
        }
    }
}
