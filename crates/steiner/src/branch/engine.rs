//! Chooses the bound for a part, by what the part looks like.

use super::Part;
use super::relaxed::Relaxed;
use crate::bound::dual_ascent::dual_ascent;
use crate::bound::relaxation::Relaxation;
use crate::bound::{flow::Flow, star::Stars};
use crate::exact;
use crate::settings::Technique;
use search::Cost;

/// The largest product of terminals and vertices for the flow relaxation. Beyond it a node takes too long.
const MOST_POTENTIALS: usize = 1 << 20;
/// Stars are worth their weaker bound if they give up no more than this share of the flow relaxation's gap.
const STARS_MAY_LOSE: f64 = 0.1;
/// Flows and stars work in single precision, so they cannot see a gap of less than one part in this many.
const FINEST_GAP: Cost = 1 << 21;

#[derive(Clone, Copy)]
pub enum Engine {
    Stars,
    Flow,
    Cuts,
    Ascent,
}

impl Engine {
    /// It takes a fraction of a second at most. Machines need not agree, since all engines branch alike.
    pub fn for_part(part: &Part) -> Self {
        let (graph, settings) = (&part.graph, part.settings);
        let terminals = graph.terminals().len();
        let flow_fits = (2..=Flow::MOST_TERMINALS).contains(&terminals)
            && terminals * graph.vertex_count() <= MOST_POTENTIALS;
        let precise = if exact::suits_lp(graph, settings) { Self::Cuts } else { Self::Ascent };
        if flow_fits && gap_is_too_fine_for_floats(part) {
            return precise;
        }
        let other = match precise {
            Self::Ascent if flow_fits && settings.uses(Technique::FlowBound) => Self::Flow,
            other => other,
        };
        let stars_fit = settings.uses(Technique::StarBound) && terminals > 1 && Stars::suit(graph);
        let no_other_lp_fits = matches!(other, Self::Ascent);
        if stars_fit && (no_other_lp_fits || flow_fits && stars_are_nearly_as_strong(part)) {
            Self::Stars
        } else {
            other
        }
    }
}

/// As when a few terminals lie millions of times farther away than the rest.
fn gap_is_too_fine_for_floats(part: &Part) -> bool {
    let least_visible = part.first.cost / FINEST_GAP;
    least_visible > 0
        && dual_ascent(&part.graph, part.graph.terminals()[0], &|| false)
            .is_some_and(|dual| part.first.cost - dual.bound < least_visible)
}

fn stars_are_nearly_as_strong(part: &Part) -> bool {
    let (mut stars, mut flow) = (Relaxed::<Stars>::new(part), Relaxed::<Flow>::new(part));
    let (weak, strong) = (root_estimate(part, &mut stars, 100), root_estimate(part, &mut flow, 16));
    // The first tree may be poor, so the gap is no guide on its own.
    let gap = (part.first.cost as f64 - strong).min(2.0 * f64::from(flow.edge_cost()));
    // An estimate above the cost of a tree has not settled.
    weak <= part.first.cost as f64 && strong - weak <= STARS_MAY_LOSE * gap
}

fn root_estimate(part: &Part, relaxed: &mut Relaxed<impl Relaxation>, rounds: usize) -> f64 {
    relaxed.enter(part);
    (0..rounds).fold(0.0, |_, _| relaxed.hot_round().estimate)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;
    use crate::graph::{Edge, Graph};

    #[test]
    fn a_remote_terminal_rules_out_single_precision() {
        let engine = |distance| {
            let pairs = (0..13).flat_map(|a| (0..a).map(move |b| [a, b]));
            let edges = pairs.map(|ends| Edge { ends, cost: if ends[0] == 12 { distance } else { 100 } });
            let graph = Graph::new(13, edges.collect(), vec![0, 1, 2, 12]);
            Engine::for_part(&Part::new(graph, Vec::new(), &Settings::default()))
        };
        assert!(matches!(engine(1 << 20), Engine::Flow));
        assert!(matches!(engine(1 << 40), Engine::Ascent));
    }
}
