//! The calls of one process, one at a time, and the code and the tapes that it holds.

use std::collections::BTreeSet;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::time::Duration;

use rustix::process::Pid;
use serde::{Deserialize, Serialize};
use stepwise_graph::TensorType;
use stepwise_graph::ops::{Outputs, Pass, Stage};
use stepwise_tensor::{DType, Tensor, TensorError, mismatch};

use crate::mailbox::Placed;
use crate::process::Process;
use crate::{Fault, Usage};

/// A stage's process keeps so many pieces of code loaded, and then begins again with none.
const MOST_LOADED: usize = 256;
/// A stage's code begins with a hash of itself, of this length.
const HASH_BYTES: usize = 64;

#[derive(Serialize)]
struct Request<'a> {
    #[serde(flatten)]
    call: Call<'a>,
    tensors: Vec<Placed<DType>>,
    /// The tapes that nothing will use again.
    forget: Vec<i64>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Call<'a> {
    /// The code goes only with its first call. With it, `unload` says to forget all other code.
    Forward {
        digest: &'a str,
        code: Option<&'a str>,
        unload: bool,
        seed: i64,
        differentiable: &'a [usize],
        tape: i64,
    },
    Backward {
        tape: i64,
        given: &'a [usize],
        is_last: bool,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Answer {
    Results(Vec<Placed<String>>),
    /// The code could not be loaded.
    Unloadable(String),
    Raised(String),
}

/// A call that has been sent.
struct Pending {
    expected: Vec<TensorType>,
    digest: Option<String>,
    tape: Option<Tensor>,
}

/// A Python process, which ends when this is dropped. Drop it after [`Fault::Broken`].
pub struct Runner {
    process: Process,
    loaded: BTreeSet<String>,
    /// A clone of each tape that it has given out. One that has no other clone left is dead, however its step ended.
    tapes: Vec<Tensor>,
    calls: i64,
    pending: Option<Pending>,
}

impl Runner {
    /// Starts one with this interpreter, without waiting for it. It ends with the calling thread at the latest.
    pub fn start(python: &Path) -> Result<Self, Fault> {
        let process = Process::start(python).map_err(|error| {
            Fault::Broken(format!("cannot be started from {}: {error}", python.display()))
        })?;
        Ok(Self { process, loaded: BTreeSet::new(), tapes: Vec::new(), calls: 0, pending: None })
    }

    /// Begins a call. The inputs must have the types that the stage's shape rule took.
    pub fn send(&mut self, stage: &Stage, mut inputs: Vec<Tensor>) -> Result<(), Fault> {
        assert!(self.pending.is_none(), "it takes one call at a time");
        let first = stage.lengths();
        let Some((lengths, [seed_or_tape, arguments @ ..])) = inputs.split_at_mut_checked(first) else {
            return Err(mismatch!("the plan gave it too few inputs").into());
        };
        let mut pending = Pending { expected: stage.expected(lengths)?, digest: None, tape: None };
        let number = stepwise_tensor::kernels::integer_scalar(seed_or_tape)?;
        self.calls += 1;
        let call = match &stage.pass {
            Pass::Forward { code, differentiable, .. } => {
                // The operation's own digest is the same for code in other files, which may behave otherwise.
                let digest = &code[..code.floor_char_boundary(HASH_BYTES)];
                let is_new = !self.loaded.contains(digest);
                let unload = is_new && self.loaded.len() >= MOST_LOADED;
                self.loaded.retain(|_| !unload);
                pending.digest = is_new.then(|| digest.into());
                pending.tape = stage.gives_tape().then(|| Tensor::scalar(self.calls));
                let (code, tape) = (is_new.then_some(&**code), self.calls);
                Call::Forward { digest, code, unload, seed: number, differentiable, tape }
            }
            Pass::Backward { given } => {
                Call::Backward { tape: number, given, is_last: self.use_tape(seed_or_tape)? }
            }
        };
        let dead = self.tapes.extract_if(.., |tape| tape.is_exclusive());
        let forget = dead.map(|tape| tape.values::<i64>()[0]).collect();
        self.process.mailbox.send(arguments, |tensors| Request { call, tensors, forget })?;
        self.pending = Some(pending);
        Ok(())
    }

    /// Whether this is the tape's last use. It is known by its memory, so that one from any other process cannot pass for it.
    fn use_tape(&mut self, tape: &mut Tensor) -> Result<bool, Fault> {
        let at = self.tapes.iter().position(|own| own.bytes().as_ptr() == tape.bytes().as_ptr());
        self.tapes.swap_remove(at.ok_or(Fault::LostTape)?);
        let is_last = tape.is_exclusive();
        self.tapes.extend((!is_last).then(|| tape.clone()));
        Ok(is_last)
    }

    /// Whether [`Self::receive`] would not wait, within this time. With no call under way, whether the process has gone.
    pub fn has_news(&self, patience: Duration) -> bool {
        self.process.mailbox.has_news(patience)
    }

    /// Ends the call, once it [has news](Self::has_news) or the process has ended.
    pub fn receive(&mut self) -> Result<Outputs, Fault> {
        let Pending { expected, digest, tape } = self.pending.take().expect("a call has been sent");
        let answer = self.process.mailbox.receive().map_err(|_| Fault::Broken(self.process.reap()))?;
        self.loaded.extend(digest.filter(|_| !matches!(answer, Answer::Unloadable(_))));
        self.tapes.extend(tape.clone());
        let results = match answer {
            Answer::Results(results) if results.len() == expected.len() => results,
            Answer::Results(results) => {
                return Err(mismatch!("it gave {} results, and not {}", results.len(), expected.len()).into());
            }
            Answer::Unloadable(text) | Answer::Raised(text) => return Err(TensorError::Invalid(text).into()),
        };
        let take = |(at, (Placed(dtype, shape, start), ty)): (usize, (Placed<String>, TensorType))| {
            if dtype != ty.dtype.name() || !ty.may_equal(&TensorType::fixed(ty.dtype, &shape)) {
                return Err(mismatch!("its result {at} is {dtype:.40}{shape:?}, and must be {ty}").into());
            }
            self.process.mailbox.take(ty.dtype, &shape, start)
        };
        results.into_iter().zip(expected).enumerate().map(take).chain(tape.map(Ok)).collect()
    }

    /// Whether any step may yet need what a forward pass has left in the process.
    pub fn has_tapes(&mut self) -> bool {
        self.tapes.iter_mut().any(|tape| !tape.is_exclusive())
    }

    /// How the process is doing.
    pub fn usage(&self) -> Usage {
        self.process.usage()
    }

    /// The process's id.
    pub fn id(&self) -> Pid {
        self.process.id
    }
}

/// It is readable whenever the runner has news.
impl AsFd for Runner {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.process.mailbox.socket.as_fd()
    }
}
