//! Seeded maps like a carrier's: towns of uneven density, a road graph, existing ducts, flat tariffs, and
//! dense city cores that make the search hard.

mod cores;
mod places;
mod roads;

use crate::limits;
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
        self.protecting(0)
    }

    /// The same map, in which so many of the towns need two routes.
    pub fn protecting(&self, count: usize) -> Generated {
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
        let note = if count > 0 { format!("{note} --protect {count}") } else { note };
        let (summary, mut draft) = (network.summary(), network.draft(vec![note]));
        draft.protected.extend(rand::seq::index::sample(random, *towns, count.min(*towns)));
        limits::impose(&mut draft, None, Default::default())
            .expect("every town must be served, so any can stand for an exchange");
        Generated { summary, file: draft.file(&format!("map-{seed}")) }
    }
}
