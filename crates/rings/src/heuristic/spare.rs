//! Whether a plan can do without an edge, as far as a short search round it can tell.

use proof::rings::Trenches;

/// A search that meets more vertices gives up.
const REACH: usize = 600;

pub struct Probe<'a> {
    map: &'a Trenches,
    /// For each vertex that the last search met, the arc that it came by.
    by: Vec<Option<u32>>,
    met: Vec<u32>,
}

enum Search {
    Found,
    Caught,
    GaveUp,
}

impl<'a> Probe<'a> {
    pub fn new(map: &'a Trenches) -> Self {
        Self { map, by: vec![None; map.points().len()], met: Vec::new() }
    }

    /// `has` is a plan that keeps the rule, less this edge.
    pub fn is_spare(&mut self, has: &[bool], edge: usize) -> Option<bool> {
        let [from, to] = self.map.edges()[edge].0;
        match self.search(from, to, |arc| has[arc as usize / 2]) {
            Search::Found => {}
            Search::Caught => return Some(false),
            Search::GaveUp => return None,
        }
        let back = |vertex: u32| self.by[vertex as usize].filter(|_| vertex != from);
        let mut path = Vec::from_iter(std::iter::successors(back(to), |&arc| back(self.map.tail(arc))));
        path.sort_unstable();
        // Each end moves inwards along that path, past all that would hang on it and needs no second route.
        let mut ends = [from, to];
        for side in [0, 1] {
            loop {
                let is_free = |arc: u32| has[arc as usize / 2] && path.binary_search(&(arc ^ side)).is_err();
                match self.search(ends[side as usize], ends[1 - side as usize], is_free) {
                    Search::Found => return Some(true),
                    Search::GaveUp => break,
                    Search::Caught if self.by[self.map.root() as usize].is_some() => return None,
                    Search::Caught if self.met.iter().any(|&own| self.map.point(own).is_protected) => {
                        return Some(false);
                    }
                    Search::Caught => {
                        let mut onward =
                            path.iter().map(|arc| [self.map.tail(arc ^ side), self.map.head(arc ^ side)]);
                        let is_met = |vertex: u32| self.by[vertex as usize].is_some();
                        ends[side as usize] = onward.find(|own| is_met(own[0]) && !is_met(own[1]))?[1];
                    }
                }
            }
        }
        None
    }

    fn search(&mut self, from: u32, to: u32, is_free: impl Fn(u32) -> bool) -> Search {
        self.met.drain(..).for_each(|vertex| self.by[vertex as usize] = None);
        self.met.push(from);
        self.by[from as usize] = Some(u32::MAX);
        for next in 0..REACH {
            let Some(&vertex) = self.met.get(next) else { return Search::Caught };
            if vertex == to {
                return Search::Found;
            }
            for &arc in self.map.arcs_from(vertex) {
                let head = self.map.head(arc);
                if is_free(arc) && self.by[head as usize].is_none() {
                    self.by[head as usize] = Some(arc);
                    self.met.push(head);
                }
            }
        }
        Search::GaveUp
    }
}
