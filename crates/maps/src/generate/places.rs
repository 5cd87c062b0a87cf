//! Where the towns and the junctions are.

use crate::earth::{self, Position};
use rand::Rng;
use rand_distr::StandardNormal;
use rand_pcg::Pcg64;

/// With 6,000 towns the country is about the size of Germany, and lies there. Its area follows the towns.
const CENTRE: Position = [10.4, 51.2];
const KM_PER_ROOT_TOWN: [f64; 2] = [7.0, 9.5];
const TOWNS_PER_CITY: usize = 100;
/// The share of places that lie around a city.
const URBAN: f64 = 0.6;

pub struct Country {
    /// The cities come first, largest first.
    pub towns: Vec<Position>,
    pub cities: usize,
    size_km: [f64; 2],
}

impl Country {
    pub fn new(towns: usize, random: &mut Pcg64) -> Self {
        let size_km = KM_PER_ROOT_TOWN.map(|km| (km * (towns as f64).sqrt()).min(4000.0));
        let mut country = Self { towns: vec![], cities: towns.div_ceil(TOWNS_PER_CITY), size_km };
        while country.towns.len() < towns {
            let is_city = country.towns.len() < country.cities;
            country.towns.push(if is_city { country.anywhere(random) } else { country.settlement(random) });
        }
        country
    }

    /// Most junctions are close to a town.
    pub fn junction(&self, random: &mut Pcg64) -> Position {
        if random.random() {
            return self.settlement(random);
        }
        near(self.towns[random.random_range(0..self.towns.len())], 2.0, random)
    }

    fn anywhere(&self, random: &mut Pcg64) -> Position {
        moved(CENTRE, self.size_km.map(|km| km * random.random_range(-0.5..0.5)))
    }

    /// A city's pull falls with its rank, as in Zipf's law.
    fn settlement(&self, random: &mut Pcg64) -> Position {
        if !random.random_bool(URBAN) {
            return self.anywhere(random);
        }
        let rank = (self.cities as f64 + 1.0).powf(random.random());
        near(self.towns[(rank as usize).min(self.cities) - 1], 30.0 / rank.powf(0.3), random)
    }
}

pub fn near(centre: Position, spread_km: f64, random: &mut Pcg64) -> Position {
    moved(centre, [(); 2].map(|()| spread_km * random.sample::<f64, _>(StandardNormal)))
}

/// To about a metre.
fn moved([longitude, latitude]: Position, [east_km, north_km]: [f64; 2]) -> Position {
    let degree_km = earth::kilometres([0.0, 0.0], [0.0, 1.0]);
    let position =
        [longitude + east_km / degree_km / latitude.to_radians().cos(), latitude + north_km / degree_km];
    position.map(|degrees| (degrees * 1e5).round() / 1e5)
}
