//! Puts doubtful edges into the core, a few at a time and far apart, and lets the LP settle after each. Rings that are
//! far larger than any exact search can reach are chosen so.

use crate::layout::Layout;
use crate::lp::{Lp, Program};
use crate::tuning::{DIVE_PACE, DIVE_ROUNDS, DIVE_STEPS, DIVE_VALUES, FRACTIONAL, ROOT_BALANCE};
use crate::{Stop, heuristic};
use proof::rings::Trenches;
use search::Decision;

/// The best plan that it passes. With the work that it took.
pub fn dive(map: Trenches, seed: u64, stop: Stop) -> (Option<Layout>, u64) {
    let program = &Program::new(map.into());
    let lp = &mut Lp::new(program);
    let (mut code, mut best) = (Vec::new(), None::<Layout>);
    let settle = |lp: &mut Lp, rounds: u64, with_halves: bool, balance: f64, seed: u64| {
        for round in (0..rounds).take_while(|_| !stop()) {
            lp.renew_rows(program, with_halves && round % 2 == 0, search::mix(seed ^ round), stop);
            lp.step(program, DIVE_STEPS.0, balance, stop);
        }
    };
    settle(lp, DIVE_ROUNDS[0], false, ROOT_BALANCE[0], seed);
    settle(lp, DIVE_ROUNDS[1], true, DIVE_STEPS.1, seed + 1);
    for depth in (0..).take_while(|_| !stop()) {
        let picked = picks(program, lp, search::mix(seed ^ depth));
        if picked.is_empty() || depth % 4 == 3 {
            lp.work += 400 * program.map().edges().len() as u64;
            let rounded = heuristic::guided(program.map(), &lp.guide(program).usage, stop);
            best = best.into_iter().chain(rounded).min_by_key(|own| own.cost);
        }
        if picked.is_empty() {
            break;
        }
        code.extend(picked);
        lp.enter(program, &code);
        settle(lp, DIVE_ROUNDS[2], true, DIVE_STEPS.1, seed + depth);
    }
    (best.map(|own| program.expanded(&own)), lp.work)
}

fn picks(program: &Program, lp: &Lp, seed: u64) -> Vec<Decision> {
    let (map, column) = (program.map(), |edge: usize| program.model.core_edge(edge as u32) as usize);
    let mut edges = Vec::from_iter(
        (0..map.edges().len())
            .filter(|&edge| DIVE_VALUES.contains(&lp.values[column(edge)]) && !map.is_exempt(edge)),
    );
    // What is left of the core may then go either way at no cost.
    if lp.guide(program).usage.iter().all(|&own| own.min(1.0 - own) < 2.0 * FRACTIONAL) {
        return Vec::new();
    }
    let score = |edge: usize| {
        let (value, jitter) =
            (lp.values[column(edge)], (search::mix(seed ^ column(edge) as u64) % 1024) as f64 / 1024.0);
        (value + 0.1 * jitter) * (program.costs[column(edge)] + 1.0).powf(0.1)
    };
    edges.sort_by_cached_key(|&edge| std::cmp::Reverse(score(edge).to_bits()));
    let (mut is_near, mut picked) = (vec![false; map.points().len()], Vec::new());
    let (most, reach) = (1 + (edges.len() as f64 * DIVE_PACE.0) as usize, DIVE_PACE.1);
    for edge in edges {
        let centre = map.edges()[edge].0[0];
        if picked.len() == most || std::mem::replace(&mut is_near[centre as usize], true) {
            continue;
        }
        picked.push(Decision::new(column(edge) as u32, true));
        let mut ball = vec![centre];
        for next in 0..reach {
            let Some(&vertex) = ball.get(next) else { break };
            let others = map.arcs_from(vertex).iter().map(|&arc| map.head(arc));
            ball.extend(others.filter(|&own| !std::mem::replace(&mut is_near[own as usize], true)));
        }
    }
    picked
}
