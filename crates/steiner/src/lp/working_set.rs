//! The points along chains at which a run of steps lets cable end.
//!
//! Each cut round a site crosses chains at points of its own: dozens with a reach, and a few with drops. But to end at most of
//! those has a reduced cost far beyond what one run moves the duals. So the arc into such a point shares the variable of
//! the next arc that is in the set. The bound is worked out on all arcs anyway. See `journal/working-set.md`.

use super::chains::Chains;
use super::digraph::{Arc, Digraph};
use super::row::Row;
use crate::tuning::{WORKING_SET_VIOLATION, WORKING_SET_WIDE};

pub(super) struct WorkingSet {
    /// For each arc, the one whose variable it shares.
    proxies: Vec<Arc>,
}

/// The proxy of an arc that stays at 0.
const IDLE: Arc = Arc::MAX;

impl WorkingSet {
    /// It has the points where the values fall by more than is `thin`, and those within the `margin` of their chain's
    /// cheapest end.
    pub fn new(
        (digraph, chains): (&Digraph, &Chains),
        rows: &[Row],
        (values, reduced): (&[f64], &[f64]),
        [margin, thin]: [f64; 2],
    ) -> Self {
        let live = || {
            let count = |arcs: &[Arc]| arcs.iter().take_while(|&&arc| digraph.alive[arc as usize]).count();
            chains.long_ones().map(move |arcs| &arcs[..count(arcs)])
        };
        // In margins.
        let mut excesses = vec![0f32; values.len()];
        for arcs in live() {
            let sums = || {
                arcs.iter().scan(0.0, |sum, &arc| {
                    *sum += reduced[arc as usize];
                    Some(*sum)
                })
            };
            let least = sums().fold(0.0, f64::min);
            sums().zip(arcs).for_each(|(sum, &arc)| excesses[arc as usize] = ((sum - least) / margin) as f32);
        }
        // The dual of a violated row rises until one of its arcs is tight, however far that is.
        let mut is_needed = vec![false; values.len()];
        for row in rows.iter().filter(|row| row.slack(values) < -WORKING_SET_VIOLATION) {
            let arcs = || row.plus().iter().map(|&arc| (arc as usize, excesses[arc as usize]));
            let most = arcs().map(|it| it.1).fold(f32::INFINITY, f32::min) + WORKING_SET_WIDE;
            arcs().for_each(|(arc, excess)| is_needed[arc] |= excess < most);
        }
        let mut proxies = Vec::from_iter(0..values.len() as Arc);
        for arcs in live() {
            // A whole chain is in the most rows, so its reduced cost moves most.
            let (mut proxy, mut value, mut most) = (IDLE, 0.0, WORKING_SET_WIDE);
            for arc in arcs.iter().rev().map(|&arc| arc as usize) {
                if is_needed[arc] || excesses[arc] < most || values[arc] > value + thin {
                    (proxy, value) = (arc as Arc, values[arc]);
                }
                (proxies[arc], most) = (proxy, 1.0);
            }
        }
        Self { proxies }
    }

    /// `None` if the arc stays at 0.
    #[inline]
    pub fn proxy(&self, arc: Arc) -> Option<Arc> {
        Some(self.proxies[arc as usize]).filter(|&proxy| proxy != IDLE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::graph::{Edge, Graph, Role};
    use crate::lp::row::Kind;

    /// A street of ten edges, each of whose points serves a site. Its chain begins one edge from the root.
    #[test]
    fn it_keeps_the_ends_that_are_in_use_or_cheap_or_needed() {
        let street = (0..10).map(|at| Edge { ends: [at, at + 1], cost: 10 });
        let ways = (1..=10).map(|at| Edge { ends: [at, 10 + at], cost: 1000 });
        let graph = Graph::new(21, street.chain(ways).collect(), [0].into_iter().chain(11..21).collect())
            .with_roles((11..21).map(|at| (at, Role::Group)));
        let digraph = Digraph::new(&graph, 0).with_leaves(&graph);
        let chains = Chains::new(&digraph, true);
        let arcs = chains.long_ones().find(|arcs| arcs[0] / 2 == 1).unwrap();
        let (mut values, mut reduced) = (vec![0.0; 40], vec![10.0; 40]);
        arcs[..2].iter().for_each(|&arc| values[arc as usize] = 1.0);
        (reduced[arcs[1] as usize], reduced[arcs[4] as usize]) = (-10.0, -19.0);
        let proxies = |rows: &[Row]| {
            let set = WorkingSet::new((&digraph, &chains), rows, (&values, &reduced), [2.0, 1e-3]);
            let place = |&arc: &Arc| set.proxy(arc).and_then(|proxy| arcs.iter().position(|&it| it == proxy));
            Vec::from_iter(arcs.iter().map_while(place))
        };
        assert_eq!(proxies(&[]), [1, 1, 4, 4, 4]);
        assert_eq!(proxies(&[Row::new(Kind::Cut(17), [arcs[6]], [])]), [1, 1, 4, 4, 4, 6, 6]);
    }
}
