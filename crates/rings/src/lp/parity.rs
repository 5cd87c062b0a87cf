//! Finds violated parity rows, which are the blossoms of 2-matchings (Edmonds 1965) with degrees of at least two.
//! Handles grow along the most doubtful edges of the core.

use crate::tuning::MOST_HANDLE;
use proof::format::RingRow;
use proof::rings::Trenches;

/// Twice the least violation that is worth a row.
const MARGIN: f64 = 0.04;

pub fn violated(map: &Trenches, values: &[f64], seed: u64) -> Vec<RingRow> {
    let core = |arc: u32| values[map.core_edge(arc / 2) as usize];
    let doubt = |arc: u32| core(arc).min(1.0 - core(arc));
    let has_root = |arc: u32| map.edges()[arc as usize / 2].0.contains(&map.root());
    let mut arcs = Vec::from_iter((0..2 * map.edges().len() as u32).step_by(2));
    arcs.retain(|&arc| doubt(arc) > 0.03 && !has_root(arc));
    let jitter = |arc: u32| 1.0 + (search::mix(seed ^ u64::from(arc)) % 64) as f64 / 200.0;
    arcs.sort_by_cached_key(|&arc| std::cmp::Reverse((doubt(arc) * jitter(arc)).to_bits()));

    let vertices = 0..map.points().len() as u32;
    let slack = |vertex: u32| {
        let degree = map.arcs_from(vertex).iter().map(|&arc| f64::from(map.strength(arc ^ 1)) * core(arc));
        degree.sum::<f64>() - 2.0 * values[map.core_vertex(vertex) as usize]
    };
    let (mut sets, mut slacks): (Vec<_>, Vec<_>) = vertices.map(|own| (own as usize, slack(own))).unzip();
    let (mut members, mut rows) = (vec![Vec::new(); sets.len()], Vec::new());
    for arc in arcs {
        let [big, small] = [map.tail(arc), map.head(arc)].map(|end| {
            let set = sets[end as usize];
            if members[set].is_empty() {
                members[set].push(end);
            }
            set
        });
        if big == small
            || slacks[big] + slacks[small] > 0.9
            || members[big].len() + members[small].len() > MOST_HANDLE
        {
            continue;
        }
        let moved = std::mem::take(&mut members[small]);
        moved.iter().for_each(|&vertex| sets[vertex as usize] = big);
        members[big].extend(moved);
        slacks[big] += slacks[small];
        let leaving = members[big].iter().flat_map(|&vertex| map.arcs_from(vertex));
        let border = Vec::from_iter(
            leaving.filter(|&&arc| sets[map.head(arc) as usize] != big && map.strength(arc) == 1),
        );
        let mut teeth = Vec::from_iter(border.iter().filter(|&&&arc| core(arc) > 0.5).map(|&&arc| arc / 2));
        let mut loss = slacks[big] + border.iter().map(|&&arc| doubt(arc)).sum::<f64>();
        if teeth.len() % 2 == 0 {
            // The most doubtful edge changes sides.
            let Some(&&odd) = border.iter().max_by(|a, b| doubt(***a).total_cmp(&doubt(***b))) else {
                continue;
            };
            loss += 1.0 - 2.0 * doubt(odd);
            if core(odd) > 0.5 { teeth.retain(|&edge| edge != odd / 2) } else { teeth.push(odd / 2) }
        }
        if loss < 1.0 - MARGIN {
            let mut handle = members[big].clone();
            handle.sort_unstable();
            teeth.sort_unstable();
            rows.push(RingRow::Parity { handle, teeth });
        }
    }
    rows
}
