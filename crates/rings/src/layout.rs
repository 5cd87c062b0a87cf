//! A plan as a set of edges. A solution's bytes are its bitmap.

use proof::rings::Trenches;
use search::{Cost, Solution};

#[derive(Clone)]
pub struct Layout {
    pub has: Vec<bool>,
    pub cost: Cost,
}

impl Layout {
    /// `None` unless the checker takes them for a plan.
    pub fn new(map: &Trenches, has: Vec<bool>) -> Option<Self> {
        let layout = Self { has, cost: 0 };
        Some(Self { cost: map.cost_of(&layout.edges()).ok()?, ..layout })
    }

    pub fn of_edges(map: &Trenches, edges: &[u32]) -> Option<Self> {
        let mut has = vec![false; map.edges().len()];
        for &edge in edges {
            (!std::mem::replace(has.get_mut(edge as usize)?, true)).then_some(())?;
        }
        Self::new(map, has)
    }

    pub fn decode(map: &Trenches, bytes: &[u8]) -> Option<Self> {
        let bits = (0..8 * bytes.len() as u32).filter(|&bit| bytes[bit as usize / 8] >> (bit % 8) & 1 == 1);
        (bytes.len() == map.edges().len().div_ceil(8)).then(|| Self::of_edges(map, &Vec::from_iter(bits)))?
    }

    pub fn solution(&self) -> Solution {
        let byte = |bits: &[bool]| bits.iter().rev().fold(0, |byte, &bit| byte << 1 | u8::from(bit));
        Solution { cost: self.cost, bytes: self.has.chunks(8).map(byte).collect() }
    }

    pub fn edges(&self) -> Vec<u32> {
        (0..).zip(&self.has).filter(|(_, has)| **has).map(|(edge, _)| edge).collect()
    }
}
