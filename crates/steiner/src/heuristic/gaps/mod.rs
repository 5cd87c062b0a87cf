//! Local search on a map with drops, a whole street at a time. See `journal/streets.md`.
//!
//! A move lays a street or gives up a junction, cuts any loop that it has closed, and lets the streets that share its sites
//! move their gaps. It is undone unless all that gains.

mod layout;
mod streets;

use super::Tree;
use crate::effort::Effort;
use crate::graph::Graph;
use crate::tuning::{
    GAPS_LEAST_GAIN, GAPS_LONGEST_LOOP, GAPS_MOST_FOLLOWERS, GAPS_MOST_NEW_JUNCTIONS, GAPS_MOST_SWEEPS,
    GAPS_MOST_WORK_PER_EDGE, GAPS_NEAREST_TRIED, GAPS_WORK_PER_EDGE,
};
use layout::Layout;
use streets::{NOWHERE, WHOLE};

/// What a loop may be cut at: a junction's street towards the root, or the junction itself.
#[derive(Clone, Copy)]
struct Cut {
    /// What the tree then costs more.
    rise: f64,
    side: usize,
    rank: usize,
    takes_junction: bool,
}

struct Search {
    layout: Layout,
    /// For each junction, what either of its cuts would have cost at the start of the sweep.
    rises: Vec<[f64; 2]>,
    /// A loop's junctions, up from each end of the street that closed it.
    sides: [Vec<u32>; 2],
    /// Which side of which loop has last passed each junction.
    marks: Vec<u32>,
    turn: u32,
    /// What the streets that follow a cut are hoped to gain.
    margin: f64,
}

/// `None` if it gains nothing.
pub(crate) fn improve(graph: &Graph, tree: &Tree, effort: &mut Effort) -> Option<Tree> {
    effort.spend(GAPS_WORK_PER_EDGE * graph.edges().len() as u64);
    let layout = Layout::of(graph, tree)?;
    let count = layout.junctions.len();
    let mut search = Search {
        layout,
        rises: vec![[0.0; 2]; count],
        sides: Default::default(),
        marks: vec![0; count],
        turn: 0,
        margin: crate::hub::usual_cost(graph) as f64,
    };
    effort.within(GAPS_MOST_WORK_PER_EDGE * graph.edges().len() as u64, |effort| {
        let mut total = 0.0;
        for _ in 0..GAPS_MOST_SWEEPS {
            let Some(gain) = search.sweep(effort) else { break };
            total += gain;
            if gain <= GAPS_LEAST_GAIN * total {
                break;
            }
        }
    });
    Tree::spanning(graph, &search.layout.vertices(graph)).filter(|better| better.cost < tree.cost)
}

impl Search {
    fn goes_on(&mut self, effort: &mut Effort) -> Option<()> {
        effort.spend(std::mem::take(&mut self.layout.map.work)).then_some(())
    }

    /// Returns its gain, unless the effort runs out.
    fn sweep(&mut self, effort: &mut Effort) -> Option<f64> {
        let (junctions, mut gain) = (0..self.layout.junctions.len() as u32, 0.0);
        for junction in junctions.clone() {
            self.goes_on(effort)?;
            self.rises[junction as usize] = [false, true].map(|takes| self.rise_of_cut(junction, takes));
        }
        for junction in junctions {
            for way in self.layout.ways_of(junction) {
                self.goes_on(effort)?;
                let street = self.layout.ways[way];
                if self.layout.is_inside(junction) && self.layout.map.streets[street as usize].gap != WHOLE {
                    let rise = self.layout.move_gap(street);
                    gain += self.layout.keep_if_cheaper(rise);
                    let [first, second] = self.layout.map.streets[street as usize].ends;
                    if first == junction || !self.layout.is_inside(first ^ second ^ junction) {
                        let rise = self.lay(street, junction, 0.0, GAPS_MOST_NEW_JUNCTIONS);
                        gain += self.layout.keep_if_cheaper(rise);
                    }
                }
            }
            if self.layout.may_go(junction, 0) {
                let rise = self.layout.give_up(junction) + self.settle();
                self.layout.hang(junction, NOWHERE, NOWHERE);
                gain += self.layout.keep_if_cheaper(rise);
            }
        }
        Some(gain)
    }

    fn rise_of_cut(&mut self, junction: u32, takes_junction: bool) -> f64 {
        let (street, layout) = (self.layout.junctions[junction as usize].street, &mut self.layout);
        if street == NOWHERE || takes_junction && !layout.may_go(junction, 1) {
            f64::INFINITY
        } else if takes_junction {
            let mark = layout.mark();
            let rise = layout.give_up(junction);
            layout.go_back(mark);
            rise
        } else {
            layout.best_gap(street).1
        }
    }

    /// The streets that share a site with the latest changes move their gaps.
    fn settle(&mut self) -> f64 {
        let mut rise = 0.0;
        for rank in 0..GAPS_MOST_FOLLOWERS {
            let Some(&street) = self.layout.map.touched.get(rank) else { break };
            if self.layout.map.streets[street as usize].gap != WHOLE {
                rise += self.layout.move_gap(street);
            }
        }
        self.layout.map.forget_touched();
        rise
    }

    /// Goes on with a move that has cost `rise` so far, by a street from the tree, and through at most so many new junctions.
    /// Returns its cost in all.
    fn lay(&mut self, street: u32, tail: u32, mut rise: f64, junctions: u32) -> f64 {
        let head = self.layout.beyond(street, tail);
        if self.layout.is_inside(head) {
            if head == tail || !self.find_loop([tail, head]) {
                return f64::INFINITY;
            }
            rise += self.layout.open(street, WHOLE) + self.settle();
            return self.cut_loop(street, [tail, head], rise);
        } else if junctions == 0 || self.layout.is_crowded(head) {
            return f64::INFINITY;
        }
        rise += self.layout.open(street, WHOLE) + self.layout.flip(head);
        self.layout.hang(head, tail, street);
        self.layout.ways_of(head).for_each(|way| self.layout.map.touch(self.layout.ways[way]));
        rise += self.settle();
        for way in self.layout.ways_of(head) {
            let (next, mark) = (self.layout.ways[way], self.layout.mark());
            if rise >= 0.0 && next != street {
                match self.lay(next, head, rise, junctions - 1) {
                    total if total < 0.0 => return total,
                    _ => self.layout.go_back(mark),
                }
            }
        }
        rise
    }

    /// False if it is long.
    fn find_loop(&mut self, mut tips: [u32; 2]) -> bool {
        self.turn += 2;
        self.sides.iter_mut().for_each(Vec::clear);
        for side in (0..GAPS_LONGEST_LOOP).map(|step| step % 2) {
            let Some(mark) = self.marks.get_mut(tips[side] as usize) else { continue };
            self.layout.map.work += 4;
            if std::mem::replace(mark, self.turn + side as u32) == self.turn + 1 - side as u32 {
                let other = &mut self.sides[1 - side];
                other.truncate(other.iter().position(|&at| at == tips[side]).unwrap_or(0));
                return true;
            }
            let parent = self.layout.junctions[tips[side] as usize].parent;
            self.sides[side].push(std::mem::replace(&mut tips[side], parent));
        }
        false
    }

    fn cut_loop(&mut self, street: u32, ends: [u32; 2], mut rise: f64) -> f64 {
        let mut best = Cut { rise: f64::INFINITY, side: 0, rank: 0, takes_junction: false };
        for side in 0..2 {
            for rank in 0..self.sides[side].len() {
                let junction = self.sides[side][rank];
                for takes_junction in [false, true] {
                    let rise = match takes_junction {
                        true if rank == 0 || !self.layout.may_go(junction, 1) => continue,
                        // The new street has taken over sites from those near it.
                        _ if rank < GAPS_NEAREST_TRIED => self.rise_of_cut(junction, takes_junction),
                        _ => self.rises[junction as usize][usize::from(takes_junction)],
                    };
                    best = if rise < best.rise { Cut { rise, side, rank, takes_junction } } else { best };
                }
            }
        }
        if rise + best.rise >= self.margin {
            return f64::INFINITY;
        }
        let (layout, Cut { side, rank, takes_junction, .. }) = (&mut self.layout, best);
        let (path, mut above) = (&self.sides[side], (ends[1 - side], street));
        if takes_junction {
            rise += layout.give_up(path[rank]);
            layout.hang(path[rank], NOWHERE, NOWHERE);
        } else {
            rise += layout.move_gap(layout.junctions[path[rank] as usize].street);
        }
        for &junction in &path[..rank + usize::from(!takes_junction)] {
            let below = (junction, layout.junctions[junction as usize].street);
            layout.hang(junction, above.0, above.1);
            above = below;
        }
        rise + self.settle()
    }
}
