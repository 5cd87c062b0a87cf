//! With capacities no two exchanges share cable, so a plan could feed the ends of a forced route from two, and leave the route
//! out. So the route is contracted: the other edges at its ends all lead to one of them. The legend keeps their true ends.
//! So is the cable that stays with an exchange for its earlier customers.

use super::draft::Draft;
use super::form::Form;
use super::legend::{self, Entry};
use crate::ImportError;
use crate::hashing::{HashMap, HashSet};
use crate::read::site::Demand;
use disjoint::DisjointSet;
use steiner::Instance;

impl Draft {
    /// It is the last change before the draft is written. It fails if forced routes join two exchanges.
    pub fn tie(&mut self) -> Result<(), ImportError> {
        let ends = |edge: usize| Some(self.edges.get(edge.checked_sub(1)?)?.ends);
        let (mut routes, mut stubs) = (Vec::new(), HashSet::default());
        for entry in self.legend.iter().take_while(|_| !self.terms.capacities.is_empty()) {
            if let Entry::Forced(edge, stub) = *entry
                && edge != stub
            {
                routes.extend(ends(edge));
                stubs.insert(stub);
            } else if let Entry::Live(edges, _) = entry {
                routes.extend(edges.iter().filter_map(|&edge| ends(edge)));
            }
        }
        if routes.is_empty() {
            return Ok(());
        }
        let mut sets = DisjointSet::with_len(self.positions.len());
        routes.iter().for_each(|&[from, to]| _ = sets.join(from, to));
        let (is_root, plots) = (|own: usize| self.demands.get(&own) == Some(&Demand::Root), self.plots());
        let mut knots = HashMap::default();
        for &end in routes.iter().flatten() {
            let knot = knots.entry(sets.root_of(end)).or_insert(end);
            if is_root(end) && is_root(*knot) && end != *knot {
                let [one, other] = [*knot, end].map(|own| self.name(own));
                let why = "and where there are capacities no two share cable";
                return Err(ImportError(format!(
                    "forced routes would join the exchanges {one} and {other}, {why}"
                )));
            } else if is_root(end) {
                *knot = end;
            }
        }
        let roots = HashSet::from_iter(knots.values().copied().filter(|&own| is_root(own)));
        for (edge, number) in self.edges.iter_mut().zip(1..).filter(|own| !stubs.contains(&own.1)) {
            let (old, new) = (edge.ends, edge.ends.map(|end| *knots.get(&sets.root_of(end)).unwrap_or(&end)));
            if new != old && new[0] != new[1] {
                // No plan has an edge from an exchange to another's plot, and no file may.
                let dead = (0..2).find(|&end| roots.contains(&new[end]) && plots.contains_key(&new[1 - end]));
                edge.ends = dead.map_or(new, |end| [old[end]; 2]);
                self.legend.push(Entry::Tied(number, old.map(|end| end as u32 + 1)));
            }
        }
        Ok(())
    }

    pub(super) fn untie(&mut self) {
        let count = self.positions.len();
        self.legend.retain(|entry| {
            let &Entry::Tied(number, ends) = entry else { return true };
            let ends = ends.map(|end| (end as usize).wrapping_sub(1));
            let edge =
                self.edges.get_mut(number.wrapping_sub(1)).filter(|_| ends.iter().all(|&end| end < count));
            edge.into_iter().for_each(|edge| edge.ends = ends);
            false
        });
    }
}

/// The routes that a text forces, each with its stub. Release 0.6 did not tie them.
pub struct Forced(Vec<[usize; 2]>);

impl Forced {
    /// None unless it has an Exchanges section, which no file in pieces has.
    pub fn of(file: &[u8]) -> Self {
        let route = |entry| if let Entry::Forced(edge, stub) = entry { Some([edge, stub]) } else { None };
        let file = if Form::of(file) == Form::Stp { file } else { &[] };
        let all =
            legend::read_those(file, "#map {\"forced\"").filter_map(route).filter(|own| own[0] != own[1]);
        let all = Vec::from_iter(all);
        let has_terms = !all.is_empty() && memchr::memmem::find(file, b"\nSECTION Exchanges").is_some();
        // Live cable is tied with the routes, and enters them too.
        let is_tied = || legend::read_those(file, "#map {\"live\"").next().is_some();
        Self(if has_terms && !is_tied() { all } else { Vec::new() })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Of those that two exchanges could feed, in the graph's numbers.
    pub(crate) fn ends(&self, instance: &Instance) -> Vec<[usize; 2]> {
        let has_capacities = instance.exchanges().is_some_and(|terms| !terms.capacities.is_empty());
        let routes = self.0.iter().filter(|_| has_capacities && instance.sites().roots.len() > 1);
        let routes = routes.filter_map(|own| instance.graph().edges().get(own[0].wrapping_sub(1)));
        routes.map(|edge| edge.ends.map(|end| end as usize)).collect()
    }

    /// For a file that is to be solved. It fails if a plan could enter some forced routes at two places.
    pub fn ensure_tied(&self, instance: &Instance) -> Result<(), ImportError> {
        let (graph, routes) = (instance.graph(), self.ends(instance));
        let mut sets = DisjointSet::with_len(if routes.is_empty() { 0 } else { graph.vertex_count() });
        routes.iter().for_each(|&[from, to]| _ = sets.join(from, to));
        let stubs = HashSet::from_iter(self.0.iter().map(|own| own[1]));
        let is_entered = |&end: &usize| {
            let mut others =
                graph.neighbours(end as u32).iter().filter(|next| !stubs.contains(&(next.edge as usize + 1)));
            others.any(|next| !sets.is_joined(end, next.vertex as usize))
                || instance.sites().roots.contains(&(end as u32))
        };
        let (mut entries, mut ends) =
            (HashMap::default(), routes.iter().flatten().copied().filter(is_entered));
        match ends.all(|end| *entries.entry(sets.root_of(end)).or_insert(end) == end) {
            true => Ok(()),
            false => Err(ImportError(
                "two exchanges could feed the ends of a forced route, as in variants that release 0.6 wrote. \
                 Give this file to `what-if`, and `--force` that route again".into(),
            )),
        }
    }
}
