//! Promise 1: every solution shown is real, and a final answer equals brute force.

use super::{Checked, Promise::Optimum, require};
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
    let bound = subject.in_true_units(view.lower_bound);
    require(optimum.is_none_or(|optimum| bound <= optimum), Optimum, || {
        format!("the lower bound {bound} is above the optimum {optimum:?}")
    })
}
