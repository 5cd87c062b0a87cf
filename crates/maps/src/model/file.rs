//! A draft as a file.

use super::draft::{Cost, Draft, Edge};
use super::form::{Form, LEAST_EDGES_IN_PIECES};
use super::in_pieces::InPieces;
use super::legend::Entry;
use super::limit::Routes;
use super::{order, stamp};
use crate::parallel::in_chunks;
use crate::read::site::Demand;
use std::fmt::{self, Write};
use std::io;
use steiner::format::Exchanges;

const END: &str = "END\n";
/// Most lines of a graph are shorter.
const LINE_BYTES: usize = 40;

impl Draft {
    pub fn file(&self, name: &str) -> String {
        String::from_utf8(self.bytes(name, Some(Form::Stp))).expect("only text was written")
    }

    pub fn bytes(&self, name: &str, form: Option<Form>) -> Vec<u8> {
        let mut file = Vec::new();
        self.write(name, form, &mut file).expect("memory takes any bytes");
        file
    }

    /// Returns how many bytes it has. With no `form` that goes by its size.
    pub fn write(&self, name: &str, form: Option<Form>, out: &mut dyn io::Write) -> io::Result<usize> {
        let is_wanted = form.map_or(self.edges.len() >= LEAST_EDGES_IN_PIECES, |form| form == Form::Pieces);
        match is_wanted.then(|| InPieces::of(self)).flatten() {
            Some(pieces) => pieces.write(name, out),
            // A text holds any number.
            None => self.write_text(name, out),
        }
    }

    fn write_text(&self, name: &str, out: &mut dyn io::Write) -> io::Result<usize> {
        let name: String = name.chars().filter(|&letter| letter != '"' && !letter.is_control()).collect();
        let ends = self.edges.iter().map(|edge| edge.ends.map(|end| end as u32 + 1));
        // The graph comes last, but the comments have its digest.
        let (order, graph) = rayon::join(|| order::comment(&self.legend, ends), || self.graph());
        let order = order.map(|line| line + "\n").unwrap_or_default();
        let head = format!(
            "33D32945 STP File, STP Format Version 1.0\n\nSECTION Comment\nName \"{name}\"\nCreator \"gridwise\"\n{order}"
        );
        let is_stamped =
            self.legend.iter().any(|entry| matches!(entry, Entry::Recipe(_) | Entry::VariantOf(_)));
        let stamp = is_stamped.then(|| stamp::line(&graph));
        let legend = in_chunks(&self.legend, |entries| lines(entries, |out, entry| writeln!(out, "{entry}")));
        let mut all = [head].into_iter().chain(legend).chain(stamp).chain([END.into()]).chain(graph);
        all.try_fold(0, |bytes, text| out.write_all(text.as_bytes()).map(|()| bytes + text.len()))
    }

    /// All that follows the comments, in blocks of whole lines.
    fn graph(&self) -> Vec<String> {
        let mut file = Vec::new();
        let head = format!("Graph\nNodes {}\nEdges {}", self.positions.len(), self.edges.len());
        add_section(&mut file, &head, &self.edges, |out, Edge { ends: [from, to], cost }| match cost {
            Cost::Units(units) => writeln!(out, "E {} {} {}", from + 1, to + 1, self.scale.amount(*units)),
            Cost::Exact(amount) => writeln!(out, "E {} {} {amount}", from + 1, to + 1),
        });
        let head = format!("Terminals\nTerminals {}", self.demands.len());
        add_section(&mut file, &head, &Vec::from_iter(&self.demands), |out, &(site, demand)| match demand {
            Demand::Required => writeln!(out, "T {}", site + 1),
            Demand::Prize(prize) => writeln!(out, "TP {} {prize}", site + 1),
            Demand::Root => writeln!(out, "RootP {}", site + 1),
        });
        let groups = Vec::from_iter(self.groups.iter());
        if !groups.is_empty() {
            let head = format!("Groups\nGroups {}", groups.len());
            add_section(&mut file, &head, &groups, |out, &site| writeln!(out, "G {}", site + 1));
        }
        if let Some(Routes { limit, lengths, allowances }) = &self.routes {
            let lengths = (0..self.edges.len()).map(|edge| (None, lengths.get(edge).copied().unwrap_or(0)));
            let lines =
                Vec::from_iter(lengths.chain(allowances.iter().map(|(site, &most)| (Some(*site), most))));
            add_section(
                &mut file,
                &format!("Routes\nLimit {limit}"),
                &lines,
                |out, (site, length)| match site {
                    Some(site) => writeln!(out, "A {} {length}", site + 1),
                    None => writeln!(out, "L {length}"),
                },
            );
        }
        if !self.protected.is_empty() {
            let shared = self.shared.iter().map(|(junction, trench)| (junction, Some(trench)));
            let lines = Vec::from_iter(self.protected.iter().map(|site| (site, None)).chain(shared));
            add_section(&mut file, "Protection", &lines, |out, &(vertex, trench)| match trench {
                Some(trench) => writeln!(out, "S {} {trench}", vertex + 1),
                None => writeln!(out, "P {}", vertex + 1),
            });
        }
        if let Some(Exchanges { capacities, premises, gates, yards }) = self.terms.section(&self.demands) {
            let counts = [('C', capacities), ('W', premises)].into_iter();
            let counts = counts
                .flat_map(|(key, all)| all.into_iter().map(move |(own, count)| (key, own, Some(count))));
            let gates = gates.into_iter().map(|gate| ('O', gate, None));
            let yards = yards.into_iter().map(|(yard, gate)| ('Y', yard, Some(gate + 1)));
            add_section(
                &mut file,
                "Exchanges",
                &Vec::from_iter(counts.chain(gates).chain(yards)),
                |out, line| match line {
                    (key, vertex, Some(number)) => writeln!(out, "{key} {} {number}", vertex + 1),
                    (key, vertex, None) => writeln!(out, "{key} {}", vertex + 1),
                },
            );
        }
        let placed = Vec::from_iter(self.positions.placed().map(|(vertex, _)| vertex as u32));
        if !placed.is_empty() {
            add_section(&mut file, "Coordinates", &placed, |out, &vertex| {
                let [x, y] = self.positions[vertex as usize].unwrap_or_default();
                writeln!(out, "DD {} {x} {y}", vertex + 1)
            });
        }
        file.push("\nEOF\n".into());
        file
    }
}

/// `head` is its title, and any lines before those of the items.
fn add_section<I: Sync>(
    file: &mut Vec<String>,
    head: &str,
    items: &[I],
    line: impl Fn(&mut String, &I) -> fmt::Result + Sync,
) {
    file.push(format!("\nSECTION {head}\n"));
    // A copy has no room to spare.
    file.extend(in_chunks(items, |items| lines(items, &line).as_str().to_owned()));
    file.push(END.into());
}

fn lines<I>(items: &[I], line: impl Fn(&mut String, &I) -> fmt::Result) -> String {
    let mut text = String::with_capacity(LINE_BYTES * items.len());
    items.iter().try_for_each(|item| line(&mut text, item)).expect("a string takes any text");
    text
}
