//! A pool of good trees that differ from each other (after Pajor, Uchoa and Werneck 2018), and
//! neighbourhoods that recombine them (Danna, Rothberg and Le Pape 2005; Rothberg 2007).

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use search::{Cost, Decision};

use crate::tuning::{ELITE_LIKENESS, ELITE_TREES};

pub struct Member {
    pub cost: Cost,
    /// Whether each vertex is in the tree.
    pub vertices: Vec<bool>,
}

#[derive(Default)]
pub struct Elite {
    members: Vec<Member>,
}

impl Elite {
    pub fn least_cost(&self) -> Cost {
        self.members.iter().map(|member| member.cost).min().unwrap_or(Cost::MAX)
    }

    /// A newcomer competes with the nearest member if they are alike, and else with the worst.
    pub fn admit(&mut self, newcomer: Member) {
        let distance =
            |member: &Member| member.vertices.iter().zip(&newcomer.vertices).filter(|(a, b)| a != b).count();
        let size = newcomer.vertices.iter().filter(|&&inside| inside).count();
        let rival = match self.members.iter().map(distance).zip(0..).min() {
            Some((distance, index)) if distance * ELITE_LIKENESS <= size => Some(index),
            _ if self.members.len() < ELITE_TREES => None,
            _ => (0..ELITE_TREES).max_by_key(|&index| self.members[index].cost),
        };
        match rival {
            Some(index) if newcomer.cost <= self.members[index].cost => self.members[index] = newcomer,
            Some(_) => {}
            None => self.members.push(newcomer),
        }
    }

    /// Decisions to start a dive with. They keep part of one tree, or most of what two share, or rule out
    /// most of what none of a few uses; or there are none.
    pub fn suggest(&self, random: &mut Pcg64Mcg) -> Vec<Decision> {
        let (parents, included, share) = match random.random_range(0..10) {
            _ if self.members.is_empty() => return Vec::new(),
            0..3 => (1, true, random.random_range(0.0..0.5)),
            3..6 if self.members.len() > 2 => (2, true, 0.7),
            6..9 if self.members.len() > 2 => (random.random_range(2..=6), false, 0.9),
            _ => return Vec::new(),
        };
        let parents: Vec<&Member> = (0..parents).map(|_| self.better_of_two(random)).collect();
        let agreed = |&vertex: &usize| parents.iter().all(|parent| parent.vertices[vertex] == included);
        let chosen = (0..parents[0].vertices.len()).filter(agreed).filter(|_| random.random_bool(share));
        chosen.map(|vertex| Decision::new(vertex as u32, included)).collect()
    }

    fn better_of_two(&self, random: &mut Pcg64Mcg) -> &Member {
        let [one, other] = [(); 2].map(|()| &self.members[random.random_range(0..self.members.len())]);
        if one.cost <= other.cost { one } else { other }
    }
}
