//! Chooses the bound for a part, by what the part looks like.

use super::Part;
use super::relaxed::Relaxed;
use crate::bound::relaxation::Relaxation;
use crate::bound::{flow::Flow, star::Stars};
use crate::exact;
use crate::settings::Technique;

/// The largest product of terminals and vertices for the flow relaxation. Beyond it a node takes too long.
const MOST_POTENTIALS: usize = 1 << 20;
/// Stars are worth their weaker bound if they give up no more than this share of the flow relaxation's gap.
const STARS_MAY_LOSE: f64 = 0.1;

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
        let other = if exact::suits_lp(graph, settings) {
            Self::Cuts
        } else if flow_fits && settings.uses(Technique::FlowBound) {
            Self::Flow
        } else {
            Self::Ascent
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

fn stars_are_nearly_as_strong(part: &Part) -> bool {
    let (mut stars, mut flow) = (Relaxed::<Stars>::new(part), Relaxed::<Flow>::new(part));
    let (weak, strong) = (root_estimate(part, &mut stars, 100), root_estimate(part, &mut flow, 16));
    // The first tree may be poor, so the gap is no guide on its own.
    let gap = (part.first.cost as f64 - strong).min(2.0 * f64::from(flow.edge_cost()));
    strong - weak <= STARS_MAY_LOSE * gap
}

fn root_estimate(part: &Part, relaxed: &mut Relaxed<impl Relaxation>, rounds: usize) -> f64 {
    relaxed.enter(part);
    (0..rounds).fold(0.0, |_, _| relaxed.hot_round().estimate)
}
