//! Seeded maps like a carrier's: towns of uneven density, a road graph, existing ducts, flat tariffs, and
//! dense city cores that make the search hard.

mod cores;
mod places;
mod roads;

use crate::read::site::Demand;
use crate::towns::network::{Network, Town};
use rand::SeedableRng;
use rand_pcg::Pcg64;

/// The same recipe always gives the same map.
#[derive(Clone, Copy, Debug)]
pub struct Recipe {
    pub seed: u64,
    /// At least one.
    pub towns: usize,
    pub junctions: usize,
    /// At most one for each town. The rest of the map, and each core, do not depend on how many there are.
    pub cores: usize,
    /// The size of each core, from 1. Each step makes its search several times longer.
    pub hardness: usize,
}

pub struct Generated {
    /// A SteinLib file.
    pub file: String,
    pub summary: String,
}

impl Recipe {
    pub fn generate(&self) -> Generated {
        let random = &mut Pcg64::seed_from_u64(self.seed);
        let country = places::Country::new(self.towns, random);
        let town = |(number, &position)| Town {
            id: format!("T{number}"),
            name: format!("Town {number}"),
            position,
            demand: Some(Demand::Required),
        };
        let mut network = Network::new((1..).zip(&country.towns).map(town).collect());
        network.junctions = (0..self.junctions).map(|_| country.junction(random)).collect();
        roads::lay(&mut network, country.cities, random);
        cores::add(&mut network, self.cores.min(self.towns), self.hardness, random);
        let Self { seed, towns, junctions, cores, hardness } = self;
        let note = format!(
            "An invented map: gridwise generate --seed {seed} --towns {towns} --junctions {junctions} --cores {cores} --hardness {hardness}"
        );
        Generated { summary: network.summary(), file: network.draft(vec![note]).file(&format!("map-{seed}")) }
    }
}
