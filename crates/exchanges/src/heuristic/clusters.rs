//! A window of a skeleton, with the cheap links of its forest contracted.

use super::skeleton::{Link, Load, Skeleton, add};
use crate::map::NONE;
use crate::tuning::{CLUSTERS, DEAR_SHARE};
use rand::Rng;
use steiner::DisjointSets;
use steiner::graph::EdgeId;

/// Its first clusters are the exchanges, even those outside the window.
pub struct Clusters {
    pub loads: Vec<Load>,
    /// Each with whether the skeleton's forest has it.
    pub links: Vec<(Link, bool)>,
    /// The edges of that forest's other links.
    pub fixed: Vec<EdgeId>,
    pub prize: f64,
}

impl Clusters {
    pub fn new(skeleton: &Skeleton, window: &[bool], random: &mut impl Rng) -> Self {
        let is_inside = |&node: &u32| window.get(skeleton.homes[node as usize] as usize) == Some(&true);
        let (links, outside): (Vec<_>, Vec<_>) =
            skeleton.links.iter().partition(|own| own.0.ends.iter().all(is_inside));
        let mut fixed =
            Vec::from_iter(outside.into_iter().filter(|own: &&(Link, bool)| own.1).map(|own| own.0.edge));
        let laid = links.iter().filter(|own| own.1 && own.0.ends[0] as usize >= window.len());
        let mut laid =
            Vec::from_iter(laid.map(|own| (own.0.cost as f64 * random.random_range(1.0..1.3), own.0)));
        laid.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));

        let wanted = random.random_range(CLUSTERS.start.ln()..CLUSTERS.end.ln()).exp();
        let (mut sets, mut loads) = (DisjointSets::new(skeleton.loads.len()), skeleton.loads.clone());
        let nodes = || (0..skeleton.loads.len() as u32).filter(is_inside);
        let grain = 2.0 * nodes().map(|own| loads[own as usize][1]).sum::<i64>() as f64 / wanted;
        let cheap = if laid.len() as f64 > wanted { laid.len() - (DEAR_SHARE * wanted) as usize } else { 0 };
        for (_, link) in &laid[..cheap] {
            let [a, b] = link.ends.map(|end| sets.find(end));
            let more = loads[b as usize];
            if (loads[a as usize][1] + more[1]) as f64 <= grain || more[1].min(loads[a as usize][1]) == 0 {
                sets.join([a, b]);
                add(&mut loads[a as usize], more, 1);
                fixed.push(link.edge);
            }
        }

        let (mut numbers, mut own) = (vec![NONE; loads.len()], Vec::new());
        for node in (0..window.len() as u32).chain(nodes().filter(|&node| node as usize >= window.len())) {
            if sets.find(node) == node {
                numbers[node as usize] = own.len() as u32;
                own.push(loads[node as usize]);
            }
        }
        let between = |&(link, is_laid): &(Link, bool)| {
            let [a, b] = link.ends.map(|end| numbers[sets.find(end) as usize]);
            (a != b).then_some((Link { ends: [a.min(b), a.max(b)], ..link }, is_laid))
        };
        let mut links = Vec::from_iter(links.into_iter().filter_map(between));
        links.sort_unstable_by_key(|own| (own.0.ends, own.0.cost));
        links.dedup_by(|next, first| (next.0.ends == first.0.ends).then(|| first.1 |= next.1).is_some());
        Self { loads: own, links, fixed, prize: skeleton.prize }
    }
}
