//! The cut that a hanging hub's one edge crosses, in a dual ascent.
//!
//! Raised last, it would give the best bound, but every site would first spend its whole prize on cuts as wide as the
//! map. Raised first, it makes each of the hub's places a root. So it is raised first, and then lowered by growing steps,
//! for as long as the components at several places each pay a step back.

use crate::bound::arc;
use crate::graph::{Graph, Neighbour, TOO_DEAR, Vertex};
use crate::hub::{Hub, usual_cost};
use crate::tuning::HANGING_STEP_GROWTH;
use proof::format::Layer;
use search::Cost;

pub(super) struct Hanging {
    /// All but the hub and its sites. One is the sink.
    inside: Vec<Vertex>,
    sink: Vertex,
    cut: Vec<usize>,
    from_sites: Vec<usize>,
    dual: Cost,
    /// The last step down, and the bound before it.
    step: Cost,
    before: Option<Cost>,
    has_choice: bool,
}

impl Hanging {
    pub fn new(graph: &Graph, hub: Hub, costs: &[Cost]) -> Option<Self> {
        let is_inside = |vertex: &Vertex| *vertex != hub.vertex && !hub.is_site(*vertex);
        let sink = graph.terminals().iter().copied().find(is_inside).filter(|_| hub.hangs())?;
        let inside: Vec<_> = (0..graph.vertex_count() as Vertex).filter(is_inside).collect();
        let entering = |&head: &Vertex| {
            let links = graph.neighbours(head).iter().filter(|link| !is_inside(&link.vertex));
            links.map(move |link| arc(link.edge, link.vertex, head))
        };
        let cut = inside.iter().flat_map(entering).collect();
        let leaving = |&site: &Vertex| {
            let links = graph.neighbours(site).iter().filter(|link| is_inside(&link.vertex));
            links.map(move |link| arc(link.edge, site, link.vertex))
        };
        // Not only the hub's own: a group may stand in for it, and has none.
        let sites = graph.terminals().iter().filter(|&&terminal| hub.is_site(terminal));
        let from_sites = sites.flat_map(leaving).collect();
        let is_place = |link: &&Neighbour| costs[arc(link.edge, hub.vertex, link.vertex)] < TOO_DEAR;
        let has_choice = hub.feeders().filter(is_place).count() > 1;
        Some(Self {
            inside,
            sink,
            cut,
            from_sites,
            dual: 0,
            step: usual_cost(graph),
            before: None,
            has_choice,
        })
    }

    /// As far as it goes. Returns by how much.
    pub fn raise(&mut self, reduced: &mut [Cost]) -> Cost {
        let rise = self.cut.iter().map(|&arc| reduced[arc]).min().unwrap_or(0);
        self.cut.iter().for_each(|&arc| reduced[arc] -= rise);
        self.dual += rise;
        rise
    }

    /// Takes the next step, unless the last gained too little on the way to this bound. Returns its size.
    pub fn lower(&mut self, bound: Cost, reduced: &mut [Cost]) -> Cost {
        // To make an arc from a site dearer again would shrink a component, which no layer can say.
        self.has_choice &= self.from_sites.iter().all(|&arc| reduced[arc] > 0);
        self.has_choice &= self.before.replace(bound).is_none_or(|before| bound > before + self.step / 2);
        self.step =
            if self.has_choice { self.step.saturating_mul(HANGING_STEP_GROWTH).min(self.dual) } else { 0 };
        self.cut.iter().for_each(|&arc| reduced[arc] += self.step);
        self.dual -= self.step;
        self.step
    }

    pub fn into_layer(self) -> Layer {
        Layer { sink: self.sink, levels: vec![(self.dual, self.inside.len() as u32)], vertices: self.inside }
    }
}
