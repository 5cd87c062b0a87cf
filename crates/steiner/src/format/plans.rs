//! A solution's edges, straight from a file in pieces. Its graph and its model would take five times the memory.
//!
//! Nothing is verified here: whoever takes these for a plan has the checker say so.

use super::large::Forest;
use crate::graph::{Edge, EdgeId, Vertex};
use pieces::{Demand, File};
use rayon::prelude::*;

/// Each with its place in the file. Those rise.
pub type Listed = Vec<(EdgeId, Edge)>;

fn is_set(bitmap: &[u8], bit: u32) -> bool {
    bitmap.get(bit as usize / 8).is_some_and(|byte| byte >> (bit % 8) & 1 == 1)
}

fn those(file: &File, is_wanted: impl Fn(&pieces::Edge) -> bool + Sync) -> Option<Listed> {
    let (mut all, pieces) = (Vec::new(), Vec::from_iter(0..file.pieces()));
    for some in pieces.chunks(2 * rayon::current_num_threads()) {
        let own = |&piece: &usize| {
            let edges = file.graph(piece).ok()?.edges.into_iter().filter(&is_wanted);
            Some(Vec::from_iter(edges.map(|own| (own.number, Edge { ends: own.ends, cost: own.cost }))))
        };
        crate::lists::append(&mut all, &some.par_iter().map(own).collect::<Option<Vec<_>>>()?);
    }
    all.par_sort_unstable_by_key(|own| own.0);
    Some(all)
}

/// Of a bitmap of the file's edges.
pub fn of_edges(file: &File, bitmap: &[u8]) -> Option<Listed> {
    those(file, |edge| is_set(bitmap, edge.number))
}

/// Of a bitmap of the [model's](super::Model) vertices, if the file has a root. Tolls make each group a leaf, so the streets are
/// spanned first, and each group then takes its cheapest edge to them.
pub fn of_vertices(file: &File, bitmap: &[u8]) -> Option<Listed> {
    let count = file.manifest.facts.vertices as usize;
    let sites = (0..file.pieces()).into_par_iter().map(|piece| file.sites(piece).ok());
    let sites = sites.collect::<Option<Vec<_>>>()?;
    let (mut is_group, mut is_needed, mut roots) = (vec![false; count], vec![false; count], Vec::new());
    let mut prizes = Vec::new();
    for site in sites.into_iter().flatten() {
        is_group[site.vertex as usize] = site.is_group;
        is_needed[site.vertex as usize] = site.demand.is_some_and(|own| own != Demand::Prize(0));
        match site.demand {
            Some(Demand::Root) => roots.push(site.vertex),
            Some(Demand::Prize(prize)) if site.is_group => prizes.push((site.vertex, prize)),
            _ => {}
        }
    }
    roots.first()?;
    roots.sort_unstable();
    prizes.par_sort_unstable();
    let group = |ends: [Vertex; 2]| ends.into_iter().find(|&end| is_group[end as usize]);
    let is_street = |ends: [Vertex; 2]| group(ends).is_none() && ends.iter().all(|&end| is_set(bitmap, end));
    let (numbers, mut streets): (Vec<_>, Vec<_>) =
        those(file, |edge| is_street(edge.ends))?.into_iter().unzip();
    streets.extend(roots.windows(2).map(|pair| Edge { ends: [pair[0], pair[1]], cost: 0 }));
    let forest = Forest::of(count, &streets, |_| true);
    let is_fed =
        Vec::from_par_iter(forest.roots.par_iter().map(|&own| own == forest.roots[roots[0] as usize]));

    let is_drop = |[a, b]: [Vertex; 2]| {
        group([a, b]).is_some_and(|own| is_needed[own as usize] && is_fed[(a ^ b ^ own) as usize])
    };
    let mut drops = those(file, |edge| is_drop(edge.ends))?;
    drops.par_sort_unstable_by_key(|(number, edge)| (group(edge.ends), edge.cost, *number));
    drops.dedup_by_key(|(_, edge)| group(edge.ends));
    let mut prizes = prizes.into_iter().peekable();
    drops.retain(|(_, edge)| {
        while prizes.next_if(|own| Some(own.0) < group(edge.ends)).is_some() {}
        prizes.peek().is_none_or(|&(site, prize)| Some(site) != group(edge.ends) || edge.cost <= prize)
    });
    drop(prizes);
    drops.shrink_to_fit();
    drops.iter().flat_map(|(_, edge)| edge.ends).for_each(|end| is_needed[end as usize] = true);

    let laid = forest.pruned(&streets, |vertex| is_needed[vertex as usize] && is_fed[vertex as usize]);
    let laid = laid.into_iter().filter_map(|own| Some((*numbers.get(own as usize)?, streets[own as usize])));
    drops.extend(laid);
    drops.par_sort_unstable_by_key(|own| own.0);
    Some(drops)
}
