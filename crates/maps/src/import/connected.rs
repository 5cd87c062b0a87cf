//! The sites that an earlier plan served. They have paid for their connections.

use crate::ImportError;
use crate::earth::{self, Position};
use crate::hashing::{HashMap, HashSet};
use crate::join::Index;
use crate::read::gis::{self, Dataset, Feature, Geometry, Purpose, Reader, Shape, is_of_plan};
use crate::read::site::Site;

/// Two surveys of one site differ by about as much.
const SAME_METRES: f64 = 3.0;

/// A customer of the earlier plan.
struct Earlier {
    id: Option<String>,
    at: Position,
    is_served: bool,
}

/// By their places. A plan's cables alone name the sites that have drops.
pub fn mark(
    sites: &mut [Site],
    file: &Dataset,
    cables: &[(Geometry, Feature)],
    reader: Reader,
) -> Result<(), ImportError> {
    let mut earlier = Vec::new();
    if gis::may_hold_sites_too(file) {
        // A layer of duct may have any points beside it, or several layers of them.
        for feature in reader.read(file, Purpose::Sites).unwrap_or_default() {
            let fields = feature.attributes.fields();
            let is_customer = is_of_plan(&fields) && fields.flag("source") != Some(true);
            let point =
                feature.geometry.ok().flatten().filter(|own| is_customer && own.shape == Shape::Point);
            if let Some((point, is_served)) = point.zip(fields.flag("served")) {
                earlier.push(Earlier { id: fields.text(&["site"]), at: point.parts[0][0], is_served });
            }
        }
    }
    let drops = cables.iter().filter(|_| earlier.is_empty()).map(|(_, cable)| cable.attributes.fields());
    let ids: HashSet<_> = drops.filter(is_of_plan).filter_map(|drop| drop.text(&["site"])).collect();
    sites.iter_mut().for_each(|site| site.is_connected |= ids.contains(&site.id));
    for [site, twin] in twins(sites, &earlier)? {
        sites[site].is_connected |= earlier[twin].is_served;
    }
    Ok(())
}

/// Each earlier customer is one site at most, so its fee pays for no neighbour. An id may be only a row's number, so the very place
/// counts before it.
fn twins(sites: &[Site], earlier: &[Earlier]) -> Result<Vec<[usize; 2]>, ImportError> {
    let by_id: HashMap<_, _> = earlier.iter().zip(0..).map(|(own, twin)| (own.id.as_ref(), twin)).collect();
    let mut points = HashMap::<_, Vec<usize>>::default();
    (0..earlier.len())
        .rev()
        .for_each(|twin| points.entry(earth::key(earlier[twin].at)).or_default().push(twin));
    let places = Index::new(points.values().map(|all| ([earlier[all[0]].at; 2], all[0]))).for_wide_searches();
    let customers = sites.iter().enumerate().filter(|(_, site)| !site.is_source);
    let mut left = Vec::from_iter(customers.filter_map(|(number, site)| Some((number, site.at?))));
    let (mut pairs, mut is_taken) = (Vec::new(), vec![false; earlier.len()]);
    for (metres, needs_id) in [(0.0, true), (0.0, false), (SAME_METRES, true), (SAME_METRES, false)] {
        for (site, at) in std::mem::take(&mut left) {
            let millimetres = |twin: usize| (1e3 * earth::metres(at, earlier[twin].at)) as u64;
            let is_near = |twin: &usize| millimetres(*twin) as f64 <= 1e3 * metres;
            let twin = if needs_id {
                by_id.get(&Some(&sites[site].id)).copied().filter(|twin| is_near(twin) && !is_taken[*twin])
            } else {
                let first_free = |one: usize| {
                    let all = points.get_mut(&earth::key(earlier[one].at))?;
                    while all.pop_if(|twin| is_taken[*twin]).is_some() {}
                    all.last().copied()
                };
                let near = places.around(at, SAME_METRES)?.into_iter().filter(is_near);
                near.filter_map(first_free).min_by_key(|&twin| (millimetres(twin), twin))
            };
            match twin {
                Some(twin) => {
                    is_taken[twin] = true;
                    pairs.push([site, twin]);
                }
                None => left.push((site, at)),
            }
        }
    }
    Ok(pairs)
}
