//! Bounds one node of a branch and cut, for the shared search and for a window's.

use crate::Stop;
use crate::heuristic;
use crate::layout::Layout;
use crate::lp::{Lp, Program};
use crate::tuning::{NODE_ROUNDS, NODE_STEPS};
use search::{Cost, Decision};

pub enum Verdict {
    /// By the LP's own sums.
    Closed,
    Split(Decision),
    Stopped,
}

/// What a node asks of its search.
pub trait Judge {
    fn cutoff(&self) -> Cost;

    fn offer(&mut self, layout: Layout);

    /// Asked when the LP's bound seems to reach the cutoff.
    fn closes(&mut self, lp: &Lp) -> bool;
}

/// The LP has entered the node.
pub fn bound(program: &Program, lp: &mut Lp, seed: u64, judge: &mut dyn Judge, stop: Stop) -> Verdict {
    let [least, usual, most] = NODE_ROUNDS;
    for round in 0.. {
        let target = judge.cutoff() as f64 * (1.0 - 1e-14) - 1.0;
        if lp.bound > target && judge.closes(lp) {
            return Verdict::Closed;
        } else if stop() {
            break;
        }
        let is_hopeful = lp.cost.max(2.0 * lp.bound - lp.cost) > target;
        if round >= if is_hopeful { usual } else { least } {
            let doubtful = lp.doubtful(program);
            let is_fractional = doubtful.is_some_and(|(_, is_fractional)| is_fractional);
            if lp.cost < target + 0.5 || doubtful.is_none() {
                lp.work += 300 * program.map.edges().len() as u64;
                heuristic::guided(&program.map, &lp.guide(program), stop)
                    .into_iter()
                    .for_each(|own| judge.offer(own));
            }
            match doubtful {
                _ if lp.bound > judge.cutoff() as f64 - 1.0 && judge.closes(lp) => return Verdict::Closed,
                Some((decision, _)) if is_fractional || round >= most => return Verdict::Split(decision),
                // With every column fixed, the duals only add noise.
                None if judge.closes(lp) => return Verdict::Closed,
                None if round > most => break,
                _ => {}
            }
        }
        if round > 0 {
            lp.renew_rows(program, seed ^ u64::from(round), stop);
        }
        lp.step(program, NODE_STEPS, judge.cutoff() as f64, stop);
    }
    Verdict::Stopped
}
