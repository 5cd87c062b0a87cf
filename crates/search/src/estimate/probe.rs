//! A probe is a depth-first search that abandons subtrees at random. One that is kept with chance `p` counts
//! `1 / p` times, so every probe's total is unbiased, as in Knuth's estimator. The chances are chosen so that a
//! probe keeps about one node of each stratum, as in Chen's, which tames the variance on lopsided trees. A node is in
//! two strata: those of its depth and of its gap. Real trees are combs, whose spine only its wide gap gives away.

use crate::{Cost, Cursor, Decision, Expansion, mix};

const GAP_STRATA: f64 = 16.0;

/// What the probes of one subtree have learnt of its shape.
#[derive(Clone)]
pub struct Profile {
    /// The weight of all the nodes that probes have met in each stratum.
    by_depth: Vec<f64>,
    by_gap: Vec<f64>,
    root_gap: Option<Cost>,
    probes: u32,
    random: u64,
}

impl Profile {
    pub fn new(seed: u64) -> Self {
        Self { by_depth: Vec::new(), by_gap: Vec::new(), root_gap: None, probes: 0, random: mix(seed) }
    }
}

pub struct Probe {
    /// For each ancestor of the current node: its children's weight, and the one that is still to be visited.
    path: Vec<(f64, Option<Decision>)>,
    profile: Profile,
}

impl Probe {
    /// Of the subtree that the cursor has jumped to.
    pub fn new(profile: Profile) -> Self {
        Self { path: Vec::new(), profile: Profile { probes: profile.probes + 1, ..profile } }
    }

    /// How many of the subtree's nodes the current one stands for.
    pub fn weight(&self) -> f64 {
        self.path.last().map_or(1.0, |&(weight, _)| weight)
    }

    /// Moves on from the node that was just expanded, whose bound was `gap` below the cutoff. Returns false once the probe is over.
    pub fn advance(&mut self, expansion: Expansion, gap: Cost, cursor: &mut dyn Cursor) -> bool {
        if let Expansion::Split(decision) = expansion {
            let chance = self.chance_to_keep(gap);
            self.profile.random = self.profile.random.wrapping_add(1);
            if mix(self.profile.random) as f64 <= chance * u64::MAX as f64 {
                self.path.push((self.weight() / chance, Some(decision.complement())));
                cursor.descend(decision);
                return true;
            }
        }
        while let Some((_, other)) = self.path.last_mut() {
            cursor.ascend();
            if let Some(decision) = other.take() {
                cursor.descend(decision);
                return true;
            }
            self.path.pop();
        }
        false
    }

    pub fn into_profile(self) -> Profile {
        self.profile
    }

    /// The node's share of the weight that a probe brings to its rarer stratum, going by the probes so far.
    fn chance_to_keep(&mut self, gap: Cost) -> f64 {
        let (depth, weight) = (self.path.len(), self.weight());
        let Profile { by_depth, by_gap, root_gap, probes, .. } = &mut self.profile;
        let width = (gap as f64 / *root_gap.get_or_insert(gap.max(1)) as f64).min(1.0);
        let meet = |met: &mut Vec<f64>, stratum: usize| {
            met.resize(met.len().max(stratum + 1), 0.0);
            met[stratum] += weight;
            met[stratum]
        };
        let met = meet(by_depth, depth).min(meet(by_gap, (width * GAP_STRATA) as usize));
        (weight * f64::from(*probes) / met).min(1.0)
    }
}
