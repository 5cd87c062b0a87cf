//! What holds of an LP between its rounds.

use super::CutLp;
use crate::lp::row::{Kind, Row};

impl CutLp {
    /// It passes over all rows, so it does nothing without debug assertions.
    pub(super) fn assert_invariants(&self) {
        if !cfg!(debug_assertions) {
            return;
        }
        let digraph = &self.digraph;
        assert_eq!(self.values.len(), digraph.alive.len());
        for (arc, (value, &is_alive)) in self.values.iter().zip(&digraph.alive).enumerate() {
            let highest = if is_alive { digraph.highest_value() } else { 0.0 };
            assert!((0.0..=highest).contains(value), "arc {arc} has {value} of at most {highest}");
        }
        let is_sink = |&sink: &u32| sink != digraph.root && digraph.required[sink as usize];
        assert!(digraph.sinks.iter().all(is_sink), "a sink is the root, or is not required");
        self.rows.iter().for_each(|row| self.assert_row(row));
    }

    fn assert_row(&self, row: &Row) {
        let (digraph, kind) = (&self.digraph, row.kind);
        assert!(row.dual.is_finite() && row.dual >= 0.0, "{kind:?} has a dual of {}", row.dual);
        assert!(row.arcs().iter().all(|&arc| digraph.alive[arc as usize]), "{kind:?} has a dead arc");
        assert_eq!(matches!(kind, Kind::Rounded(_)), !row.parts().is_empty(), "only a rounded row has parts");
        assert!(!matches!(kind, Kind::Falls(..)), "chains fall by projection, and need no row");
        if let Kind::Cut(sink) = kind {
            assert!(sink != digraph.root && digraph.required[sink as usize], "{kind:?} is round no sink");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::effort::Effort;
    use crate::graph::{Edge, Graph, Role};
    use crate::lp::digraph::Digraph;
    use crate::lp::farthest_first::tests::town;
    use rand::{Rng, SeedableRng};
    use rand_pcg::Pcg64Mcg;

    /// Its sites have a reach and a prize, and this share of its metres of street is missing.
    fn town_with_prizes(missing: f64, most_prize: u64, seed: u64) -> Graph {
        let random = &mut Pcg64Mcg::seed_from_u64(seed);
        let town = town(random);
        let mut edges = town.edges().to_vec();
        edges.retain(|edge| {
            edge.ends.iter().any(|&end| town.is_terminal(end)) || !random.random_bool(missing)
        });
        let prize =
            |site| Edge { ends: [0, site], cost: town.toll(site) + random.random_range(1..most_prize) };
        edges.extend(town.leaves().map(prize));
        Graph::new(town.vertex_count(), edges, town.terminals().to_vec())
            .with_roles(town.leaves().map(|site| (site, Role::Prize)).chain([(0, Role::Hub)]))
    }

    /// Returns how many inlets were dead before it.
    fn check_first_round(mut own: CutLp, effort: &mut Effort) -> usize {
        assert!(own.has_long_chains() && own.digraph.with_prizes.is_some() && own.rounds == 0);
        let (chains, alive) = (own.chains.clone().unwrap(), own.digraph.alive.clone());
        own.improve(effort);
        assert!(own.rows.iter().flat_map(Row::arcs).all(|&arc| alive[arc as usize]));
        let inlets = own.digraph.sinks.iter().flat_map(|&sink| chains.inlets_of_leaf(sink));
        inlets.filter_map(|inlet| inlet.arc).filter(|&arc| !alive[arc as usize]).count()
    }

    #[test]
    fn a_first_cut_has_no_way_out_of_a_dead_end() {
        let effort = &mut Effort::new(u64::MAX, &|| false).on_threads(1);
        let dead = (0..12).map(|seed| {
            let graph = town_with_prizes(0.08, 2000, seed);
            check_first_round(CutLp::new(Digraph::new(&graph, 0).with_leaves(&graph), true, effort), effort)
        });
        assert!(dead.sum::<usize>() > 0);
    }

    #[test]
    fn a_first_cut_has_no_arc_that_was_ruled_out_before_its_round_or_in_a_pause() {
        let effort = &mut Effort::new(u64::MAX, &|| false).on_threads(1);
        for seed in 0..6 {
            let graph = town_with_prizes(0.0, 20, seed);
            let mut own = CutLp::new(Digraph::new(&graph, 0).with_leaves(&graph), true, effort);
            own.quota = 0;
            assert!(seed % 2 == 1 || !own.go_on(effort));
            let forgoing_all = graph.neighbours(0).iter().map(|way| way.cost).sum();
            own.evaluate(&graph, forgoing_all, &Default::default(), effort).unwrap();
            assert!(check_first_round(own, effort) > 0, "seed {seed}");
        }
    }
}
