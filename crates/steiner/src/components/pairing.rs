//! Finds the sets whose subtrees may meet a given set's at a vertex.
//!
//! A tree can drop either half, join that half's terminals again, and join them to the other half by a bottleneck.
//! Two subtrees meet only if neither costs more than that.

use super::level::{Level, Split};
use super::survey::{Survey, ToSet};
use crate::tuning::{WORK_PER_LOOKUP, WORK_PER_READ};
use search::Cost;

pub(super) struct Pairer {
    to_set: ToSet,
    /// For each set of the smaller size, its bottleneck to the present one plus 1. That is 0 if it is not known, and
    /// 1 if nothing more is wanted of the two.
    between: Vec<Cost>,
    partners: Vec<u32>,
}

impl Pairer {
    pub fn new(survey: &Survey) -> Self {
        Self { to_set: ToSet::new(survey.terminals.len()), between: Vec::new(), partners: Vec::new() }
    }

    /// Adds the splits of one set of the larger size with those of the smaller, and returns its work.
    pub fn pair(&mut self, survey: &Survey, levels: [&Level; 2], index: u32, splits: &mut Vec<Split>) -> u64 {
        let (set, smaller) = (levels[0].sets.get(index), levels[1]);
        let sizes = levels.map(|level| level.sets.size as u16);
        let end = if sizes[0] == sizes[1] { index } else { u32::MAX };
        self.to_set.forget();
        self.between.resize(self.between.len().max(smaller.sets.count()), 0);
        let mut meetings = 0;
        for own in set.labels {
            let others = smaller.at(own.key);
            meetings += 2 + others.len() as u64;
            for other in others.iter().take_while(|other| other.key < end) {
                let known = &mut self.between[other.key as usize];
                if *known == 0 {
                    let members = smaller.sets.members(other.key).iter();
                    let mut each = members.map(|&member| self.to_set.get(survey, set.members, member));
                    let least = each.try_fold(Cost::MAX, |least, next| (next > 0).then(|| least.min(next)));
                    *known = 1 + least.unwrap_or(0);
                    self.partners.push(other.key);
                }
                let between = *known - 1;
                if between > 0
                    && own.cost <= set.worth + between
                    && other.cost <= smaller.sets.worth(other.key) + between
                    && !survey.graph.is_terminal(own.key)
                {
                    *known = 1;
                    splits.push(Split { sizes, indices: [index, other.key], between });
                }
            }
        }
        let work = WORK_PER_READ * meetings + WORK_PER_LOOKUP * self.partners.len() as u64;
        self.partners.drain(..).for_each(|partner| self.between[partner as usize] = 0);
        work
    }
}
