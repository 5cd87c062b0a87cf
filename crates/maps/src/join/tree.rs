//! A packed R-tree. Its boxes are halved along whichever of their four sides varies most, as in a k-d tree, so long ones
//! gather too (Agarwal and others 2002). A node's children follow from its place, and are all held against a search at once.

use crate::earth::Position;
use rayon::prelude::*;

pub const FANOUT: usize = 8;
/// So many boxes show which side varies most.
const SAMPLES: usize = 16;
const LEAST_FOR_A_THREAD: usize = 1 << 12;

/// West, south, east and north.
pub type Sides = [f64; 4];

/// Each side of each child. One that is missing meets nothing.
struct Node([[f64; FANOUT]; 4]);

pub struct Tree<T> {
    /// From the leaves up. The last has one node, or none.
    levels: Vec<Vec<Node>>,
    /// Each with its place among those that were given.
    items: Vec<(u32, T)>,
}

impl Node {
    fn of(children: impl Iterator<Item = Sides>) -> Self {
        let mut sides =
            [f64::INFINITY, f64::INFINITY, f64::NEG_INFINITY, f64::NEG_INFINITY].map(|own| [own; FANOUT]);
        for (place, child) in children.enumerate() {
            (0..4).for_each(|side| sides[side][place] = child[side]);
        }
        Self(sides)
    }

    fn bounds(&self) -> Sides {
        let ([west, south, east, north], least) =
            (self.0, |all: [f64; FANOUT]| all.into_iter().fold(all[0], f64::min));
        let most = |all: [f64; FANOUT]| all.into_iter().fold(all[0], f64::max);
        [least(west), least(south), most(east), most(north)]
    }

    /// A bit for each child that meets the area.
    #[inline]
    fn meeting(&self, area: &Sides) -> u32 {
        let [west, south, east, north] = &self.0;
        let meets = |own: usize| {
            (west[own] <= area[2])
                & (south[own] <= area[3])
                & (area[0] <= east[own])
                & (area[1] <= north[own])
        };
        (0..FANOUT).fold(0, |bits, own| bits | u32::from(meets(own)) << own)
    }
}

pub fn sides([one, other]: [Position; 2]) -> Sides {
    [one[0].min(other[0]), one[1].min(other[1]), one[0].max(other[0]), one[1].max(other[1])]
}

impl<T: Copy + Send + Sync> Tree<T> {
    pub fn new(count: usize, entry: impl Fn(usize) -> (Sides, T) + Sync) -> Self {
        let all = (0..count).into_par_iter().with_min_len(LEAST_FOR_A_THREAD);
        let mut order =
            Vec::from_par_iter(all.map(|place| (entry(place).0.map(|side| side as f32), place as u32)));
        arrange(&mut order);
        let leaf = |some: &[(_, u32)]| Node::of(some.iter().map(|own| entry(own.1 as usize).0));
        let mut levels =
            vec![Vec::from_par_iter(order.par_chunks(FANOUT).with_min_len(LEAST_FOR_A_THREAD).map(leaf))];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let parents = level.par_chunks(FANOUT).with_min_len(LEAST_FOR_A_THREAD);
            levels.push(parents.map(|some| Node::of(some.iter().map(Node::bounds))).collect());
        }
        let items =
            order.par_iter().with_min_len(LEAST_FOR_A_THREAD).map(|own| (own.1, entry(own.1 as usize).1));
        Self { levels, items: items.collect() }
    }

    /// `None` if it is empty.
    pub fn bounds(&self) -> Option<Sides> {
        self.levels.last()?.first().map(Node::bounds)
    }

    /// Finds each item whose box meets the area, in any order, and counts the boxes that it looks at. It gives up beyond the `most`.
    /// It must not be empty.
    pub fn search(
        &self,
        area: &Sides,
        (visits, most): (&mut usize, usize),
        found: &mut impl FnMut(&(u32, T)),
    ) {
        self.descend(self.levels.len() - 1, 0, area, (visits, most), found);
    }

    fn descend(
        &self,
        level: usize,
        node: usize,
        area: &Sides,
        (visits, most): (&mut usize, usize),
        found: &mut impl FnMut(&(u32, T)),
    ) {
        *visits += FANOUT;
        let mut children = self.levels[level][node].meeting(area);
        while children != 0 {
            let child = node * FANOUT + children.trailing_zeros() as usize;
            children &= children - 1;
            match level {
                // An endless area meets even those that are missing.
                0 => self.items.get(child).into_iter().for_each(&mut *found),
                _ if *visits > most || child >= self.levels[level - 1].len() => {}
                _ => self.descend(level - 1, child, area, (visits, most), found),
            }
        }
    }
}

/// So that each node's boxes are a range, and all but the last node of a level are full.
fn arrange(boxes: &mut [([f32; 4], u32)]) {
    if boxes.len() <= FANOUT {
        return;
    }
    let spread = |side: usize| {
        let sample = boxes.iter().step_by(boxes.len().div_ceil(SAMPLES)).map(|own| own.0[side]);
        let (least, most) =
            sample.fold((f32::MAX, f32::MIN), |(least, most), own| (least.min(own), most.max(own)));
        (most - least).to_bits()
    };
    let (side, each) =
        ((0..4).max_by_key(|&side| spread(side)).unwrap_or(0), FANOUT.pow((boxes.len() - 1).ilog(FANOUT)));
    let middle = boxes.len().div_ceil(each).div_ceil(2) * each;
    boxes.select_nth_unstable_by(middle, |one, other| one.0[side].total_cmp(&other.0[side]));
    let (first, second) = boxes.split_at_mut(middle);
    if second.len() < LEAST_FOR_A_THREAD {
        [first, second].into_iter().for_each(arrange);
    } else {
        rayon::join(|| arrange(first), || arrange(second));
    }
}
