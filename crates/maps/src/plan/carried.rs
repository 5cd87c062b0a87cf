//! A tree as the start of another version of its instance, edge for edge. That keeps what no drawing shows: its free
//! edges, and which of parallel ones it has.

use super::atlas::{Atlas, Laid};
use super::passed::Passed;
use crate::ImportError;
use crate::earth;
use crate::hashing::{HashMap, HashSet};
use rayon::prelude::*;
use steiner::Instance;
use steiner::format::start;
use steiner::graph::{EdgeId, Vertex};

/// The section for an answer's edges, in front of a file with the same numbers and costs.
pub fn start_of(edges: &[api::Edge], instance: &Instance) -> Vec<u8> {
    match instance.routes() {
        Some(_) => start::write_with_costs(edges.iter().map(|(from, to, cost)| (*from, *to, cost))),
        None => start::write(edges.iter().map(|&(from, to, _)| [from, to])),
    }
}

impl Atlas {
    /// The section for a tree of `old`. It is matched by place if the two have other edges, unless this `keeps_numbers`.
    pub fn start_from(
        &self,
        old: &Self,
        answer: &Passed,
        keeps_numbers: bool,
    ) -> Result<Vec<u8>, ImportError> {
        let tree = old.find(&old.listed(answer).unwrap_or_default());
        if keeps_numbers {
            let twins = Vec::from_iter(old.numbers().map(|number| self.instance.vertex_of(number)));
            let (edges, gone) = self.edges_like(old, &tree, &twins);
            return Ok(self.section(&edges, gone));
        }
        let by_places = |by_neighbours| {
            let own = HashMap::from_iter(self.places_in_turn(by_neighbours).into_iter().zip(0..));
            let twins =
                Vec::from_iter(old.places_in_turn(by_neighbours).iter().map(|spot| own.get(spot).copied()));
            Some(self.edges_like(old, &tree, &twins)).filter(|(_, gone)| gone.is_empty())
        };
        let Some((edges, _)) = by_places(false).or_else(|| by_places(true)) else {
            return self.start_along(&old.plan(answer).into_drawing());
        };
        let reached =
            HashSet::from_iter(edges.iter().filter_map(|&edge| self.ends(edge as usize + 1)).flatten());
        let hung = if self.has_a_rule() { Vec::new() } else { self.edges_of_other_sites(&reached, None) };
        Ok(self.section(&edges, hung))
    }

    /// With the ends of those that have no like here. `twins` has this one's vertex for each of `old`.
    fn edges_like(
        &self,
        old: &Self,
        tree: &[Laid],
        twins: &[Option<Vertex>],
    ) -> (Vec<EdgeId>, Vec<[u32; 2]>) {
        let (mut edges, mut gone) = (Vec::new(), Vec::new());
        for laid in tree {
            let (edge, ends) = (laid.edge as EdgeId - 1, old.vertices(laid.edge));
            let [olds, news] = match ends.map(|end| twins[end as usize]) {
                [Some(from), Some(to)] => [old.between(ends), self.between([from, to])],
                _ => [vec![edge], Vec::new()],
            };
            let rank = olds.iter().position(|&own| own == edge).filter(|_| olds.len() == news.len());
            let is_alike = |&&own: &&EdgeId| self.instance.stated_cost(own) == old.instance.stated_cost(edge);
            match rank.map(|rank| &news[rank]).or(news.iter().find(is_alike)).or(news.first()) {
                Some(&own) => edges.push(own),
                None => gone.push(laid.ends),
            }
        }
        (edges, gone)
    }

    /// For these edges, and for others that are known only by their ends.
    pub(super) fn section(&self, edges: &[EdgeId], others: Vec<[u32; 2]>) -> Vec<u8> {
        let tied = |&(edge, ends): &(EdgeId, [u32; 2])| (ends, self.solved.stated_edges(&[edge]).remove(0));
        let tied = HashMap::from_iter(self.ties.iter().map(tied));
        let others = others.into_iter().map(|ends| tied.get(&ends).map_or(ends, |own| [own.0, own.1]));
        let edges = self.solved.stated_edges(edges).into_iter();
        match self.instance.routes() {
            Some(_) => {
                let edges = edges.map(|(from, to, cost)| (from, to, cost.to_string()));
                start::write_with_costs(edges.chain(others.map(|[from, to]| (from, to, String::new()))))
            }
            None => start::write(edges.map(|(from, to, _)| [from, to]).chain(others)),
        }
    }

    fn numbers(&self) -> impl Iterator<Item = u32> {
        (0..self.instance.graph().vertex_count() as Vertex).map(|vertex| self.instance.number_of(vertex))
    }

    /// Each vertex's place, and how many before it have the same. Those go by their numbers, or first by where their edges lead.
    fn places_in_turn(&self, by_neighbours: bool) -> Vec<(Option<[u64; 2]>, usize)> {
        let places =
            Vec::from_iter(self.numbers().map(|number| self.places.coordinates(number).map(earth::key)));
        let mut order = Vec::from_iter(places.iter().copied().zip(0..));
        order.par_sort_unstable();
        let around = |&(_, vertex): &(_, usize)| {
            let neighbours = self.instance.graph().neighbours(vertex as Vertex).iter();
            let role = |edge: EdgeId| self.stretch(edge as usize + 1).map(|own| own.1 as u8);
            let mut all =
                Vec::from_iter(neighbours.map(|next| (places[next.vertex as usize], role(next.edge))));
            all.sort_unstable();
            all
        };
        let mut spots = vec![(None, 0); order.len()];
        for alike in order.chunk_by_mut(|one, other| one.0 == other.0) {
            if by_neighbours {
                alike.sort_by_cached_key(around);
            }
            alike.iter().enumerate().for_each(|(rank, &(place, vertex))| spots[vertex] = (place, rank));
        }
        spots
    }

    fn between(&self, ends: [Vertex; 2]) -> Vec<EdgeId> {
        let [from, to] = ends.map(|end| self.instance.number_of(end));
        self.instance.edges_between(from, to).collect()
    }
}
