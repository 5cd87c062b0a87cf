//! A draft as a SteinLib file.

use super::draft::{Cost, Draft, Edge};
use super::legend::Entry;
use super::{order, stamp};
use crate::parallel::in_chunks;
use crate::read::site::Demand;
use std::fmt::{self, Write};

impl Draft {
    pub fn file(&self, name: &str) -> String {
        let name: String = name.chars().filter(|&letter| letter != '"' && !letter.is_control()).collect();
        let mut file = "33D32945 STP File, STP Format Version 1.0\n".to_owned();
        let head = format!("Comment\nName \"{name}\"\nCreator \"gridwise\"");
        let ends = self.edges.iter().map(|edge| edge.ends.map(|end| end as u32 + 1));
        let head =
            order::comment(&self.legend, ends).into_iter().fold(head, |head, line| head + "\n" + &line);
        add_section(&mut file, &head, &self.legend, |out, entry| writeln!(out, "{entry}"));
        let graph = file.len();
        let head = format!("Graph\nNodes {}\nEdges {}", self.positions.len(), self.edges.len());
        add_section(&mut file, &head, &self.edges, |out, Edge { ends: [from, to], cost }| match cost {
            Cost::Units(units) => writeln!(out, "E {} {} {}", from + 1, to + 1, self.scale.format(*units)),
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
        let places = Vec::from_iter(self.positions.placed().map(|(vertex, at)| (vertex + 1, at)));
        if !places.is_empty() {
            add_section(&mut file, "Coordinates", &places, |out, (vertex, [x, y])| {
                writeln!(out, "DD {vertex} {x} {y}")
            });
        }
        file += "\nEOF\n";
        if self.legend.iter().any(|entry| matches!(entry, Entry::Recipe(_) | Entry::VariantOf(_))) {
            stamp::add(&mut file, graph);
        }
        file
    }
}

/// `head` is its title, and any lines before those of the items.
fn add_section<I: Sync>(
    file: &mut String,
    head: &str,
    items: &[I],
    line: impl Fn(&mut String, &I) -> fmt::Result + Sync,
) {
    let lines = |items: &[I]| {
        let mut text = String::new();
        items.iter().try_for_each(|item| line(&mut text, item)).expect("a string takes any text");
        text
    };
    file.extend(["\nSECTION ", head, "\n"]);
    file.extend(in_chunks(items, lines));
    file.push_str("END\n");
}
