//! Constants that a model adds to a terminal's edges to make it a leaf, and that no user wants to see.
//!
//! `#toll 7 50000` before the Graph section says that vertex 7's edges cost 50000 more than they really do. Every tree
//! pays that, so the file is still a plain problem with the same optima, and only what is shown is less.
//!
//! Only release 0.2 wrote them, in `import` and in Python. In any other file such a line is a comment.

use super::line::Line;
use super::{Amount, Numbering, Scale};
use crate::graph::{Edge, Graph, TOO_DEAR};
use rustc_hash::FxHashMap;
use search::Cost;

const TOLL_PREFIX: &str = "#toll ";

/// Whole numbers, so that rounding leaves them alone. Vertices are in the file's own numbers.
#[derive(Default)]
pub struct Tolls {
    by_vertex: FxHashMap<u32, u64>,
    total: u64,
}

impl Tolls {
    /// Unless every tree must pay them all, they are mere comments, and costs are shown as the file has them.
    pub(crate) fn read(
        file: &[u8],
        accepted: Cost,
        graph: &Graph,
        numbering: &Numbering,
        scale: Scale,
    ) -> Self {
        let mut tolls = Self::of(head(file).filter_map(entry));
        // A job does not say which release accepted it, but the sum does.
        if accepted > 0 && tolls.in_units(scale) != accepted {
            tolls = Self::of(entries_as_in_0_2(file));
        }
        let has = |start: &[u8]| head(file).any(|line| line.starts_with(start));
        let is_imported = || has(br#"#map {"site""#) && !has(br#"#map {"recipe""#);
        let is_added = |&number: &u32| {
            numbering
                .vertex_of(number)
                .is_some_and(|at| at as usize + tolls.by_vertex.len() >= graph.vertex_count())
        };
        let is_of_python = file.starts_with(TOLL_PREFIX.as_bytes())
            && file.ends_with(b"\nEND\nEOF")
            && tolls.by_vertex.keys().all(is_added);
        let are_meant = tolls.total > 0 && (accepted > 0 || is_of_python || is_imported());
        if are_meant && tolls.are_unavoidable(graph, numbering, scale) { tolls } else { Self::default() }
    }

    fn of(entries: impl Iterator<Item = (u32, u64)>) -> Self {
        let by_vertex: FxHashMap<u32, u64> = entries.collect();
        Self { total: by_vertex.values().fold(0, |total, &toll| total.saturating_add(toll)), by_vertex }
    }

    /// What an answer must say. One line end more turns a file's tolls into comments, so that is said too.
    pub(crate) fn note(&self, file: &[u8]) -> Option<String> {
        match self.total {
            0 => head(file).find_map(entry).map(|_| {
                "Its `#toll` lines were read as comments, so nothing is taken off the costs.".into()
            }),
            total => Some(format!(
                "Costs are shown without the tolls that release 0.2 put into the file, {total} in all."
            )),
        }
    }

    /// Hang a tree from a vertex with no toll: then each terminal has an edge of its own, the one to its parent.
    fn are_unavoidable(&self, graph: &Graph, numbering: &Numbering, scale: Scale) -> bool {
        let unit = 10u64.checked_pow(scale.places).unwrap_or(u64::MAX);
        let toll = |vertex| self.by_vertex.get(&numbering.number_of(vertex)).map_or(0, |toll| toll * unit);
        let is_terminal = |number: &u32| numbering.vertex_of(*number).is_some_and(|at| graph.is_terminal(at));
        let leads_off_tolls = |&at: &u32| {
            toll(at) == 0
                || graph.neighbours(at).iter().all(|next| next.vertex == at || toll(next.vertex) == 0)
        };
        self.total.saturating_mul(unit) < TOO_DEAR
            && graph.terminals().len() > 1
            && self.by_vertex.keys().all(is_terminal)
            && graph.terminals().iter().any(leads_off_tolls)
            && graph.edges().iter().all(|&Edge { ends: [a, b], cost }| a == b || cost >= toll(a).max(toll(b)))
    }

    /// What every tree pays.
    pub fn total(&self) -> u64 {
        self.total
    }

    pub(crate) fn in_units(&self, scale: Scale) -> Cost {
        self.total.saturating_mul(10u64.checked_pow(scale.places).unwrap_or(0))
    }

    /// An edge between two tolled vertices carries only the greater toll.
    pub fn between(&self, from: u32, to: u32) -> u64 {
        [from, to].iter().filter_map(|end| self.by_vertex.get(end)).copied().max().unwrap_or(0)
    }

    /// An edge as it is shown.
    pub fn net(&self, (from, to, cost): (u32, u32, Amount)) -> (u32, u32, Amount) {
        (from, to, cost.less(self.between(from, to)))
    }
}

fn head(file: &[u8]) -> impl Iterator<Item = &[u8]> {
    let lines = memchr::memchr_iter(b'\n', file)
        .chain([file.len()])
        .scan(0, |start, end| Some(std::mem::replace(start, end + 1)..end));
    lines.map(|line| &file[line]).take_while(|line| !line.starts_with(b"E "))
}

fn entry(line: &[u8]) -> Option<(u32, u64)> {
    let words = str::from_utf8(line.strip_prefix(TOLL_PREFIX.as_bytes())?).ok()?;
    let (vertex, toll) = words.trim_ascii_end().split_once(' ')?;
    Some((vertex.parse().ok()?, toll.parse().ok()?))
}

/// It took a line's first two numbers, however they were spaced and whatever followed.
fn entries_as_in_0_2(file: &[u8]) -> impl Iterator<Item = (u32, u64)> {
    head(file).take_while(|line| !line.starts_with(b"e ")).filter_map(|line| {
        let mut line = Line::new(line.strip_prefix(TOLL_PREFIX.as_bytes())?);
        Some((line.integer("").ok()?.try_into().ok()?, line.integer("").ok()?))
    })
}

#[cfg(test)]
mod tests {
    use crate::{Instance, Settings};
    use search::Instance as _;

    #[test]
    fn only_what_every_tree_pays_is_a_toll() {
        let graph = "SECTION Graph\nNodes 3\nEdges 2\nE 1 2 104.5\nE 2 3 100\nEND\n";
        for (tolls, terminals, offset) in [
            ("#toll 1 100\n#toll 3 100", [1, 3], 2000),
            ("#toll 1 105", [1, 3], 0),
            ("#toll 2 100", [1, 3], 0),
            ("#toll 1 100\n#toll 2 100", [1, 2], 0),
            ("#toll 1 100", [1, 1], 0),
            ("#toll 1 99999999999999999999", [1, 3], 0),
        ] {
            let [one, other] = terminals;
            let file = format!(
                "#map {{\"site\":{{}}}}\n{tolls}\n{graph}SECTION Terminals\nTerminals 2\nT {one}\nT {other}\nEND\n"
            );
            assert_eq!(
                Instance::parse(file.as_bytes(), Settings::default()).unwrap().offset(),
                offset,
                "{tolls}"
            );
        }
    }
}
