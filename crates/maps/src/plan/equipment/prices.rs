//! What a cable for so many fibres costs, and a cabinet for so many premises.

use crate::amounts::float;
use crate::plan::catalogue::{Catalogue, Kind, Model};

/// A model, by its place in the catalogue.
#[derive(Clone, Copy)]
pub struct Offer {
    pub model: usize,
    pub capacity: usize,
    pub price: f64,
}

pub struct Prices {
    pub cabinets: Vec<Offer>,
    pub splitters: Vec<Offer>,
    /// The cheapest for one fibre, for two, and so on.
    cables: Vec<Offer>,
    pub feeder: Offer,
    pub feeder_fibre: Offer,
    /// All splitters' ways are multiples of this.
    step: usize,
}

/// The cheapest splitters for each number of steps, at one distance from the exchange: their cost, and the last of them.
#[derive(Default)]
pub struct Splitting(Vec<(f64, usize)>);

impl Prices {
    pub fn of(catalogue: &Catalogue) -> Self {
        let offer = |(model, own): (usize, &Model)| Offer {
            model,
            capacity: own.capacity as usize,
            price: float(&own.price()),
        };
        let all = |kind| Vec::from_iter(catalogue.of(kind).map(offer));
        let (sizes, splitters) = (all(Kind::Cable), all(Kind::Splitter));
        let cheapest = |fibres: usize| {
            let fitting = sizes.iter().filter(|own| own.capacity >= fibres);
            fitting
                .min_by(|one, other| {
                    one.price.total_cmp(&other.price).then(one.capacity.cmp(&other.capacity))
                })
                .copied()
        };
        let divides_all = |step: &usize| splitters.iter().all(|own| own.capacity % step == 0);
        Self {
            cabinets: all(Kind::Cabinet),
            cables: (1..).map_while(cheapest).collect(),
            feeder: all(Kind::Feeder)[0],
            feeder_fibre: all(Kind::FeederFibre)[0],
            step: (1..=splitters[0].capacity).rfind(divides_all).unwrap_or(1),
            splitters,
        }
    }

    /// `None` for no fibres, and for more than the largest has.
    pub fn cable(&self, fibres: usize) -> Option<Offer> {
        self.cables.get(fibres.checked_sub(1)?).copied()
    }

    pub fn most_fibres(&self) -> usize {
        self.cables.len()
    }

    /// Each splitter needs a fibre of so many `metres`, so the best mix depends on those.
    pub fn split(&self, premises: usize, metres: f64, Splitting(table): &mut Splitting) {
        let most = self.cabinets.iter().map(|own| own.capacity).max().unwrap_or(0).min(premises);
        table.clear();
        table.push((0.0, 0));
        for steps in 1..=most.div_ceil(self.step) {
            let with = |(place, own): (usize, &Offer)| {
                let rest = table[steps.saturating_sub(own.capacity / self.step)].0;
                (rest + own.price + self.feeder_fibre.price * metres, place)
            };
            let best =
                self.splitters.iter().enumerate().map(with).min_by(|one, other| one.0.total_cmp(&other.0));
            table.extend(best);
        }
    }

    /// Each way to fill one cabinet that no other beats, the smallest first.
    pub fn fillings(&self, Splitting(table): &Splitting, all: &mut Vec<Offer>) {
        all.clear();
        for cabinet in &self.cabinets {
            for (steps, (cost, _)) in
                table.iter().enumerate().skip(1).take(cabinet.capacity.div_ceil(self.step))
            {
                all.push(Offer {
                    capacity: cabinet.capacity.min(steps * self.step),
                    price: cabinet.price + cost,
                    ..*cabinet
                });
            }
        }
        all.sort_by(|one, other| other.capacity.cmp(&one.capacity).then(one.price.total_cmp(&other.price)));
        all.dedup_by(|smaller, larger| smaller.price >= larger.price);
        all.reverse();
    }

    /// The models of the splitters for so many premises, in order.
    pub fn splitters_for(&self, premises: usize, metres: f64) -> Vec<usize> {
        let (mut splitting, mut models, mut steps) =
            (Splitting::default(), Vec::new(), premises.div_ceil(self.step));
        self.split(premises, metres, &mut splitting);
        while steps > 0 {
            let last = self.splitters[splitting.0[steps].1];
            models.push(last.model);
            steps = steps.saturating_sub(last.capacity / self.step);
        }
        models.sort_unstable();
        models
    }
}
