//! Tells the checker where zero-half cuts come from. Most never get a dual, so each is told only once it has one.

use super::chains::Chains;
use super::digraph::{Arc, Digraph};
use super::row::{Kind, Row};
use super::witness::ends_of;
use crate::graph::Graph;
use proof::format::{Dual, Inequality, Premise};
use rustc_hash::FxHashMap;

/// The rows that the checker has been told on the way to a node.
#[derive(Clone, Default)]
pub(super) struct Inequalities {
    /// By their names.
    places: FxHashMap<u64, u32>,
    count: u32,
}

impl Inequalities {
    /// Adds the rounded rows' prices to the dual, which must then be noted.
    pub fn price(
        &mut self,
        graph: &Graph,
        (digraph, chains): (&Digraph, Option<&Chains>),
        rows: &[Row],
        prices: &[u64],
        dual: &mut Dual,
    ) {
        let priced = rows.iter().zip(prices).filter(|&(row, &price)| price > 0 && !row.parts().is_empty());
        let told: Vec<_> = priced
            .map(|(row, &price)| (self.tell(graph, (digraph, chains), row, &mut dual.inequalities), price))
            .collect();
        dual.prices = told.into_iter().map(|(place, price)| (self.after(place), price)).collect();
    }

    fn after(&self, place: u32) -> u32 {
        self.count - 1 - place
    }

    fn tell(
        &mut self,
        graph: &Graph,
        (digraph, chains): (&Digraph, Option<&Chains>),
        row: &Row,
        new: &mut Vec<Inequality>,
    ) -> u32 {
        if let Some(&place) = self.places.get(&row.name) {
            return place;
        }
        let is_alive = |arc: &&Arc| digraph.alive[**arc as usize];
        let inequality = if let Kind::Cut(sink) = row.kind {
            Inequality::Cut {
                sink,
                arcs: row.plus().iter().filter(is_alive).map(|&arc| ends_of(graph, arc)).collect(),
            }
        } else {
            let is_inequality = |part: &&Row| matches!(part.kind, Kind::Cut(_) | Kind::Rounded(_));
            row.parts()
                .iter()
                .filter(is_inequality)
                .for_each(|part| _ = self.tell(graph, (digraph, chains), part, new));
            let (mut premises, feed) = (vec![], |arc| Premise::Feed(ends_of(graph, arc)));
            for part in row.parts() {
                match part.kind {
                    Kind::Cut(_) | Kind::Rounded(_) => {
                        premises.push(Premise::Earlier(self.after(self.places[&part.name])))
                    }
                    Kind::Balance(vertex) => premises.push(Premise::Balance(vertex)),
                    Kind::Feed(arc) => premises.push(feed(arc)),
                    Kind::Falls(first, second) => {
                        let between = chains
                            .iter()
                            .flat_map(|chains| chains.around(first).1)
                            .take_while(|&&arc| arc != second);
                        premises.extend(between.copied().chain([second]).map(feed));
                    }
                    Kind::Single(vertex) => premises.push(Premise::Single(vertex)),
                }
            }
            let terms = [(row.plus(), 1), (row.minus(), -1)].into_iter().flat_map(|(arcs, sign)| {
                let runs = arcs.chunk_by(Arc::eq).filter(move |run| is_alive(&&run[0]));
                runs.map(move |run| (ends_of(graph, run[0]), sign * run.len() as i16))
            });
            Inequality::Half { premises, terms: terms.collect() }
        };
        new.push(inequality);
        self.places.insert(row.name, self.count);
        self.count += 1;
        self.count - 1
    }
}
