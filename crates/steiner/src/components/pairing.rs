//! Finds the pairs of sets whose subtrees may meet at a vertex.

use super::level::{Set, Split};
use super::listing::Listed;
use search::Cost;
use std::ops::Range;

/// What the two subtrees may cost at most, for one partner of the present set.
#[derive(Clone, Copy, Default)]
struct Partner {
    turn: u32,
    limits: [Cost; 2],
    between: [Cost; 2],
}

pub(super) struct Pairer<'a> {
    listed: Listed<'a>,
    sizes: [usize; 2],
    partners: Vec<Partner>,
    /// For each terminal, a turn and its price to that turn's set by each rule.
    reaches: Vec<(u32, [Cost; 2])>,
}

impl<'a> Pairer<'a> {
    pub fn new(listed: Listed<'a>, sizes: [usize; 2]) -> Self {
        let partners = vec![Partner::default(); listed.level(sizes[1]).sets.len()];
        Self { listed, sizes, partners, reaches: vec![(0, [0; 2]); listed.ground.graph.terminals().len()] }
    }

    pub fn splits(&mut self, places: Range<usize>) -> Vec<Split> {
        let [larger, smaller] = self.sizes.map(|size| self.listed.level(size));
        let mut splits = Vec::new();
        for place in places {
            let (set, turn) = (&larger.sets[place], place as u32 + 1);
            let before = if self.sizes[0] == self.sizes[1] { place as u32 } else { u32::MAX };
            for own in set.labels.iter().filter(|own| !self.listed.ground.graph.is_terminal(own.key)) {
                for other in smaller.at(own.key).iter().take_while(|other| other.key < before) {
                    if self.partners[other.key as usize].turn != turn {
                        self.partners[other.key as usize] = self.meet(turn, set, &smaller.sets[other.key as usize]);
                    }
                    let partner = &mut self.partners[other.key as usize];
                    if own.cost <= partner.limits[0] && other.cost <= partner.limits[1] {
                        partner.limits = [0; 2];
                        let (size, places) = (self.sizes[0] as u32, [place as u32, other.key]);
                        splits.push(Split { size, places, between: partner.between });
                    }
                }
            }
        }
        splits
    }

    fn meet(&mut self, turn: u32, set: &Set, other: &Set) -> Partner {
        let rules = self.listed.rules;
        let mut between = [Cost::MAX; 2];
        for &member in &other.members {
            let reach = &mut self.reaches[member as usize];
            if reach.0 != turn {
                *reach = (turn, rules.map(|rule| rule.prices.to_set(member, &set.members)));
            }
            // Only a shared terminal has no bottleneck.
            if reach.1[0] == 0 {
                return Partner { turn, ..Partner::default() };
            }
            between = [0, 1].map(|rule| between[rule].min(reach.1[rule]));
        }
        let limit = |set: &Set, rule: usize| set.worth[rule] + between[rule] + rules[rule].slack;
        Partner { turn, between, limits: [set, other].map(|set| limit(set, 0).min(limit(set, 1))) }
    }
}
