//! Which sites of two plans are the same. An id alone does not say, since it may be only the number of a row.

use crate::earth;
use crate::hashing::HashMap;
use crate::join::{Crowded, Index};
use crate::read::gis::write::Row;
use rayon::prelude::*;

/// A site that keeps an id of its own may have been surveyed anew, or have another outline.
const MOVED_METRES: f64 = 100.0;

pub fn id(site: &Row) -> Option<String> {
    site.fields.text(&["site", "town", "id"])
}

/// For each plan, which of its sites the other has too. Two are the same within so many metres, and none has two twins.
pub fn find([a, b]: [&[&Row]; 2], metres: f64) -> Result<[Vec<bool>; 2], Crowded> {
    let mut has_twin = [vec![false; a.len()], vec![false; b.len()]];
    let ids = Vec::from_par_iter(b.par_iter().map(|site| id(site)));
    let by_id: HashMap<_, _> = ids.iter().map(Option::as_deref).zip(0..).collect();
    let namesake = |(own, site): (usize, &&Row)| Some([own, *by_id.get(&Some(id(site)?.as_str()))?]);
    let namesakes = Vec::from_par_iter(a.par_iter().enumerate().filter_map(namesake));
    let apart = |[own, other]: [usize; 2]| earth::metres(a[own].polyline[0], b[other].polyline[0]);
    let join = |has_twin: &mut [Vec<bool>; 2], [own, other]: [usize; 2]| {
        if !has_twin[0][own] && !has_twin[1][other] {
            (has_twin[0][own], has_twin[1][other]) = (true, true);
        }
    };
    let near = Vec::from_par_iter(namesakes.par_iter().copied().filter(|&pair| apart(pair) <= metres));
    near.into_iter().for_each(|pair| join(&mut has_twin, pair));

    let left = (0..b.len()).filter(|&other| !has_twin[1][other]);
    let left = Index::new(left.map(|other| ([b[other].polyline[0]; 2], other))).for_wide_searches();
    for (own, site) in a.iter().enumerate() {
        if has_twin[0][own] {
            continue;
        }
        let near = left.around(site.polyline[0], metres)?.into_iter().filter(|&other| !has_twin[1][other]);
        let nearest = near.map(|other| (apart([own, other]), other)).min_by(|x, y| x.0.total_cmp(&y.0));
        if let Some((_, other)) = nearest.filter(|nearest| nearest.0 <= metres) {
            join(&mut has_twin, [own, other]);
        }
    }

    // A row's number is also its name, unless it was given one.
    let is_given = |site: &Row| {
        id(site).is_some_and(|id| id.parse::<u32>().is_err() || site.fields.text(&["name"]) != Some(id))
    };
    let has_moved = |&pair: &[usize; 2]| {
        let names = [a[pair[0]], b[pair[1]]].map(|site| site.fields.text(&["name"]));
        is_given(a[pair[0]]) && names[0] == names[1] && apart(pair) <= MOVED_METRES
    };
    let single = namesakes.into_iter().filter(|&[own, other]| !has_twin[0][own] && !has_twin[1][other]);
    Vec::from_iter(single.filter(has_moved)).into_iter().for_each(|pair| join(&mut has_twin, pair));
    Ok(has_twin)
}
