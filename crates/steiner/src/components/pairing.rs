//! Finds the sets whose subtrees may meet a given set's at a vertex.
//!
//! A tree can drop either half, join that half's terminals again, and join them to the other half by a bottleneck.
//! Two subtrees meet only if neither costs more than that.

use super::footprints::Footprint;
use super::level::{Level, Split};
use super::survey::{Survey, ToSet};
use crate::tuning::{WORK_PER_LOOKUP, WORK_PER_READ};
use search::Cost;

pub(super) struct Pairer {
    to_set: ToSet,
    /// The sets of the smaller size whose footprints may meet the present one's, and whether each is among them.
    partners: Vec<u32>,
    is_partner: Vec<bool>,
    /// By junction, the present set's label, or `Cost::MAX`.
    costs: Vec<Cost>,
}

impl Pairer {
    pub fn new(survey: &Survey) -> Self {
        let (to_set, costs) =
            (ToSet::new(survey.terminals.len()), vec![Cost::MAX; survey.graph.vertex_count()]);
        Self { to_set, partners: Vec::new(), is_partner: Vec::new(), costs }
    }

    /// Adds the splits of one set of the larger size with those of the smaller, and returns its work.
    pub fn pair(&mut self, survey: &Survey, levels: [&Level; 2], index: u32, splits: &mut Vec<Split>) -> u64 {
        let (count, mut reads) = self.find_partners(levels, index);
        if count == 0 {
            return WORK_PER_READ * reads as u64;
        }
        let (set, sizes) =
            (levels[0].sets.get(index), [levels[0].sets.size as u16, levels[1].sets.size as u16]);
        self.to_set.forget();
        for own in set.labels.iter().filter(|own| !survey.graph.is_terminal(own.key)) {
            self.costs[own.key as usize] = own.cost;
        }
        for &partner in &self.partners[..count] {
            self.is_partner[partner as usize] = false;
            let (other, mut between) = (levels[1].sets.get(partner), Cost::MAX);
            for &member in other.members {
                between = between.min(self.to_set.get(survey, set.members, member));
            }
            let (own_most, most) = (set.worth + between, other.worth + between);
            let mut labels = other.labels.iter();
            if between > 0
                && labels.any(|label| self.costs[label.key as usize] <= own_most && label.cost <= most)
            {
                splits.push(Split { sizes, indices: [index, partner], between });
            }
            reads += (other.labels.len() - labels.len()) / 2;
        }
        set.labels.iter().for_each(|own| self.costs[own.key as usize] = Cost::MAX);
        WORK_PER_READ * (reads + set.labels.len()) as u64 + WORK_PER_LOOKUP * count as u64
    }

    /// Returns how many there are, and its reads.
    fn find_partners(&mut self, [larger, smaller]: [&Level; 2], index: u32) -> (usize, usize) {
        let (end, mut reads) = (if larger.sets.size == smaller.sets.size { index } else { u32::MAX }, 0);
        self.is_partner.resize(self.is_partner.len().max(smaller.sets.count()), false);
        self.partners.resize(self.is_partner.len() + 1, 0);
        let mut count = 0;
        for own in larger.footprints.by_set.at(index) {
            let others = smaller.footprints.by_cell.at(own.key);
            reads += 8 + others.len() / 8;
            for some in others.chunks(u64::BITS as usize) {
                let bit = |other: &Footprint| u64::from(own.members & other.members == 0);
                let mut disjoint = some.iter().rev().fold(0, |bits, other| 2 * bits + bit(other));
                while disjoint != 0 {
                    let other = &some[disjoint.trailing_zeros() as usize];
                    disjoint &= disjoint - 1;
                    let is_known = &mut self.is_partner[other.key as usize];
                    let is_new = (own.vertices & other.vertices != 0) & (other.key < end) & !*is_known;
                    // Written always and kept only if new, which spares a branch that cannot be predicted.
                    self.partners[count] = other.key;
                    count += usize::from(is_new);
                    *is_known |= is_new;
                }
            }
        }
        (count, reads)
    }
}
