//! Batches of examples from Parquet files, as a function of their position.
//!
//! `order` says which rows a batch holds. [`Lanes`] keep the windows that hold the next few batches, and have
//! each decoded on a thread of its own, so asking for a batch never waits. A window is read in `pieces`, whose bytes are fetched
//! `ahead` if they are in a bucket. [`Roots`] say what may be read.
//! A [`Watch`] tells a client what has landed in a folder, and an [`Outbox`] writes predictions.
//! A [`TensorRead`] fetches rows of a safetensors file under the same roots, for a warm start.

mod ahead;
mod codec;
mod column;
mod decoded;
mod differences;
mod durations;
mod encode;
mod error;
mod file;
mod footer;
mod lane;
mod object;
mod order;
mod outbox;
mod output;
mod page_map;
mod pages;
mod pieces;
mod roots;
mod samples;
mod schema;
mod source;
mod survey;
mod tensor_file;
mod thrift;
mod value;
mod watch;
mod watchdog;
mod window;

pub use error::{DataError, Result};
pub use lane::{Lanes, Loading, Waker};
pub use outbox::Outbox;
pub use output::Folder;
pub use roots::Roots;
pub use samples::{Sample, Samples, find_copy, witnesses};
pub use survey::{Landed, Surveyed, list, survey, survey_each};
pub use tensor_file::{HeaderCache, HeaderRoom, TensorRead, TensorRows};
pub use value::{hash_of, key_of};
pub use watch::{Change, Watch};
