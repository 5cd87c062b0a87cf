//! A bound that looks only at each vertex's cheapest edges (Erlenkotter 1978).
//!
//! Each vertex of the tree but the root has a parent. Its edge from there costs at least the price that it offers,
//! less what the parent earns: the excess of that price over the edge. So the tree costs at least the sum, over its
//! vertices, of each one's own price less all that it could earn. The root earns only a bonus, for having any child.
//!
//! A vertex pays more than its price if its parent's edge is dearer, and it earns nothing from that parent.

use super::known::Known;
use super::problem::{Problem, Scaled};
use crate::format::{Literal, Offers};
use crate::rejection::ensure;
use crate::{Checked, Cost, MAX_COST, Vertex};

/// No price is higher, so that they can be added up.
const DEAREST: Scaled = 1 << 96;

/// Returns the node's bound, and decides each vertex whose other case would pass the target.
pub(super) fn apply(problem: &Problem, known: &mut Known, offers: &Offers, target: Cost) -> Checked<Cost> {
    let Offers { root, scale, unit, bonus, ref prices } = *offers;
    ensure!((1..=MAX_COST).contains(&scale) && unit <= u32::MAX.into(), "the scale is out of range");
    ensure!(prices.len() == problem.is_terminal.len(), "each vertex must offer a price");
    known.ensure_required(root)?;
    let (scaled, in_units) = (Scaled::from(scale), |amount: u64| Scaled::from(amount) * Scaled::from(unit));
    let Known { is_required, is_excluded, .. } = &*known;
    let others = || (0..prices.len()).filter(|&vertex| !is_excluded[vertex] && vertex != root as usize);
    ensure!(others().any(|vertex| is_required[vertex]), "the root may have no child");

    let graph = problem.graph();
    let mut prices: Vec<Scaled> = prices.iter().copied().map(in_units).collect();
    let mut from_root = vec![DEAREST; prices.len()];
    for &(child, cost) in graph.links(root) {
        from_root[child as usize] = (scaled * Scaled::from(cost) - in_units(bonus)).min(DEAREST);
        prices[child as usize] = prices[child as usize].min(from_root[child as usize]);
    }
    let mut balances = vec![0; prices.len()];
    for child in others() {
        let (price, mut paid) = (prices[child], from_root[child]);
        for &(parent, cost) in graph.links(child as Vertex) {
            let cost = scaled * Scaled::from(cost);
            // The links come cheapest first, and `paid` is never below the price.
            if cost >= paid {
                break;
            } else if parent != root && !is_excluded[parent as usize] {
                balances[parent as usize] -= (price - cost).max(0);
                paid = paid.min(cost.max(price) + (prices[parent as usize] - cost).max(0));
            }
        }
        balances[child] += paid;
    }
    let least = |vertex: usize| if is_required[vertex] { balances[vertex] } else { balances[vertex].min(0) };
    let bound = in_units(bonus) + others().map(least).sum::<Scaled>();
    let Some(slack) = problem.slack(bound, scale, target) else { return Ok(Cost::MAX) };
    for (vertex, balance) in (0 as Vertex..).zip(balances).filter(|(_, balance)| balance.abs() > slack) {
        if !known.is_required[vertex as usize] && !known.is_excluded[vertex as usize] {
            known.learn(Literal { vertex, inside: balance < 0 });
        }
    }
    Ok(problem.round_up(bound, scale))
}
