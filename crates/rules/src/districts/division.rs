//! Gathers exchanges into districts, by matching across heavy borders (Karypis and Kumar 1998).

use crate::forest::Forest;
use crate::network::{Link, NONE, Network, Vertex};
use crate::tuning::{CITY_LINKS, STALE_ROOM, STALE_WEIGHT};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use std::cmp::Reverse;

/// For pairs of exchanges: in how many passes running they have been neighbours in different districts.
pub type Ages = FxHashMap<[Vertex; 2], u8>;

pub struct Division {
    /// For each vertex.
    pub district_of: Vec<u32>,
    /// Of each district, in rising order, so with its roots first. The heaviest comes first.
    pub members: Vec<Vec<Vertex>>,
    /// A guess at each one's work, in links. Those of a large tree lie in a city, and count for more.
    pub loads: Vec<usize>,
}

impl Division {
    /// A district has at most `size` links, unless one tree has more, or it takes more to be rid of an old border.
    pub fn new(network: &Network, plan: &Forest, size: usize, ages: &mut Ages) -> Self {
        let owners = plan.owners(network);
        let mut sizes = vec![0; network.roots as usize];
        owners
            .iter()
            .zip(0..)
            .for_each(|(&root, vertex)| sizes[root as usize] += 1 + network.ways_in(vertex).len());
        let crossing = |link: &Link| {
            let [tail, head] = [*owners.get(link.tail as usize)?, owners[link.head as usize]];
            (tail != head).then_some([tail.min(head), tail.max(head)])
        };
        let mut pairs: Vec<_> = network.links.par_iter().filter_map(crossing).collect();
        pairs.par_sort_unstable();
        let border = |links: &[[Vertex; 2]]| {
            let age = ages.get(&links[0]).copied().unwrap_or(0);
            Border { sides: links[0], weight: links.len() as f64 * STALE_WEIGHT.powi(age.into()), age }
        };
        let borders = Vec::from_iter(pairs.chunk_by(|a, b| a == b).map(border));
        let names = gather(&borders, sizes.clone(), size);
        let mut loads = vec![0; names.len()];
        for (&name, size) in names.iter().zip(sizes) {
            loads[name as usize] += size + size * size.min(2 * CITY_LINKS) / CITY_LINKS;
        }
        let parted =
            borders.iter().filter(|own| names[own.sides[0] as usize] != names[own.sides[1] as usize]);
        *ages = parted.map(|own| (own.sides, (own.age + 1).min(8))).collect();

        let mut order = Vec::from_iter((0..network.roots).filter(|&root| names[root as usize] == root));
        order.sort_by_key(|&name| Reverse(loads[name as usize]));
        let (mut numbers, mut members) = (vec![NONE; names.len()], vec![Vec::new(); order.len()]);
        order.iter().zip(0..).for_each(|(&name, number)| numbers[name as usize] = number);
        let district_of =
            Vec::from_iter(owners.into_iter().map(|root| numbers[names[root as usize] as usize]));
        district_of.iter().zip(0..).for_each(|(&district, vertex)| members[district as usize].push(vertex));
        Self { district_of, members, loads: order.iter().map(|&name| loads[name as usize]).collect() }
    }
}

#[derive(Clone, Copy)]
struct Border {
    sides: [Vertex; 2],
    weight: f64,
    age: u8,
}

/// For each root, the one that names its district.
fn gather(borders: &[Border], mut sizes: Vec<usize>, most: usize) -> Vec<Vertex> {
    let (mut names, mut borders) = (Vec::from_iter(0..sizes.len() as Vertex), borders.to_vec());
    loop {
        let together =
            |sizes: &[usize], own: &Border| own.sides.map(|side| sizes[side as usize]).iter().sum::<usize>();
        borders.sort_by_cached_key(|own| Reverse((own.weight / together(&sizes, own) as f64).to_bits()));
        let mut mates = vec![NONE; sizes.len()];
        for own in &borders {
            let ([a, b], size) = (own.sides.map(|side| side as usize), together(&sizes, own));
            // Two large trees could otherwise never meet.
            let is_lone = |side: usize| names.iter().filter(|&&name| name as usize == side).count() == 1;
            let fits =
                || size <= most || own.age > 0 && size <= STALE_ROOM * most && is_lone(a) && is_lone(b);
            if [mates[a], mates[b]] == [NONE; 2] && fits() {
                (mates[a], mates[b], sizes[a]) = (own.sides[0], own.sides[0], size);
            }
        }
        if mates.iter().all(|&mate| mate == NONE) {
            return names;
        }
        let renamed = |name: Vertex| if mates[name as usize] == NONE { name } else { mates[name as usize] };
        names.iter_mut().for_each(|name| *name = renamed(*name));
        for own in &mut borders {
            own.sides = own.sides.map(renamed);
            own.sides.sort_unstable();
        }
        borders.retain(|own| own.sides[0] != own.sides[1]);
        borders.sort_by_key(|own| own.sides);
        borders.dedup_by(|next, kept| {
            kept.weight += if next.sides == kept.sides { next.weight } else { 0.0 };
            next.sides == kept.sides
        });
    }
}
