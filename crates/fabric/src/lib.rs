//! How tensors move between workers. Inside a machine they are lent through shared memory and never copied
//! ([`local`]). Between machines they are pushed over TCP as raw bytes ([`remote`]).

pub mod local;
pub mod remote;

use serde::Serialize;
use serde::de::DeserializeOwned;
use stepwise_tensor::Tensor;

/// A message whose tensors travel apart from the rest of it, so that they need no encoding.
pub trait Payload: Serialize + DeserializeOwned + Send {
    /// Those tensors, if this kind of message has any.
    fn tensors(&mut self) -> Option<&mut Vec<Tensor>>;
}

fn unload(message: &mut impl Payload) -> Vec<Tensor> {
    message.tensors().map(std::mem::take).unwrap_or_default()
}

fn load<M: Payload>(mut message: M, tensors: Vec<Tensor>) -> M {
    if let Some(hold) = message.tensors() {
        *hold = tensors;
    }
    message
}

fn malformed(reason: impl ToString) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, reason.to_string())
}

#[cfg(test)]
#[derive(Clone, Debug, PartialEq, Serialize, serde::Deserialize)]
struct Parcel(u32, Vec<Tensor>);

#[cfg(test)]
impl Payload for Parcel {
    fn tensors(&mut self) -> Option<&mut Vec<Tensor>> {
        Some(&mut self.1)
    }
}

#[cfg(test)]
impl Parcel {
    fn of_lengths(label: u32, lengths: &[usize]) -> Self {
        let tensor =
            |&length: &usize| Tensor::from_slice(&[length], &Vec::from_iter(0..length as i32)).unwrap();
        Self(label, lengths.iter().map(tensor).collect())
    }
}
