//! When two sites are the same, for a comparison and for the fees of a later phase. An id alone does not say, since it may be
//! only the number of a row.

use crate::earth::{self, Position};
use crate::hashing::HashMap;
use crate::join::{Crowded, Index};
use crate::read::gis::Fields;

/// Two cables, or two sites, are the same where they are this close. Two surveys of one differ by about as much.
pub const SAME_METRES: f64 = 3.0;
/// A site that keeps an id of its own may have been surveyed anew, or have another outline.
const MOVED_METRES: f64 = 100.0;

/// What a site is known by.
#[derive(Clone)]
pub struct Identity {
    pub id: Option<String>,
    pub name: Option<String>,
    pub at: Position,
}

pub fn id(site: &Fields) -> Option<String> {
    site.text(&["site", "town", "id"])
}

pub fn may_be_a_rows_number(id: &str) -> bool {
    id.parse::<u32>().is_ok()
}

impl Identity {
    /// Of a plan's site.
    pub fn of(site: &Fields, at: Position) -> Self {
        Self { id: id(site), name: site.text(&["name"]), at }
    }

    /// A row's number is also its name, unless it was given one.
    fn is_given(&self) -> bool {
        self.id.as_deref().is_some_and(|id| !may_be_a_rows_number(id) || self.name != self.id)
    }

    fn millimetres(&self, other: &Self) -> u64 {
        if self.at == other.at { 0 } else { (1e3 * earth::metres(self.at, other.at)) as u64 }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Sign {
    Id,
    Place,
    GivenName,
}

/// The surest first, each with how far apart the two may be.
const SIGNS: [(Sign, f64); 5] = [
    (Sign::Id, 0.0),
    (Sign::Place, 0.0),
    (Sign::Id, SAME_METRES),
    (Sign::Place, SAME_METRES),
    (Sign::GivenName, MOVED_METRES),
];

/// The pairs of a site and an earlier one that are the same. None has two twins, so a fee pays for no neighbour.
pub fn find(sites: &[Identity], earlier: &[Identity]) -> Result<Vec<[usize; 2]>, Crowded> {
    let by_id: HashMap<_, _> =
        earlier.iter().zip(0..).filter_map(|(own, twin)| Some((own.id.as_ref()?, twin))).collect();
    let (mut left, mut pairs) = (Vec::from_iter(0..sites.len()), Vec::new());
    let mut is_taken = vec![false; earlier.len()];
    for (sign, metres) in SIGNS {
        let mut points = HashMap::<_, Vec<usize>>::default();
        for twin in (0..earlier.len()).rev().filter(|&twin| sign == Sign::Place && !is_taken[twin]) {
            points.entry(earth::key(earlier[twin].at)).or_default().push(twin);
        }
        let places =
            Index::new(points.values().map(|all| ([earlier[all[0]].at; 2], all[0]))).for_wide_searches();
        for number in std::mem::take(&mut left) {
            let site = &sites[number];
            let is_near = |twin: &usize| site.millimetres(&earlier[*twin]) as f64 <= 1e3 * metres;
            let twin = if sign == Sign::Place {
                let first_free = |one: usize| {
                    let all = points.get_mut(&earth::key(earlier[one].at))?;
                    while all.pop_if(|twin| is_taken[*twin]).is_some() {}
                    all.last().copied()
                };
                let near = places.around(site.at, SAME_METRES)?.into_iter().filter(is_near);
                near.filter_map(first_free).min_by_key(|&twin| (site.millimetres(&earlier[twin]), twin))
            } else {
                let fits =
                    |twin: usize| sign == Sign::Id || (site.is_given() && site.name == earlier[twin].name);
                let namesake = site.id.as_ref().and_then(|id| by_id.get(id).copied());
                namesake.filter(|twin| is_near(twin) && !is_taken[*twin] && fits(*twin))
            };
            match twin {
                Some(twin) => {
                    is_taken[twin] = true;
                    pairs.push([number, twin]);
                }
                None => left.push(number),
            }
        }
    }
    Ok(pairs)
}
