//! Gathers exchanges into districts, by matching across heavy borders (Karypis and Kumar 1998).

use crate::network::{NONE, Vertex};
use std::cmp::Reverse;

#[derive(Clone, Copy)]
pub struct Border {
    pub sides: [Vertex; 2],
    pub weight: f64,
}

/// For each root, the one that names its district. Their sizes add up to at most `most`, or to `pair` for just two.
pub fn gather(mut borders: Vec<Border>, mut sizes: Vec<usize>, [most, pair]: [usize; 2]) -> Vec<Vertex> {
    let (mut names, mut is_lone) = (Vec::from_iter(0..sizes.len() as Vertex), vec![true; sizes.len()]);
    loop {
        borders.iter_mut().for_each(|own| own.sides.sort_unstable());
        borders.retain(|own| own.sides[0] != own.sides[1]);
        borders.sort_by_key(|own| own.sides);
        borders.dedup_by(|next, kept| {
            kept.weight += if next.sides == kept.sides { next.weight } else { 0.0 };
            next.sides == kept.sides
        });
        let together =
            |sizes: &[usize], own: &Border| own.sides.map(|side| sizes[side as usize]).iter().sum::<usize>();
        borders.sort_by_cached_key(|own| Reverse((own.weight / together(&sizes, own) as f64).to_bits()));
        let mut mates = vec![NONE; sizes.len()];
        for own in &borders {
            let ([a, b], size) = (own.sides.map(|side| side as usize), together(&sizes, own));
            if [mates[a], mates[b]] == [NONE; 2] && size <= if is_lone[a] && is_lone[b] { pair } else { most }
            {
                (mates[a], mates[b], sizes[a], is_lone[a]) = (own.sides[0], own.sides[0], size, false);
            }
        }
        if mates.iter().all(|&mate| mate == NONE) {
            return names;
        }
        let renamed = |name: Vertex| if mates[name as usize] == NONE { name } else { mates[name as usize] };
        names.iter_mut().for_each(|name| *name = renamed(*name));
        borders.iter_mut().for_each(|own| own.sides = own.sides.map(renamed));
    }
}
