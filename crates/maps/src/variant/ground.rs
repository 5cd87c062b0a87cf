//! What each edge of a draft is on the ground.

use crate::earth::{self, Position};
use crate::model::buildings::Buildings;
use crate::model::draft::Draft;
use crate::model::legend::{Entry, Stretch};
use crate::model::recipe::Recipe;
use crate::model::tips;
use crate::price::role::Role;
use std::collections::{BTreeMap, HashMap, HashSet};
use steiner::format::Amount;

/// Lines that are this near lie on one another, as existing cable does on its road.
pub const SAME_METRES: f64 = 0.1;
/// What rounding to centimetres puts between two copies of one line.
pub const ROUNDING_METRES: f64 = 0.03;

pub struct Routes<'a> {
    pub draft: &'a Draft,
    pub stretches: Vec<Option<&'a Stretch>>,
    pub is_of_roads: bool,
    /// The edges of the plan that the change is asked of, if that is at hand.
    pub laid: HashSet<usize>,
    recipe: Option<&'a Recipe>,
    bends: HashMap<usize, &'a [Position]>,
    buildings: Buildings,
    tips: BTreeMap<usize, Vec<usize>>,
}

/// What a change names.
pub struct Route {
    /// All of which a ban takes out.
    pub edges: Vec<usize>,
    /// Those that make one cable along it.
    pub cable: Vec<usize>,
    /// Whether other edges would make that cable too.
    pub has_rivals: bool,
    pub words: String,
}

/// Of edges that lie on one another, the least is the one that is meant.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    is_not_laid: bool,
    is_a_drop: bool,
    /// The bits of the price of a metre.
    rate: u64,
    is_new: bool,
    /// The same for what a drop leads to. A plan is likeliest to be on the cheaper.
    rate_at_its_foot: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Mark {
    places: [Option<[u64; 2]>; 2],
    role: Option<Role>,
    ends_on_a_road: bool,
}

impl<'a> Routes<'a> {
    pub fn new(draft: &'a Draft, laid: &[usize]) -> Self {
        let mut routes = Self {
            draft,
            stretches: vec![None; draft.edges.len()],
            bends: HashMap::new(),
            buildings: Buildings::default(),
            is_of_roads: false,
            tips: tips::all(draft),
            recipe: draft.recipe(),
            laid: laid.iter().copied().collect(),
        };
        for entry in &draft.legend {
            match entry {
                Entry::Stretch(stretch @ Stretch((first, count), ..)) => {
                    let own = routes.stretches.iter_mut().skip(first.saturating_sub(1)).take(*count);
                    own.for_each(|own| *own = Some(stretch));
                }
                Entry::Bends(edge, bends) => _ = routes.bends.insert(edge.wrapping_sub(1), bends),
                Entry::Site(site) => {
                    routes.is_of_roads = true;
                    routes.buildings.add(site);
                }
                _ => {}
            }
        }
        routes
    }

    /// Along roads, an edge that says that a site is within reach is none.
    pub fn is_route(&self, edge: usize) -> bool {
        !self.is_of_roads || self.stretches[edge].is_some()
    }

    pub fn all(&self) -> impl Iterator<Item = usize> {
        (0..self.draft.edges.len()).filter(|&edge| self.is_route(edge))
    }

    pub fn is_tip(&self, vertex: usize) -> bool {
        self.tips.contains_key(&vertex)
    }

    /// A drop's tip stands for its site.
    pub fn ends(&self, edge: usize) -> [usize; 2] {
        self.draft.edges[edge]
            .ends
            .map(|end| *self.tips.get(&end).and_then(|sites| sites.first()).unwrap_or(&end))
    }

    /// The one at a site's point that their tips stand for.
    pub fn first_party(&self, site: usize) -> usize {
        let firsts = self.tips.values().filter(|sites| sites.contains(&site)).map(|sites| sites[0]);
        firsts
            .filter(|&first| self.draft.positions[first] == self.draft.positions[site])
            .min()
            .unwrap_or(site)
    }

    pub fn is_drop(&self, edge: usize) -> bool {
        self.stretches[edge].is_some_and(|stretch| stretch.1 == Role::Drop)
    }

    pub fn polyline(&self, edge: usize) -> Vec<Position> {
        let ends = self.draft.edges[edge].ends;
        let [from, to] = ends.map(|end| self.draft.positions[end]);
        let bends = self.bends.get(&edge).copied().unwrap_or_default();
        let from =
            from.map(|from| self.buildings.start(ends[0] as u32 + 1, [from, to.unwrap_or(from)], bends));
        from.into_iter().chain(bends.iter().copied().filter(|&bend| Some(bend) != from)).chain(to).collect()
    }

    /// The polylines of the edges that earlier changes took out.
    pub fn banned(&self) -> impl Iterator<Item = &Vec<Position>> {
        self.draft
            .legend
            .iter()
            .filter_map(|entry| if let Entry::Banned(own) = entry { Some(own) } else { None })
    }

    /// Built cable goes before a route that is free for now, since a later change may give that a price.
    pub fn expense(&self, edge: usize) -> (Amount, bool) {
        (self.draft.amount(&self.draft.edges[edge].cost), self.role(edge) != Some(Role::Existing))
    }

    pub fn role(&self, edge: usize) -> Option<Role> {
        self.stretches[edge].map(|stretch| stretch.1)
    }

    /// The first and the last edge of the new drop that an edge is part of. They run from its site to its foot.
    pub fn drop_of(&self, edge: usize) -> Option<[usize; 2]> {
        let edges = &self.draft.edges;
        let leads_on = |edge: usize| {
            edges.get(edge + 1).is_some_and(|next| next.ends[0] == edges[edge].ends[1])
                && self.is_drop(edge)
                && self.is_drop(edge + 1)
        };
        let first = (0..=edge).rfind(|&own| own == 0 || !leads_on(own - 1));
        Some([first?, (edge..edges.len()).find(|&own| !leads_on(own))?]).filter(|_| self.is_drop(edge))
    }

    /// What tells each edge from its twins, in any import of one map.
    pub fn marks(&self) -> Vec<Mark> {
        let edges = &self.draft.edges;
        let roads = self.all().filter(|&edge| self.role(edge) == Some(Role::Road));
        let on_roads: HashSet<_> = roads.flat_map(|edge| edges[edge].ends).collect();
        let mark = |edge: usize| {
            let [first, last] = self.drop_of(edge).unwrap_or([edge; 2]);
            let ends = [self.ends(first)[0], edges[last].ends[1]];
            Mark {
                places: ends.map(|end| self.draft.positions[end].map(earth::key)),
                role: self.role(edge),
                ends_on_a_road: on_roads.contains(&ends[1]),
            }
        };
        (0..edges.len()).map(mark).collect()
    }

    /// Of each of these edges.
    pub fn ranks(&self, edges: &[usize]) -> Vec<Rank> {
        let rate = |edge: usize| {
            let Stretch(_, role, class, attributes) = self.stretches[edge]?;
            self.recipe?.quote(*role, class, &mut attributes.fields()).rate.map(f64::to_bits)
        };
        let foot = |edge: usize| self.drop_of(edge).map(|[_, last]| self.draft.edges[last].ends[1]);
        let mut feet: HashMap<_, _> =
            edges.iter().filter_map(|&edge| Some((foot(edge)?, u64::MAX))).collect();
        for edge in self.all().filter(|&edge| !self.is_drop(edge)) {
            for end in self.draft.edges[edge].ends {
                feet.get_mut(&end).into_iter().for_each(|least| *least = rate(edge).unwrap_or(0).min(*least));
            }
        }
        let rank = |&edge: &usize| Rank {
            is_not_laid: !self.laid.contains(&edge),
            is_a_drop: matches!(self.role(edge), Some(Role::Drop | Role::ExistingDrop)),
            rate: rate(edge).unwrap_or(0),
            is_new: !matches!(self.role(edge), Some(Role::Existing | Role::ExistingDrop)),
            rate_at_its_foot: foot(edge).map_or(0, |foot| feet[&foot]),
        };
        edges.iter().map(rank).collect()
    }

    pub fn between(&self, ends: [usize; 2]) -> String {
        ends.map(|end| self.draft.name(end).replace('`', "")).join(" to ")
    }

    pub fn words(&self, edge: usize, at: Position) -> String {
        let Some(Stretch(_, _, class, attributes)) = self.stretches[edge].filter(|_| self.is_of_roads) else {
            return self.between(self.draft.edges[edge].ends);
        };
        let [longitude, latitude] = earth::to_centimetres(at);
        format!(
            "{} at {latitude:.5},{longitude:.5}",
            attributes.fields().text(&["name"]).as_ref().unwrap_or(class)
        )
    }
}
