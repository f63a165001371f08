//! A user's own code runs in another process, so it is asked of whoever runs the executor, as a batch is.

use stepwise_graph::ops::Stage;
use stepwise_protocol::WorkspaceId;
use stepwise_tensor::Tensor;

use super::BatchId;

/// A call that a step needs. It is answered by [`super::Executor::batch_read`].
#[derive(Debug, PartialEq)]
pub struct StageRequest {
    /// What to name in the answer.
    pub id: BatchId,
    /// Whose step it is.
    pub workspace: WorkspaceId,
    /// The operation.
    pub stage: Stage,
    /// Its inputs.
    pub inputs: Vec<Tensor>,
}
