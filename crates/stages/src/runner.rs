//! The calls of one process, one at a time, and the code and the tapes that it holds.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stepwise_graph::TensorType;
use stepwise_graph::ops::{Outputs, Pass, Stage};
use stepwise_tensor::{DType, Shape, Tensor, TensorError, mismatch};
use twox_hash::XxHash3_128;

use crate::mailbox::Placed;
use crate::process::Process;
use crate::{Fault, Interpreter, Usage};

/// A stage's process keeps so many pieces of code loaded, and then begins again with none.
const MOST_LOADED: usize = 256;
/// A stage's code begins with a hash of itself, of this length.
const HASH_BYTES: usize = 64;

#[derive(Serialize)]
struct Request<'a> {
    #[serde(flatten)]
    call: Call<'a>,
    /// A kept argument is left out if it is what it was at the last call of the code.
    tensors: Vec<Option<Placed<DType>>>,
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
    code: Option<(String, Kept)>,
    tape: Option<Tensor>,
}

/// What tells the contents of a code's kept arguments, by their positions.
type Kept = BTreeMap<usize, (DType, Shape, u128)>;

/// A Python process, which ends when this is dropped. Drop it after [`Fault::Broken`].
pub struct Runner {
    process: Process,
    loaded: BTreeMap<String, Kept>,
    /// A clone of each tape that it has given out. One that has no other clone left is dead, however its step ended.
    tapes: Vec<Tensor>,
    calls: i64,
    pending: Option<Pending>,
}

impl Runner {
    /// Starts one for the task at this position on its machine, without waiting for it. It ends with the calling thread at the latest.
    pub fn start(python: &Interpreter, position: usize) -> Result<Self, Fault> {
        let process = Process::start(python, position).map_err(|error| {
            Fault::Broken(format!("cannot be started from {}: {error}", python.path().display()))
        })?;
        Ok(Self { process, loaded: BTreeMap::new(), tapes: Vec::new(), calls: 0, pending: None })
    }

    /// Begins a call. The inputs must have the types that the stage's shape rule took.
    pub fn send(&mut self, stage: &Stage, mut inputs: Vec<Tensor>) -> Result<(), Fault> {
        assert!(self.pending.is_none(), "it takes one call at a time");
        let first = stage.lengths();
        let Some((lengths, [seed_or_tape, arguments @ ..])) = inputs.split_at_mut_checked(first) else {
            return Err(mismatch!("the plan gave it too few inputs").into());
        };
        let mut pending = Pending { expected: stage.expected(lengths)?, code: None, tape: None };
        let mut is_sent = vec![true; arguments.len()];
        let number = stepwise_tensor::kernels::integer_scalar(seed_or_tape)?;
        self.calls += 1;
        let call = match &stage.pass {
            Pass::Forward { code, differentiable, kept, .. } => {
                // The operation's own digest is the same for code in other files, which may behave otherwise.
                let digest = &code[..code.floor_char_boundary(HASH_BYTES)];
                // Only an answer with results brings it back, since a call that fails may have changed what is kept.
                let before = self.loaded.remove(digest);
                let is_new = before.is_none();
                let unload = is_new && self.loaded.len() >= MOST_LOADED;
                self.loaded.retain(|_, _| !unload);
                let contents = |x: &Tensor| (x.dtype(), x.shape().into(), XxHash3_128::oneshot(x.bytes()));
                let now: Kept =
                    kept.iter().filter_map(|&at| Some((at, contents(arguments.get(at)?)))).collect();
                for (at, contents) in &now {
                    is_sent[*at] = before.as_ref().and_then(|it| it.get(at)) != Some(contents);
                }
                pending.code = Some((digest.into(), now));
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
        let sent = arguments.iter().zip(is_sent).map(|(x, is_sent)| is_sent.then_some(x));
        self.process.mailbox.send(sent, |tensors| Request { call, tensors, forget })?;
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
        let Pending { expected, code, tape } = self.pending.take().expect("a call has been sent");
        let answer = self.process.mailbox.receive().map_err(|_| Fault::Broken(self.process.reap()))?;
        match answer {
            Answer::Results(_) => self.loaded.extend(code),
            Answer::Raised(_) => self.loaded.extend(code.map(|(digest, _)| (digest, Kept::new()))),
            Answer::Unloadable(_) => {}
        }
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

    /// Has the calling process sent `SIGIO` whenever this has news, or no longer.
    pub fn signal_news(&self, is_wanted: bool) -> std::io::Result<()> {
        self.process.mailbox.signal_news(is_wanted)
    }
}
