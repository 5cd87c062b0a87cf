//! A node's relaxations, at one set of prices after another. The one that is under way can pause, and is saved with the rest.

use crate::forest::Forest;
use crate::map::Map;
use crate::prices::Prices;
use crate::relaxation::{Relaxation, Saved};
use search::{Cost, Failure};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
pub struct Rounds {
    pub prices: Prices,
    /// Of prices, with these.
    pub count: u32,
    pub solve: Solve,
}

pub enum Solve {
    Waiting(Option<Saved>),
    Begun(Box<Relaxation>),
}

impl Rounds {
    pub fn new(prices: Prices) -> Self {
        Self::resumed(prices, None)
    }

    pub fn resumed(prices: Prices, saved: Option<Saved>) -> Self {
        Self { prices, count: 1, solve: Solve::Waiting(saved) }
    }

    pub fn go_on(&mut self, prices: Prices) {
        *self = Self { count: self.count + 1, ..Self::new(prices) };
    }

    /// Begins the relaxation, or has it go on. The `hints` are a tree to begin with, and the cutoff.
    pub fn work(
        &mut self,
        map: &Map,
        hints: (Option<&Forest>, Cost),
        (threads, seed): (usize, u64),
    ) -> Result<(&Relaxation, &Prices), Failure> {
        if let Solve::Waiting(saved) = &mut self.solve {
            let begun =
                Relaxation::start(map, self.prices.node.clone(), hints, (threads, seed), saved.take())?;
            self.solve = Solve::Begun(begun.into());
        }
        let Solve::Begun(relaxation) = &mut self.solve else { unreachable!("it has just begun") };
        relaxation.grant(threads);
        Ok((relaxation, &self.prices))
    }

    pub fn begun(&mut self) -> Option<&mut Relaxation> {
        if let Solve::Begun(relaxation) = &mut self.solve { Some(relaxation) } else { None }
    }

    pub fn drop_proof(&mut self) {
        if let Solve::Waiting(Some(saved)) = &mut self.solve {
            saved.run.drop_proof();
        }
    }
}

impl Serialize for Solve {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Waiting(saved) => saved.serialize(serializer),
            Self::Begun(relaxation) => Some(relaxation.save()).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Solve {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Option::deserialize(deserializer).map(Self::Waiting)
    }
}
