//! Promise 1: every solution shown is real, and a final answer equals brute force.

use super::Promise::Optimum;
use super::promise::{Checked, require};
use crate::workload::Subject;
use protocol::{JobView, Status};

pub(super) fn answer(view: &JobView, subject: &Subject) -> Checked {
    let cost = view.best.as_ref().map(|best| subject.in_true_units(best.cost));
    if let Some(best) = &view.best {
        let price = subject.price(best);
        require(price.as_ref().ok() == cost.as_ref(), Optimum, || {
            format!("a solution of {cost:?} is priced {price:?}")
        })?;
    }
    let optimum = subject.optimum;
    let is_right = match view.status {
        Status::Optimal => cost.is_some() && cost == optimum,
        Status::Infeasible => optimum.is_none(),
        Status::Failed => false,
        _ => true,
    };
    require(is_right, Optimum, || {
        format!("{:?} at {cost:?} ({:?}), but the optimum is {optimum:?}", view.status, view.failure)
    })?;
    if let (Status::TimeLimit, None, Some(gap), Some(best)) =
        (view.status, view.options.time_limit, view.options.gap_ppm, &view.best)
    {
        let is_close = u128::from(best.cost.saturating_sub(view.lower_bound)) * 1_000_000
            <= u128::from(best.cost) * u128::from(gap);
        require(is_close, Optimum, || {
            format!("it stopped at {} to {}, short of its gap", view.lower_bound, best.cost)
        })?;
    }
    let bound = subject.in_true_units(view.lower_bound);
    require(optimum.is_none_or(|optimum| bound <= optimum), Optimum, || {
        format!("the lower bound {bound} is above the optimum {optimum:?}")
    })
}
