//! Writes an instance as a SteinLib file. Vertices are numbered from 0 here, and from 1 there.

use crate::earth::Position;
use steiner::format::Scale;

pub struct Outline<'a> {
    pub name: &'a str,
    pub vertices: usize,
    pub scale: Scale,
    pub terminals: &'a [usize],
}

impl Outline<'_> {
    /// The last vertices need have no position.
    pub fn file(
        &self,
        comments: impl Iterator<Item = String>,
        edges: impl ExactSizeIterator<Item = ([usize; 2], u64)>,
        positions: impl Iterator<Item = Position>,
    ) -> String {
        let name: String =
            self.name.chars().filter(|&letter| letter != '"' && !letter.is_control()).collect();
        let mut file = "33D32945 STP File, STP Format Version 1.0\n".to_owned();
        let mut section = |title: &str, head: &[String], body: &mut dyn Iterator<Item = String>| {
            file += &format!("\nSECTION {title}\n");
            file.extend(head.iter().cloned().chain(body).map(|line| line + "\n"));
            file += "END\n";
        };
        section("Comment", &[format!("Name \"{name}\""), "Creator \"gridwise\"".into()], &mut { comments });
        let sizes = [format!("Nodes {}", self.vertices), format!("Edges {}", edges.len())];
        let edge = |([from, to], cost): ([usize; 2], u64)| {
            format!("E {} {} {}", from + 1, to + 1, self.scale.format(cost))
        };
        section("Graph", &sizes, &mut edges.map(edge));
        let count = [format!("Terminals {}", self.terminals.len())];
        section("Terminals", &count, &mut self.terminals.iter().map(|vertex| format!("T {}", vertex + 1)));
        let place = |([longitude, latitude], vertex): (Position, usize)| {
            format!("DD {vertex} {longitude} {latitude}")
        };
        section("Coordinates", &[], &mut positions.zip(1..).map(place));
        file + "\nEOF\n"
    }
}
