//! A demand point is one vertex, unless connections have fees. Then one flat may pay and the next not, so each *party* has a vertex:
//! the sites that are on the same terms, or all that owe no fee. A customer that is kept takes no new neighbour along.

use super::draft::Draft;
use crate::hashing::HashMap;
use crate::read::site::Site;
use crate::roads::points::together;
use rayon::prelude::*;

/// Gives each site its party's vertex, and that its demand. `vertices` are those of the sites' points, which an exchange or else the
/// first party keeps. Returns the other parties of each point that has any.
pub fn split(
    sites: &mut [Site],
    vertices: &[Option<usize>],
    draft: &mut Draft,
) -> HashMap<usize, Vec<usize>> {
    let (mut parties, mut others) = (HashMap::default(), HashMap::<_, Vec<_>>::default());
    let mut first_terms = vec![None; draft.positions.len()];
    let mut demands = vec![None; draft.positions.len()];
    let (exchanges, rest): (Vec<_>, Vec<_>) =
        (0..sites.len()).into_par_iter().partition(|&site| sites[site].is_source);
    for number in exchanges.into_iter().chain(rest) {
        let (site, point) = (&mut sites[number], &vertices[number]);
        site.vertex = None;
        let Some(point) = *point else { continue };
        let terms = (site.fee.is_some() || site.is_kept).then(|| {
            Box::new((
                site.prize().map(ToString::to_string),
                site.is_required || site.is_kept,
                site.is_protected,
                site.premises(),
            ))
        });
        let vertex = match &mut first_terms[point] {
            Some(first) if *first != terms => *parties.entry((point, terms)).or_insert_with(|| {
                let vertex = draft.add_vertex(draft.positions[point]);
                others.entry(point).or_default().push(vertex);
                vertex
            }),
            first => {
                *first = Some(terms);
                point
            }
        };
        site.vertex = Some(vertex as u32 + 1);
        demands.resize(draft.positions.len(), None);
        demands[vertex] = demands[vertex].take().into_iter().chain(site.demand()).reduce(together);
    }
    draft.demands =
        demands.into_iter().enumerate().filter_map(|(vertex, own)| Some((vertex, own?))).collect();
    others
}
