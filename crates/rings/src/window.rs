//! Large neighbourhood search: a window of the map is solved afresh. The plan's edges outside it are free, and are
//! contracted as far as that changes nothing.

use crate::layout::Layout;
use crate::lp::{Lp, Program};
use crate::node::{self, Judge, Verdict};
use crate::tuning::{ROOT_STEPS, WINDOW_SIZES, WINDOW_WORK};
use crate::{Stop, heuristic};
use proof::rings::{Point, Trenches};
use rand::Rng;
use search::{Cost, Decision};

/// What a window has found, as a change that may also fit a later plan.
pub struct Change(Vec<(usize, bool)>);

impl Change {
    /// `None` unless that is a better plan.
    pub fn apply(&self, map: &Trenches, best: &Layout) -> Option<Layout> {
        let mut has = best.has.clone();
        self.0.iter().for_each(|&(edge, is_laid)| has[edge] = is_laid);
        Layout::new(map, has).filter(|layout| layout.cost < best.cost)
    }
}

/// A vertex to put a window round: where the plan differs most from the guide, and seldom twice.
pub fn centre(map: &Trenches, best: &Layout, guide: &[f64], visits: &[u32], rng: &mut impl Rng) -> u32 {
    let doubt = |edge: usize| {
        let (ends, cost) = map.edges()[edge];
        let gap = (f64::from(best.has[edge]) - guide[edge]).abs() + 1e-6;
        cost as f64 * gap / f64::from(1 + visits[ends[0] as usize]).powi(3)
    };
    let mut left = rng.random::<f64>() * (0..guide.len()).map(doubt).sum::<f64>();
    let edge = (0..guide.len()).find(|&edge| {
        left -= doubt(edge);
        left <= 0.0
    });
    let ends = edge.into_iter().flat_map(|edge| map.edges()[edge].0);
    ends.min_by_key(|&end| map.point(end).is_group).unwrap_or(map.root())
}

/// The junctions that are nearest to it, by their number of edges, in that order.
pub fn around(map: &Trenches, centre: u32, rng: &mut impl Rng) -> Vec<u32> {
    let size = rng.random_range(WINDOW_SIZES[0]..=WINDOW_SIZES[1]);
    let (mut window, mut is_seen, mut next) = (vec![centre], vec![false; map.points().len()], 0);
    is_seen[centre as usize] = true;
    while let Some(&vertex) = window.get(next).filter(|_| window.len() < size) {
        next += 1;
        let others = map.arcs_from(vertex).iter().map(|&arc| map.head(arc));
        window.extend(
            others.filter(|&own| {
                !map.point(own).is_group && !std::mem::replace(&mut is_seen[own as usize], true)
            }),
        );
    }
    window
}

/// With the work that it took.
pub fn improve(
    map: &Trenches,
    best: &Layout,
    window: &[u32],
    seed: u64,
    stop: Stop,
) -> (Option<Change>, u64) {
    let mut is_inside = vec![false; map.points().len()];
    window.iter().for_each(|&vertex| is_inside[vertex as usize] = true);
    for group in window.iter().flat_map(|&vertex| map.arcs_from(vertex)).map(|&arc| map.head(arc)) {
        let mut drops = map.arcs_from(group).iter().filter(|&&arc| best.has[arc as usize / 2]);
        if map.point(group).is_group && drops.all(|&arc| is_inside[map.head(arc) as usize]) {
            is_inside[group as usize] = true;
        }
    }
    let is_open = |edge: usize| map.edges()[edge].0.iter().all(|&end| is_inside[end as usize]);
    let mut has = Vec::from_iter((0..best.has.len()).map(|edge| best.has[edge] && !is_open(edge)));
    let (small, origins) = contracted(map, &has, &is_inside);
    let before = Vec::from_iter(origins.iter().map(|&edge| f64::from(best.has[edge])));
    let Some((found, work)) = solve(small, &before, [12, WINDOW_WORK], seed, stop) else { return (None, 0) };
    let work = work + 200 * has.len() as u64;
    origins.iter().zip(&found.has).for_each(|(&edge, &is_laid)| has[edge] |= is_laid);
    if has == best.has {
        return (None, work);
    }
    let better = heuristic::without_dead_ends(map, has).filter(|layout| layout.cost < best.cost);
    let change = |layout: Layout| {
        Change(
            layout.has.into_iter().enumerate().filter(|&(edge, is_laid)| is_laid != best.has[edge]).collect(),
        )
    };
    (better.map(change), work)
}

/// The best plan that so many rounds at the root and a search find within a budget, with the work that they took.
pub fn solve(
    map: Trenches,
    guide: &[f64],
    [rounds, budget]: [u64; 2],
    seed: u64,
    stop: Stop,
) -> Option<(Layout, u64)> {
    let (first, program) = (heuristic::guided(&map, guide, stop)?, Program::new(map.into()));
    let mut search =
        Search { lp: Lp::new(&program, first.cost), best: first, code: Vec::new(), left: budget };
    for round in 0..rounds {
        if !search.best.closes(&search.lp) && search.lp.work < budget / 2 && !stop() {
            search.lp.renew_rows(&program, seed ^ round, stop);
            search.lp.step(&program, ROOT_STEPS[0], search.best.cost as f64, stop);
        }
    }
    search.visit(&program, seed, stop);
    Some((search.best, budget - search.left))
}

/// The window and the `rest` of the plan as a map of their own, with the edge that each of its edges stands for.
fn contracted(map: &Trenches, rest: &[bool], is_inside: &[bool]) -> (Trenches, Vec<usize>) {
    let size = map.points().len();
    let is_open = |edge: usize| map.edges()[edge].0.iter().all(|&end| is_inside[end as usize]);
    let is_junction = |&vertex: &u32| !map.point(vertex).is_group;
    let walk =
        map.walk([map.root()].into_iter().chain((0..size as u32).filter(is_junction)), |edge| rest[edge]);
    // Each vertex is merged into one that comes before it in the walk. What the rest serves stays served.
    let (mut homes, mut points) = (Vec::from_iter(0..size), map.points().to_vec());
    let (mut is_kept, mut branches) = (is_inside.to_vec(), vec![0u32; size]);
    for (ends, _) in map.edges().iter().zip(rest).filter(|(_, has)| **has).map(|(edge, _)| edge) {
        ends.iter().for_each(|&end| {
            points[end as usize].absence = points[end as usize].absence.filter(|&prize| prize == 0)
        });
    }
    let absorb = |points: &mut [Point], into: usize, from: usize| {
        if points[from].absence.is_none() {
            (points[into].absence, points[into].is_protected) =
                (None, points[into].is_protected || points[from].is_protected);
        }
    };
    for &vertex in walk.order.iter().rev() {
        let (own, Some(arc)) = (vertex as usize, walk.by[vertex as usize]) else { continue };
        let above = map.tail(arc) as usize;
        let is_merged = !walk.is_bridged(vertex)
            || map.is_exempt(arc as usize / 2)
            || !is_kept[own] && branches[own] == 0;
        if is_merged {
            (homes[own], is_kept[above]) = (above, is_kept[above] || is_kept[own]);
            branches[above] += branches[own];
            absorb(&mut points, above, own);
        } else {
            branches[above] += 1;
        }
    }
    // A vertex that only passes the rest's cable on gives way to its parent, and leaves its demand at both ends.
    let mut is_passed = vec![false; size];
    for &vertex in &walk.order {
        let (own, Some(arc)) = (vertex as usize, walk.by[vertex as usize]) else { continue };
        let above = map.tail(arc) as usize;
        if homes[own] == own && is_passed[above] {
            absorb(&mut points, own, homes[above]);
        }
        if homes[own] != own {
            (homes[own], is_passed[own]) = (homes[above], is_passed[above]);
        } else if !is_kept[own] && branches[own] == 1 {
            (homes[own], is_passed[own]) = (homes[above], true);
            absorb(&mut points, homes[own], own);
        }
    }
    let (mut numbers, mut own_points) = (vec![None; size], Vec::new());
    let mut number = |vertex: u32| {
        let home = homes[vertex as usize];
        *numbers[home].get_or_insert_with(|| {
            own_points.push(points[home]);
            own_points.len() as u32 - 1
        })
    };
    let root = number(map.root());
    let is_loop =
        |edge: usize| matches!(map.edges()[edge].0.map(|end| homes[end as usize]), [a, b] if a == b);
    let origins =
        Vec::from_iter((0..rest.len()).filter(|&edge| (rest[edge] || is_open(edge)) && !is_loop(edge)));
    let edge = |&edge: &usize| {
        (map.edges()[edge].0.map(&mut number), if rest[edge] { 0 } else { map.edges()[edge].1 })
    };
    let edges = origins.iter().map(edge).collect();
    (Trenches::new(edges, own_points, &[root]).expect("it has a root"), origins)
}

/// Depth first, until its work is spent. Nothing is checked, since it proves nothing.
struct Search {
    lp: Lp,
    best: Layout,
    code: Vec<Decision>,
    left: u64,
}

impl Judge for Layout {
    /// A smaller gain is not worth the search.
    fn cutoff(&self) -> Cost {
        self.cost - self.cost / 5000
    }

    fn offer(&mut self, layout: Layout) {
        if layout.cost < self.cost {
            *self = layout;
        }
    }

    fn closes(&mut self, lp: &Lp) -> bool {
        lp.bound > self.cutoff() as f64 - 1.0
    }
}

impl Search {
    fn visit(&mut self, program: &Program, seed: u64, stop: Stop) {
        self.lp.enter(program, &self.code);
        let verdict = node::bound(program, &mut self.lp, search::mix(seed ^ self.left), &mut self.best, stop);
        self.left = self.left.saturating_sub(std::mem::take(&mut self.lp.work));
        let Verdict::Split(decision) = verdict else { return };
        let saved = self.lp.clone();
        for decision in [decision, decision.complement()] {
            if self.left > 0 && !self.best.closes(&saved) {
                self.lp.clone_from(&saved);
                self.code.push(decision);
                self.visit(program, seed, stop);
                self.code.pop();
            }
        }
    }
}
