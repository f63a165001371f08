//! Makes each job with its claim to a turn at the planner.

use stepwise_protocol::WorkspaceId;
use stepwise_tensor::cancel::CancelToken;

use crate::context::Context;
use crate::planner::job::{PlanClaim, PlanJob, Review, Work};
use crate::planner::search::Search;

impl PlanJob {
    pub(crate) fn search(
        cx: &Context,
        workspace: WorkspaceId,
        search: Search,
        bytes: u64,
        is_needed: bool,
        has_steps: bool,
    ) -> Self {
        let (tenant, priority) = (cx.tenant_id(workspace), cx.priority(workspace));
        let claim = PlanClaim {
            tenant,
            priority,
            is_outranked: cx.precedence.is_any_above(priority),
            is_needed,
            is_awaited: is_needed && has_steps,
            bytes,
        };
        Self {
            workspace,
            payer: cx.payer_of(workspace),
            claim,
            token: CancelToken::default(),
            work: Work::Search(search),
        }
    }

    pub(crate) fn review(cx: &Context, workspace: WorkspaceId, review: Review) -> Self {
        let (tenant, priority) = (cx.tenant_id(workspace), cx.priority(workspace));
        let claim = PlanClaim {
            tenant,
            priority,
            is_outranked: cx.precedence.is_any_above(priority),
            is_needed: false,
            is_awaited: false,
            bytes: 0,
        };
        Self {
            workspace,
            payer: cx.payer_of(workspace),
            claim,
            token: CancelToken::default(),
            work: Work::Review(review),
        }
    }
}
