//! Which cable two plans have in common. A cable that both have as it is stands for no other, so a neighbour's drop hides none.

use super::cover::{Cover, Part};
use super::drawing::is_drop;
use super::surplus::{self, Spans};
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
    kinds: [Kind; 2],
    metres: f64,
}

struct Kind {
    /// Of each plan.
    covers: [Cover; 2],
    /// By plan and cable.
    surplus: HashMap<(usize, usize), Spans>,
}

impl Overlap {
    /// `own_sites` are the ids of those that only that plan serves.
    pub fn new(
        plans: [&[Row]; 2],
        own_sites: &[HashSet<String>; 2],
        is_of_one_map: bool,
    ) -> Result<Self, Crowded> {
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
        let metres = if is_of_one_map { ROUNDING_METRES } else { SAME_METRES };
        let of_kind = |of_drops: bool| {
            let open = [(0, &firsts), (1, &seconds)].map(|(side, keys)| {
                let is_open = |&own: &usize| matches[side][own] == Match::ByPlace && keys[own].0 == of_drops;
                Vec::from_iter((0..keys.len()).filter(is_open))
            });
            let lines = [0, 1]
                .map(|side| Vec::from_iter(open[side].iter().map(|&own| &plans[side][own].polyline[..])));
            // A drop is straight.
            let corner = if of_drops { ROUNDING_METRES } else { metres };
            let cover = |side: usize| Cover::new(lines[side].iter().copied());
            let (covers, spans) =
                rayon::join(|| [0, 1].map(cover), || surplus::of([&lines[0], &lines[1]], metres, corner));
            let spans = spans?.into_iter().zip(open).enumerate().flat_map(|(side, (spans, open))| {
                open.into_iter().map(move |own| (side, own)).zip(spans).filter(|own| !own.1.is_empty())
            });
            Ok::<_, Crowded>(Kind { covers, surplus: spans.collect() })
        };
        let (cables, drops) = rayon::join(|| of_kind(false), || of_kind(true));
        Ok(Self { kinds: [cables?, drops?], matches, metres })
    }

    /// Cuts a plan's cable of this number where it joins or leaves the other plan.
    pub fn split(&self, side: usize, number: usize, cable: &Row) -> Result<Vec<Part>, Crowded> {
        match self.matches[side][number] {
            Match::ByPlace => {
                let Kind { covers, surplus } = &self.kinds[usize::from(is_drop(cable))];
                let surplus = surplus.get(&(side, number)).map_or(&[][..], Vec::as_slice);
                covers[1 - side].split_but_for(&cable.polyline, self.metres, surplus)
            }
            whole => Ok(vec![Part { polyline: cable.polyline.clone(), is_covered: whole == Match::Same }]),
        }
    }
}
