//! Each command's flags, and what it does.

pub mod allow;
pub mod completion;
pub mod credentials;
pub mod export;
pub mod inspect;
pub mod launch;
pub mod maintain;
pub mod masters;
pub mod nodes;
pub mod python;
pub mod store;
mod target;
pub mod up;
pub mod watch;
pub mod workspaces;
