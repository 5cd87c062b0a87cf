//! An area, or a window of the map, as an instance of its own. Its vertex 0 stands for all that feeds it.

use crate::map::{MUST, NONE, Vertex};
use search::{Cost, Solution};
use serde::{Deserialize, Serialize};
use std::fmt::Write;

pub const ROOT: Vertex = 0;

#[derive(Default, Serialize, Deserialize)]
pub struct Subproblem {
    /// For each vertex after the root.
    pub vertices: Vec<Site>,
    /// Sorted, with the lower end first, and with none in parallel.
    #[serde(with = "crate::columns::edges")]
    pub edges: Vec<([Vertex; 2], Cost)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Site {
    /// `None` if it must be served.
    prize: Option<Cost>,
    is_group: bool,
}

impl Site {
    pub fn new(prize: Cost, is_group: bool) -> Self {
        Self { prize: (prize != MUST).then_some(prize), is_group }
    }
}

impl Subproblem {
    pub fn site_count(&self) -> usize {
        self.vertices.iter().filter(|site| site.prize != Some(0)).count()
    }

    /// A junction's prize is stated as a group with two drops: a free one there, and one to the root at the prize.
    /// These are the junction, the group and the prize.
    fn stand_ins(&self) -> impl Iterator<Item = (Vertex, Vertex, Cost)> {
        let junctions = (1..).zip(&self.vertices).filter(|(_, site)| !site.is_group);
        let prized = junctions.filter_map(|(vertex, site)| Some((vertex, site.prize.filter(|&it| it > 0)?)));
        prized.zip(self.vertices.len() as Vertex + 1..).map(|((vertex, prize), group)| (vertex, group, prize))
    }

    /// What the plan with these parents costs.
    pub fn cost(&self, parents: &[Vertex]) -> Cost {
        let cost = |((vertex, site), &parent): ((Vertex, &Site), &Vertex)| {
            let ends = [vertex.min(parent), vertex.max(parent)];
            let edge = self.edges.binary_search_by_key(&ends, |edge| edge.0).ok();
            edge.map(|edge| self.edges[edge].1).or(site.prize).unwrap_or(MUST)
        };
        (1..).zip(&self.vertices).zip(parents).map(cost).fold(0, Cost::saturating_add)
    }

    /// Each vertex's parent in a solution of the `instance` that was read from its file.
    pub fn parents(&self, instance: &steiner::Instance, solution: &Solution) -> Option<Vec<Vertex>> {
        let count = self.vertices.len() + 1;
        let ends = instance.edges_of(&solution.bytes)?.into_iter().map(|(from, to, _)| [from - 1, to - 1]);
        let ends = Vec::from_iter(ends.filter(|ends| ends.iter().all(|&end| (end as usize) < count)));
        Some(directed(count, &ends).split_off(1))
    }

    /// That plan as the section that comes before a file.
    pub fn start(&self, parents: &[Vertex]) -> Vec<u8> {
        let own = (1..).zip(parents).filter(|(_, parent)| **parent != NONE).map(|(at, &parent)| [at, parent]);
        let drop = |(at, group, _)| [group, if parents[at as usize - 1] == NONE { ROOT } else { at }];
        steiner::format::start::write(
            own.chain(self.stand_ins().map(drop)).map(|ends| ends.map(|end| end + 1)),
        )
    }

    /// The checker writes an area's file too, and takes a receipt only for those very bytes.
    pub fn file(&self) -> String {
        let (mut edges, mut sites, mut groups) = (self.edges.clone(), Vec::new(), Vec::new());
        for (vertex, site) in (1..).zip(&self.vertices) {
            groups.extend(site.is_group.then_some(vertex));
            sites.extend(
                site.prize.is_none_or(|prize| prize > 0 && site.is_group).then_some((vertex, site.prize)),
            );
        }
        for (junction, group, prize) in self.stand_ins() {
            edges.extend([([junction, group], 0), ([ROOT, group], prize)]);
            sites.push((group, None));
            groups.push(group);
        }
        edges.sort();
        let count = 1 + self.vertices.len() + self.stand_ins().count();
        let mut text = format!("SECTION Graph\nNodes {count}\nEdges {}\n", edges.len());
        edges.iter().for_each(|([a, b], cost)| _ = writeln!(text, "E {} {} {cost}", a + 1, b + 1));
        _ = write!(text, "END\nSECTION Terminals\nTerminals {}\nRootP 1\n", sites.len());
        for (vertex, prize) in sites {
            _ = match prize {
                Some(prize) => writeln!(text, "TP {} {prize}", vertex + 1),
                None => writeln!(text, "T {}", vertex + 1),
            };
        }
        _ = write!(text, "END\nSECTION Groups\nGroups {}\n", groups.len());
        groups.iter().for_each(|group| _ = writeln!(text, "G {}", group + 1));
        text + "END\nEOF\n"
    }
}

/// Each vertex's parent on a way from the root along these edges.
fn directed(vertices: usize, edges: &[[Vertex; 2]]) -> Vec<Vertex> {
    let (mut last, mut earlier) = (vec![NONE; vertices], Vec::with_capacity(2 * edges.len()));
    for (end, &vertex) in (0..).zip(edges.as_flattened()) {
        earlier.push(std::mem::replace(&mut last[vertex as usize], end));
    }
    let (mut parents, mut due) = (vec![NONE; vertices], vec![ROOT]);
    parents[ROOT as usize] = ROOT;
    while let Some(vertex) = due.pop() {
        let mut end = last[vertex as usize];
        while end != NONE {
            let other = edges.as_flattened()[end as usize ^ 1];
            if parents[other as usize] == NONE {
                parents[other as usize] = vertex;
                due.push(other);
            }
            end = earlier[end as usize];
        }
    }
    parents
}
