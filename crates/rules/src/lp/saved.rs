//! What another machine needs to go on from an LP.

use crate::forest::Forest;
use crate::network::{NONE, Network, Part, Vertex};
use crate::row::Cut;
use proof::routes::excerpt::{Row, SHIFT, Terms};
use proof::routes::renumbered;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct SavedCut {
    pub cut: Cut,
    pub dual: f64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct SavedLp {
    pub cuts: Vec<SavedCut>,
    /// For each link, the dual of its feed, and its value.
    pub feeds: Vec<f64>,
    pub values: Vec<f32>,
    /// In rounds.
    pub age: u32,
}

impl SavedLp {
    /// With no duals, and the values of a plan.
    pub fn at(network: &Network, start: &Forest) -> Self {
        let mut values = vec![0.0; network.links.len()];
        network.vertices().for_each(|vertex| values[start.chosen[vertex as usize] as usize] = 1.0);
        Self { cuts: Vec::new(), feeds: vec![0.0; values.len()], values, age: 0 }
    }

    /// Whether it can be used without a panic.
    pub fn fits(&self, network: &Network) -> bool {
        let is_dual = |dual: f64| dual.is_finite() && dual >= 0.0;
        [self.values.len(), self.feeds.len()] == [network.links.len(); 2]
            && self.values.iter().all(|value| value.is_finite())
            && self.feeds.iter().zip(&network.links).all(|(&dual, link)| {
                is_dual(dual) && (dual == 0.0 || network.vertices().contains(&link.tail))
            })
            && self.cuts.iter().all(|own| own.cut.fits(network) && is_dual(own.dual))
    }

    /// With these rows of the excerpt that the part is of. `None` unless they fit.
    pub fn with_rows(mut self, part: &Part, rows: &[Row]) -> Option<Self> {
        let place = |site: Vertex| part.vertices.binary_search(&site).map_or(NONE, |own| own as Vertex);
        let link = |choice: u32| part.numbers.get(choice as usize).copied().unwrap_or(NONE);
        for Row { terms, price } in rows {
            let dual = *price as f64 / f64::from(1 << SHIFT);
            match renumbered(terms, place, link) {
                Terms::Feed(link) => *self.feeds.get_mut(link as usize)? = dual,
                Terms::Cut(site, links) => self.cuts.push(SavedCut { cut: Cut::plain(site, links), dual }),
            }
        }
        self.fits(&part.network).then_some(self)
    }

    /// The other way round. A price loses the digits that would only make it larger on its way.
    pub fn into_rows(self, part: &Part) -> Vec<Row> {
        let feeds = self.feeds.into_iter().zip(0..).map(|(dual, link)| (Terms::Feed(link), dual));
        let cuts = self
            .cuts
            .into_iter()
            .filter(|own| own.cut.margin == 1)
            .map(|SavedCut { cut, dual }| (Terms::Cut(cut.site, cut.links), dual));
        let row = |(terms, dual): (Terms, f64)| Row {
            terms: renumbered(&terms, |site| part.vertices[site as usize], |link| part.links[link as usize]),
            price: (f64::from_bits((dual.to_bits() + (1 << 36)) >> 37 << 37) * f64::from(1 << SHIFT)) as u64,
        };
        feeds.chain(cuts).filter(|own| own.1 > 0.0).map(row).filter(|own| own.price > 0).collect()
    }
}
