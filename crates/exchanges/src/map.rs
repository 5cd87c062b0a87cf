//! The file, with what each vertex and each exchange is.

use crate::known::Target;
use proof::Rejection;
use search::{Context, Cost, Failure};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use steiner::format::Exchanges;
use steiner::graph::{EdgeId, Graph, TOO_DEAR, Vertex};

pub const NONE: u32 = u32::MAX;
/// The prize of a site that must be served.
pub const MUST: Cost = Cost::MAX;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Kind {
    #[default]
    Junction,
    Site,
    Group,
    Root,
    Plot,
}

#[derive(Clone, Copy, Default)]
pub struct Point {
    pub kind: Kind,
    /// Whether it is a candidate's plot or yard.
    pub is_private: bool,
    pub premises: u32,
    pub prize: Cost,
}

pub struct Exchange {
    pub root: Vertex,
    /// Where its cable begins: its plot, or else its root.
    pub start: Vertex,
    /// A candidate's edge from its root to its plot.
    pub gate: Option<EdgeId>,
    /// Its plot and its yards.
    pub grounds: Vec<Vertex>,
    pub capacity: Option<u32>,
}

impl Exchange {
    pub fn overload(&self, load: u64) -> u64 {
        self.capacity.map_or(0, |capacity| load.saturating_sub(capacity.into()))
    }
}

pub struct Map {
    pub file: Arc<steiner::Instance>,
    pub points: Vec<Point>,
    /// In the order of their roots.
    pub exchanges: Vec<Exchange>,
    /// Those that may stay closed, and those with a capacity.
    pub candidates: Vec<usize>,
    pub limited: Vec<usize>,
    /// See `LONG_NODE`.
    pub long_node: Duration,
    /// A certificate's records of nodes that hold no plan and cover the root, once a presolve here has found them.
    pub refutation: OnceLock<Vec<u8>>,
    ceiling: OnceLock<Option<Cost>>,
}

impl Map {
    pub fn new(file: Arc<steiner::Instance>, terms: &Exchanges, long_node: Duration) -> Self {
        let (graph, sites) = (file.graph(), file.sites());
        let mut points = vec![Point::default(); graph.vertex_count()];
        let required = graph.terminals().iter().map(|&site| (site, MUST));
        for (site, prize) in sites.prizes.iter().map(|own| (own.site, own.cost)).chain(required) {
            points[site as usize] = Point { kind: Kind::Site, premises: 1, prize, is_private: false };
        }
        sites.groups.iter().for_each(|&group| points[group as usize].kind = Kind::Group);
        let exchange = |&root: &Vertex| {
            points[root as usize] = Point { kind: Kind::Root, prize: MUST, ..Point::default() };
            let gate = terms.gates.binary_search(&root).ok().map(|_| graph.neighbours(root)[0]);
            gate.iter().for_each(|gate| points[gate.vertex as usize].kind = Kind::Plot);
            let capacity = terms.capacities.binary_search_by_key(&root, |own| own.0).ok();
            Exchange {
                root,
                start: gate.map_or(root, |own| own.vertex),
                gate: gate.map(|own| own.edge),
                grounds: Vec::new(),
                capacity: capacity.map(|index| terms.capacities[index].1),
            }
        };
        let mut exchanges = Vec::from_iter(sites.roots.iter().map(exchange));
        for (vertex, gate) in terms.grounds(graph).filter(|own| own.0 != own.1) {
            points[vertex as usize].is_private = true;
            exchanges[sites.roots.partition_point(|&root| root < gate)].grounds.push(vertex);
        }
        terms.premises.iter().for_each(|&(site, count)| points[site as usize].premises = count);
        let those = |is_one: fn(&Exchange) -> bool| {
            (0..exchanges.len()).filter(|&own| is_one(&exchanges[own])).collect()
        };
        let (candidates, limited) = (those(|own| own.gate.is_some()), those(|own| own.capacity.is_some()));
        let (refutation, ceiling) = Default::default();
        Self { file, points, exchanges, candidates, limited, long_node, refutation, ceiling }
    }

    pub fn graph(&self) -> &Graph {
        self.file.graph()
    }

    pub fn point(&self, vertex: Vertex) -> Point {
        self.points[vertex as usize]
    }

    pub fn cost(&self, edge: EdgeId) -> Cost {
        self.graph().edges()[edge as usize].cost
    }

    pub fn ends(&self, edge: EdgeId) -> [Vertex; 2] {
        self.graph().edges()[edge as usize].ends
    }

    pub fn across(&self, edge: EdgeId, from: Vertex) -> Vertex {
        self.ends(edge).into_iter().fold(from, |other, end| other ^ end)
    }

    /// The cheapest.
    pub fn edge_between(&self, mut ends: [Vertex; 2]) -> Option<EdgeId> {
        ends.sort_by_key(|&end| self.graph().neighbours(end).len());
        let parallel = self.graph().neighbours(ends[0]).iter().filter(|next| next.vertex == ends[1]);
        parallel.min_by_key(|next| (next.cost, next.edge)).map(|next| next.edge)
    }

    pub fn site_count(&self) -> usize {
        self.graph().terminals().len() + self.file.sites().prizes.len()
    }

    pub fn is_certifying(&self) -> bool {
        self.file.settings().assurance == steiner::Assurance::Certify
    }

    /// The checker's own reading of the file.
    pub fn checker(&self) -> Result<Arc<proof::Instance>, Failure> {
        let reading = self.file.checkers_reading().transpose()?;
        reading
            .ok_or_else(|| Failure("a file with an Exchanges section is solved only with its checker".into()))
    }

    /// More than any plan costs, if that can be counted.
    pub fn ceiling(&self) -> Result<Option<Cost>, Failure> {
        let checker = self.checker()?;
        Ok(*self.ceiling.get_or_init(|| proof::exchanges::ceiling(&checker).ok()))
    }

    pub fn target(&self, context: &dyn Context) -> Result<Target, Failure> {
        let cutoff = context.cutoff().min(self.ceiling()?.unwrap_or(TOO_DEAR));
        Ok(Target { cutoff, needs_record: self.is_certifying() })
    }

    pub fn names(&self, vertices: &[Vertex]) -> String {
        let numbers =
            Vec::from_iter(vertices.iter().take(5).map(|&own| self.file.number_of(own).to_string()));
        let (noun, more) =
            (if vertices.len() > 1 { "vertices" } else { "vertex" }, vertices.len() > numbers.len());
        format!("{noun} {}{}", numbers.join(", "), if more { " and more" } else { "" })
    }
}

pub fn rejected(why: Rejection) -> Failure {
    Failure(format!("the checker rejected the solver's work, which is a bug: {why}"))
}
