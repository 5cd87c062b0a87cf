//! What is left of a part at one node of the search, with undo.

use crate::graph::{Edge, EdgeId, Graph, Vertex};
use search::{Cost, Decision};
use std::ops::Range;

/// The numbers of edges that a tree may have, before any decision on that.
pub const ANY_COUNT: Range<u32> = 0..u32::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Free,
    /// A terminal, or a vertex that the tree has to hold.
    In,
    Out,
}

/// An edge with at least one open arc. Arc 0 leads to `ends[0]`, and arc 1 to `ends[1]`.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub ends: [Vertex; 2],
    pub edge: EdgeId,
    pub cost: Cost,
}

#[derive(Clone, Copy)]
enum Change {
    Decided(Vertex),
    Counted(u32, u32),
    Closed(EdgeId, u8),
    Dropped(Link),
}

/// The trees of a node are the arborescences from `root` that use open arcs, hold all that is `In`, and have one of
/// the `edge_counts`.
pub struct Subgraph {
    pub root: Vertex,
    status: Vec<Status>,
    edge_counts: Range<u32>,
    open: Vec<[bool; 2]>,
    links: Vec<Link>,
    trail: Vec<Change>,
    /// Some `Out` vertex may still have links.
    is_untidy: bool,
}

impl Subgraph {
    pub fn new(graph: &Graph, root: Vertex) -> Self {
        let status = |vertex| if graph.is_terminal(vertex) { Status::In } else { Status::Free };
        let link = |(edge, &Edge { ends, cost })| Link { ends, edge, cost };
        Self {
            root,
            status: (0..graph.vertex_count() as Vertex).map(status).collect(),
            edge_counts: ANY_COUNT,
            open: graph.edges().iter().map(|edge| edge.ends.map(|head| head != root)).collect(),
            links: (0..).zip(graph.edges()).map(link).collect(),
            trail: Vec::new(),
            is_untidy: false,
        }
    }

    pub fn statuses(&self) -> &[Status] {
        &self.status
    }

    pub fn status(&self, vertex: Vertex) -> Status {
        self.status[vertex as usize]
    }

    pub fn edge_counts(&self) -> Range<u32> {
        self.edge_counts.clone()
    }

    /// The decision that the tree has at least so many edges. Such variables come after the vertices.
    pub fn at_least(&self, edges: u32) -> Decision {
        Decision::new(self.status.len() as u32 + edges, true)
    }

    /// In no particular order.
    pub fn links(&self) -> &[Link] {
        &self.links
    }

    pub fn open_arcs(&self, edge: EdgeId) -> [bool; 2] {
        self.open[edge as usize]
    }

    pub fn vertices(&self, wanted: Status) -> impl Iterator<Item = Vertex> {
        (0..).zip(&self.status).filter(move |&(_, &status)| status == wanted).map(|(vertex, _)| vertex)
    }

    /// False if the decision contradicts what is known. The links stay until [`Self::tidy`].
    pub fn decide(&mut self, decision: Decision) -> bool {
        let wanted = if decision.included() { Status::In } else { Status::Out };
        let Some(status) = self.status.get_mut(decision.variable() as usize) else {
            let (count, Range { start, end }) =
                (decision.variable() - self.status.len() as u32, self.edge_counts());
            self.trail.push(Change::Counted(start, end));
            self.edge_counts =
                if decision.included() { start.max(count)..end } else { start..end.min(count) };
            return !self.edge_counts.is_empty();
        };
        if *status == Status::Free {
            *status = wanted;
            self.is_untidy |= wanted == Status::Out;
            self.trail.push(Change::Decided(decision.variable()));
        }
        *status == wanted
    }

    /// Closes the arcs for which `is_useless(link's index, link, arc)` holds, and those of `Out` vertices.
    pub fn close_arcs(&mut self, is_useless: impl Fn(usize, &Link, usize) -> bool) {
        let mut kept = 0;
        for index in 0..self.links.len() {
            let link = self.links[index];
            let is_cut_off = link.ends.iter().any(|&end| self.status[end as usize] == Status::Out);
            let open = &mut self.open[link.edge as usize];
            for (arc, open) in open.iter_mut().enumerate() {
                if *open && (is_cut_off || is_useless(index, &link, arc)) {
                    *open = false;
                    self.trail.push(Change::Closed(link.edge, arc as u8));
                }
            }
            if *open == [false; 2] {
                self.trail.push(Change::Dropped(link));
            } else {
                self.links[kept] = link;
                kept += 1;
            }
        }
        self.links.truncate(kept);
        self.is_untidy = false;
    }

    /// Drops the links of `Out` vertices.
    pub fn tidy(&mut self) {
        if self.is_untidy {
            self.close_arcs(|_, _, _| false);
        }
    }

    pub fn checkpoint(&self) -> usize {
        self.trail.len()
    }

    pub fn undo(&mut self, checkpoint: usize) {
        for change in self.trail.drain(checkpoint..) {
            match change {
                Change::Decided(vertex) => self.status[vertex as usize] = Status::Free,
                Change::Counted(start, end) => {
                    self.edge_counts = self.edge_counts.start.min(start)..self.edge_counts.end.max(end)
                }
                Change::Closed(edge, arc) => self.open[edge as usize][arc as usize] = true,
                Change::Dropped(link) => {
                    self.is_untidy |= link.ends.iter().any(|&end| self.status[end as usize] == Status::Out);
                    self.links.push(link);
                }
            }
        }
    }

    /// The links as a plain graph whose terminals are the `In` vertices.
    pub fn to_graph(&self) -> Graph {
        let links =
            self.links.iter().filter(|link| link.ends.iter().all(|&end| self.status(end) != Status::Out));
        let edges = links.map(|link| Edge { ends: link.ends, cost: link.cost }).collect();
        Graph::new(self.status.len(), edges, self.vertices(Status::In).collect())
    }
}
