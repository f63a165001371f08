//! Reads single variables while others train, with a snapshot of just that one or with none.

use stepwise_protocol::client::Reply;
use stepwise_protocol::parcel::Layout;

use super::{Caller, Workload};
use crate::history::Ask;
use crate::programs::SCRATCH;

pub const GLANCE: Workload = Workload { name: "glance", start: |caller| Box::pin(glance(caller)) };

async fn glance(caller: Caller) {
    let (rest, mut random) = (caller.script.habits.rest, caller.random());
    let attempt = async || {
        while !caller.is_calm() {
            let Reply::Variables(mut variables) = caller.call(Ask::Variables).await? else { unreachable!() };
            variables.retain(|it| !it.name.starts_with(SCRATCH));
            caller.rest(rest).await;
            let Some(variable) = random.pick(&variables) else { continue };
            let count = variable.shape.first().copied().unwrap_or(1);
            let rows = (0..3).map(|_| random.within(0..=count - 1) as i64).collect();
            let layout = Layout { dtype: variable.dtype, shape: variable.shape };
            caller.call(Ask::Peek { variable: variable.name.clone(), layout, rows }).await?;
            caller.inbox().pinned_rows = Some(vec![(variable.name, 0..count)]);
            let pin = caller.start(Ask::Pin);
            caller.rest(rest).await;
            caller.read(pin, false).await?;
        }
        Ok(())
    };
    caller.persist(attempt).await
}
