//! A draft as a file in [pieces].

use super::draft::{Cost, Draft};
use super::partition::Partition;
use crate::read::site::Demand;
use pieces::{Contents, Facts, Graph, Legend, MOST_COST, MOST_HEAD_BYTES};
use rayon::prelude::*;
use std::io::{self, Write};
use steiner::format::{Amount, Scale};

/// About 16,000 premises, so that a million keep 32 threads busy, and a piece's legend is a few megabytes.
const VERTICES_EACH: usize = 55_000;
/// A small map has a few pieces too, so that tests of it meet their borders.
const LEAST_PIECES: usize = 8;

/// A draft whose costs fit a word each.
pub struct InPieces<'a> {
    draft: &'a Draft,
    /// The finest place that any cost or prize needs, as a reader of the text would find it.
    scale: Scale,
    /// Most vertices come after it.
    last_site: Option<&'a usize>,
}

impl<'a> InPieces<'a> {
    /// `None` if a cost has too many digits, or the notes are too long.
    pub fn of(draft: &'a Draft) -> Option<Self> {
        let prizes = || {
            draft
                .demands
                .values()
                .filter_map(|own| if let Demand::Prize(prize) = own { Some(prize) } else { None })
        };
        let finest = draft.edges.par_iter().map(|edge| draft.amount(&edge.cost).places()).max();
        let own = Self {
            draft,
            last_site: draft.demands.keys().next_back(),
            scale: Scale { places: prizes().map(Amount::places).chain(finest).max().unwrap_or(0) },
        };
        let head = draft
            .legend
            .par_iter()
            .filter(|entry| entry.is_of_the_head())
            .map(|entry| entry.to_string().len() as u64 + 1);
        let fits = draft.terms.capacities.is_empty()
            && draft.edges.par_iter().all(|edge| own.cost(&edge.cost).is_some())
            && prizes().all(|prize| own.units(prize).is_some())
            && head.sum::<u64>() <= MOST_HEAD_BYTES;
        fits.then_some(own)
    }

    fn units(&self, amount: &Amount) -> Option<u64> {
        amount.units(self.scale).filter(|&units| units <= MOST_COST)
    }

    fn cost(&self, cost: &Cost) -> Option<u64> {
        match *cost {
            Cost::Units(units @ ..=MOST_COST) if self.scale == self.draft.scale => Some(units),
            _ => self.units(&self.draft.amount(cost)),
        }
    }

    /// Returns how many bytes it has.
    pub fn write(&self, name: &str, out: &mut dyn Write) -> io::Result<usize> {
        let draft = self.draft;
        let partition = Partition::of(draft, VERTICES_EACH.min(draft.positions.len() / LEAST_PIECES + 1));
        let facts = Facts {
            name: name.into(),
            vertices: draft.positions.len() as u32,
            decimals: self.scale.places,
            limit: draft.routes.as_ref().map(|routes| routes.limit),
            is_of_roads: draft.legend.iter().any(|entry| entry.site().is_some()),
        };
        let legend = |list: usize| {
            let (numbers, mut text) = (Vec::from_iter(partition.entries.of_piece(list)), Vec::new());
            numbers.iter().for_each(|&number| draft.legend[number as usize].write_line(&mut text));
            Legend { numbers, text }
        };
        let contents = |piece| {
            let vertices = partition.vertices.of_piece(piece);
            let edges = partition.edges.of_piece(piece).map(|number| self.edge(number)).collect();
            Contents {
                graph: Graph {
                    edges,
                    sites: vertices.clone().filter_map(|vertex| self.site(vertex)).collect(),
                },
                places: vertices
                    .filter_map(|vertex| Some((vertex, draft.positions[vertex as usize]?)))
                    .collect(),
                legend: legend(piece),
            }
        };
        let (rest, head) = (legend(partition.pieces), legend(partition.pieces + 1));
        pieces::write(facts, [&head, &rest], partition.pieces, contents, out)
    }

    fn edge(&self, number: u32) -> pieces::Edge {
        let edge = &self.draft.edges[number as usize];
        let length = self.draft.routes.as_ref().and_then(|routes| routes.lengths.get(number as usize));
        pieces::Edge {
            number,
            ends: edge.ends.map(|end| end as u32),
            cost: self.cost(&edge.cost).expect("every cost fits"),
            length: length.copied().unwrap_or(0),
        }
    }

    fn site(&self, vertex: u32) -> Option<pieces::Site> {
        let (draft, own) = (self.draft, &(vertex as usize));
        let demand =
            (Some(own) <= self.last_site).then(|| draft.demands.get(own)).flatten().map(
                |demand| match demand {
                    Demand::Required => pieces::Demand::Required,
                    Demand::Prize(prize) => {
                        pieces::Demand::Prize(self.units(prize).expect("every prize fits"))
                    }
                    Demand::Root => pieces::Demand::Root,
                },
            );
        let (is_group, is_protected) = (draft.groups.contains(own), draft.protected.contains(own));
        let allowance = draft.routes.as_ref().and_then(|routes| routes.allowances.get(own).copied());
        let gate = draft.terms.gates.get(own).or(draft.terms.yards.get(own)).map(|&gate| gate as u32);
        let trench = draft.shared.get(own).copied().filter(|_| !draft.protected.is_empty());
        (demand.is_some() || is_group || is_protected || allowance.or(gate).or(trench).is_some())
            .then_some(pieces::Site { vertex, demand, is_group, is_protected, allowance, gate, trench })
    }
}
