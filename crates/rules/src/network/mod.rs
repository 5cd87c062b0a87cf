//! The file as a directed graph, in which each vertex chooses one link: the one that it is entered by, or its *absence*.
//!
//! Only what some plan can use is here. Vertices are numbered along their shortest routes, so neighbours are near in memory.

mod excerpt;
mod file;
mod frontier;
mod routes;

pub use excerpt::Part;
pub use frontier::Frontier;

use crate::tuning::COUNTRY_EDGES;
use rayon::prelude::*;
use search::Cost;
use std::ops::Range;
use std::sync::atomic::AtomicU32;
use steiner::graph::EdgeId;
use steiner::lists::{listed, mapped};

pub type Vertex = u32;
pub type LinkId = u32;

pub const NONE: u32 = u32::MAX;
/// Beyond every route, and far from overflow.
pub const FAR: i64 = 1 << 60;

#[derive(Clone, Copy)]
pub struct Link {
    /// [`NONE`] for an absence.
    pub tail: Vertex,
    pub head: Vertex,
    pub length: u32,
    /// [`NONE`] if no plan can take the edge the other way.
    pub reverse: LinkId,
    /// An absence costs its vertex's prize.
    pub cost: Cost,
}

#[derive(Clone, Copy)]
pub struct Point {
    /// [`FAR`] unless it is a site.
    pub limit: i64,
    pub shortest: i64,
    /// Where that route begins.
    pub nearest_root: Vertex,
    pub is_required: bool,
    pub is_group: bool,
}

impl Point {
    const JUNCTION: Self =
        Self { limit: FAR, shortest: FAR, nearest_root: NONE, is_required: false, is_group: false };

    pub fn is_site(&self) -> bool {
        self.limit < FAR
    }
}

/// For any thread to write to.
fn nones(count: usize) -> Vec<AtomicU32> {
    mapped(true, count, |_| AtomicU32::new(NONE))
}

fn into_numbers(numbers: Vec<AtomicU32>) -> Vec<u32> {
    numbers.into_iter().map(AtomicU32::into_inner).collect()
}

pub struct Network {
    /// They come first.
    pub roots: u32,
    pub points: Vec<Point>,
    /// By their heads, each of which has its absence first.
    pub links: Vec<Link>,
    first_in: Vec<LinkId>,
    outward: Vec<LinkId>,
    first_out: Vec<u32>,
    /// The last link of each vertex's shortest route.
    pub nearest: Vec<LinkId>,
    /// What codes and the checker call each link, and the way back. A district has no file, and none of these.
    choices: Vec<u32>,
    links_of_choices: Vec<LinkId>,
    pub file_edges: usize,
    /// The prizes of the sites that no route reaches within their limits.
    pub forgone: Cost,
    pub is_feasible: bool,
}

impl Network {
    /// Its links are by their heads, each of which has its absence first. No route has been measured.
    fn of_links(roots: u32, points: Vec<Point>, links: Vec<Link>, file_edges: usize) -> Self {
        let is_country = file_edges >= COUNTRY_EDGES;
        let mut first_in = listed(is_country, links.len(), |ids, firsts| {
            firsts.extend(ids.filter(|&id| links[id].tail == NONE).map(|id| id as LinkId))
        });
        first_in.push(links.len() as LinkId);
        // The scattered passes read only these, which are a sixth of the links.
        let tails = mapped(is_country, links.len(), |id| links[id].tail);
        let ids = || (0..tails.len() as LinkId).zip(&tails).filter(|own| *own.1 != NONE);
        let (mut first_out, mut outward) = (vec![0; points.len() + 1], vec![0; links.len() - points.len()]);
        ids().for_each(|(_, &tail)| first_out[tail as usize] += 1);
        (1..first_out.len()).for_each(|vertex| first_out[vertex] += first_out[vertex - 1]);
        for (id, &tail) in ids().rev() {
            first_out[tail as usize] -= 1;
            outward[first_out[tail as usize] as usize] = id;
        }
        let (choices, links_of_choices, forgone) = Default::default();
        Self {
            roots,
            nearest: first_in[..points.len()].to_vec(),
            points,
            links,
            first_in,
            outward,
            first_out,
            choices,
            links_of_choices,
            file_edges,
            forgone,
            is_feasible: true,
        }
    }

    /// Works on the parts of a range, in their order. A country's are shared between all threads.
    pub fn in_parts<T: Send>(&self, all: Range<u32>, work: impl Fn(Range<u32>) -> T + Sync) -> Vec<T> {
        if self.file_edges < COUNTRY_EDGES {
            return vec![work(all)];
        }
        let size = all.len().div_ceil(16 * rayon::current_num_threads()).max(1);
        all.clone()
            .into_par_iter()
            .step_by(size)
            .map(|first| work(first..all.end.min(first + size as u32)))
            .collect()
    }

    pub fn link(&self, link: LinkId) -> &Link {
        &self.links[link as usize]
    }

    pub fn point(&self, vertex: Vertex) -> &Point {
        &self.points[vertex as usize]
    }

    pub fn is_root(&self, vertex: Vertex) -> bool {
        vertex < self.roots
    }

    /// All but the roots.
    pub fn vertices(&self) -> Range<Vertex> {
        self.roots..self.points.len() as Vertex
    }

    pub fn sites(&self) -> impl Iterator<Item = Vertex> {
        self.vertices().filter(|&vertex| self.point(vertex).is_site())
    }

    /// A root, which no link enters, always has it.
    pub fn absence(&self, vertex: Vertex) -> LinkId {
        self.first_in[vertex as usize]
    }

    pub fn prize(&self, vertex: Vertex) -> Cost {
        self.link(self.absence(vertex)).cost
    }

    pub fn ways_in(&self, vertex: Vertex) -> Range<LinkId> {
        self.absence(vertex) + 1..self.first_in[vertex as usize + 1]
    }

    /// The links that it can choose.
    pub fn options(&self, vertex: Vertex) -> Range<LinkId> {
        self.absence(vertex) + u32::from(self.point(vertex).is_required)..self.first_in[vertex as usize + 1]
    }

    pub fn ways_out(&self, vertex: Vertex) -> &[LinkId] {
        &self.outward[self.first_out[vertex as usize] as usize..self.first_out[vertex as usize + 1] as usize]
    }

    pub fn choice(&self, link: LinkId) -> u32 {
        self.choices[link as usize]
    }

    pub fn link_of_choice(&self, choice: u32) -> Option<LinkId> {
        self.links_of_choices.get(choice as usize).copied().filter(|&link| link != NONE)
    }

    /// Of a link that is no absence.
    pub fn edge(&self, link: LinkId) -> EdgeId {
        self.choice(link) / 2
    }

    pub fn links_of_edge(&self, edge: EdgeId) -> impl Iterator<Item = LinkId> {
        [2 * edge, 2 * edge + 1].into_iter().filter_map(|choice| self.link_of_choice(choice))
    }

    /// Its number in the file's graph.
    pub fn in_file(&self, vertex: Vertex) -> u32 {
        self.choice(self.absence(vertex)) - 2 * self.file_edges as u32
    }
}
