//! Which cable two plans have in common. A cable that both have as it is stands for no other, so a neighbour's drop hides none.

use super::cover::{Cover, Part};
use super::drawing::is_drop;
use super::twins::SAME_METRES;
use crate::earth;
use crate::hashing::{HashMap, HashSet};
use crate::join::Crowded;
use crate::read::gis::write::Row;
use rayon::prelude::*;

/// Between two plans on the very same roads. A path beside a street is then another way.
const ROUNDING_METRES: f64 = 0.05;

#[derive(Clone, Copy, PartialEq)]
enum Match {
    Same,
    /// It is the drop of a site that the other plan does not serve.
    None,
    ByPlace,
}

pub struct Overlap {
    /// For each plan's cables.
    matches: [Vec<Match>; 2],
    /// Of those that are matched by place: the drops apart, since one may run beside a road without being that road.
    covers: [[Cover; 2]; 2],
    metres: f64,
}

impl Overlap {
    /// `own_sites` are the ids of those that only that plan serves.
    pub fn new(plans: [&[Row]; 2], own_sites: &[HashSet<String>; 2], is_of_one_map: bool) -> Self {
        let key = |cable: &Row| {
            let mut keys = Vec::from_iter(cable.polyline.iter().copied().map(earth::key));
            if keys.first() > keys.last() {
                keys.reverse();
            }
            (is_drop(cable), keys)
        };
        let [firsts, seconds] = plans.map(|cables| Vec::from_par_iter(cables.par_iter().map(key)));
        let mut matches = [0, 1].map(|side| {
            let is_own =
                |cable: &Row| cable.fields.text(&["site"]).is_some_and(|id| own_sites[side].contains(&id));
            let kind =
                |cable: &Row| if is_drop(cable) && is_own(cable) { Match::None } else { Match::ByPlace };
            Vec::from_par_iter(plans[side].par_iter().map(kind))
        });
        let mut unmatched = HashMap::<_, Vec<usize>>::default();
        firsts.iter().enumerate().for_each(|(number, key)| unmatched.entry(key).or_default().push(number));
        for (second, key) in seconds.iter().enumerate() {
            if let Some(first) = unmatched.get_mut(key).and_then(Vec::pop) {
                (matches[0][first], matches[1][second]) = (Match::Same, Match::Same);
            }
        }
        let covers = |side: usize, keys: &[(bool, _)]| {
            [false, true].map(|of_drops| {
                let is_open =
                    |&number: &usize| matches[side][number] == Match::ByPlace && keys[number].0 == of_drops;
                Cover::new((0..keys.len()).filter(is_open).map(|number| &plans[side][number].polyline[..]))
            })
        };
        let covers = rayon::join(|| covers(0, &firsts), || covers(1, &seconds)).into();
        Self { matches, covers, metres: if is_of_one_map { ROUNDING_METRES } else { SAME_METRES } }
    }

    /// Cuts a plan's cable of this number where it joins or leaves the other plan.
    pub fn split(&self, side: usize, number: usize, cable: &Row) -> Result<Vec<Part>, Crowded> {
        match self.matches[side][number] {
            Match::ByPlace => {
                self.covers[1 - side][usize::from(is_drop(cable))].split(&cable.polyline, self.metres)
            }
            whole => Ok(vec![Part { polyline: cable.polyline.clone(), is_covered: whole == Match::Same }]),
        }
    }
}
