//! Simulated annealing over exchanges of paths, in one window. Every state keeps the rule.
//!
//! A move walks at random from the plan back to it, and hangs the best part beyond the walk's end from its start.

use super::rounding::share;
use super::windows::Window;
use crate::crew::Stop;
use crate::forest::Forest;
use crate::network::{FAR, LinkId, NONE, Network, Vertex};
use crate::tuning::{COOLING, DISCOUNTS, HEAT, STAGES};
use rand::Rng;
use rand_pcg::Pcg64Mcg;

/// The links that the window's vertices end with.
pub fn anneal(
    network: &Network,
    start: &Forest,
    (places, window, focus): (&[u32], &Window, &[LinkId]),
    guide: &[f64],
    moves_per_link: u64,
    mut random: Pcg64Mcg,
    stop: &Stop,
) -> Vec<LinkId> {
    let laid = window.vertices.iter().filter(|&&vertex| start.has(network, vertex));
    let (cost, count) = laid.fold((0.0, 0.0), |sum, &vertex| {
        (sum.0 + network.link(start.chosen[vertex as usize]).cost as f64, sum.1 + 1.0)
    });
    let heat = cost / count * random.random_range(HEAT.0.ln()..HEAT.1.ln()).exp();
    let most_discount = random.random_range(DISCOUNTS);
    let mut state = State::new(network, start, (places, window), guide, random);
    for stage in (0..STAGES).take_while(|_| !stop.is_set()) {
        let done = stage as f64 / STAGES as f64;
        state.discount = (1.5 - 3.0 * done).clamp(0.0, most_discount);
        state.temperature = if stage + 2 < STAGES { heat * COOLING.powf(done) } else { 0.0 };
        for _ in 0..(moves_per_link * focus.len() as u64).div_ceil(STAGES) {
            let first = focus[state.random.random_range(0..focus.len())];
            state.try_move(first);
        }
    }
    window.vertices.iter().map(|&vertex| state.chosen[vertex as usize]).collect()
}

/// Its lists have an entry for each vertex of the network, but only the window's are ever touched.
struct State<'a> {
    network: &'a Network,
    places: &'a [u32],
    name: u32,
    guide: &'a [f64],
    /// On the cost of a link that the guide uses wholly.
    discount: f64,
    temperature: f64,
    random: Pcg64Mcg,
    chosen: Vec<LinkId>,
    routes: Vec<i64>,
    /// The longest route that each vertex and the sites beyond it allow. [`FAR`] if there is no such site.
    latest: Vec<i64>,
    marks: Vec<u64>,
    mark: u64,
    walk: Vec<LinkId>,
    order: Vec<Vertex>,
}

impl<'a> State<'a> {
    fn new(
        network: &'a Network,
        start: &Forest,
        (places, window): (&'a [u32], &Window),
        guide: &'a [f64],
        random: Pcg64Mcg,
    ) -> Self {
        let count = network.points.len();
        let mut state = Self {
            network,
            places,
            name: window.name,
            guide,
            discount: 0.0,
            temperature: 0.0,
            random,
            chosen: vec![0; count],
            routes: vec![0; count],
            latest: vec![0; count],
            marks: vec![0; count],
            mark: 0,
            walk: Vec::new(),
            order: Vec::new(),
        };
        window
            .vertices
            .iter()
            .for_each(|&vertex| state.chosen[vertex as usize] = start.chosen[vertex as usize]);
        window
            .vertices
            .iter()
            .take_while(|&&vertex| network.is_root(vertex))
            .for_each(|&root| state.refresh(root));
        state
    }

    fn has(&self, vertex: Vertex) -> bool {
        self.network.is_root(vertex) || self.chosen[vertex as usize] != self.network.absence(vertex)
    }

    fn parent(&self, vertex: Vertex) -> Vertex {
        self.network.link(self.chosen[vertex as usize]).tail
    }

    fn price(&self, link: LinkId) -> f64 {
        let cost = self.network.link(link).cost as f64;
        if self.discount > 0.0 {
            cost * (1.0 - self.discount * share(self.network, self.guide, link))
        } else {
            cost
        }
    }

    /// A move may cost this much.
    fn tolerance(&mut self) -> f64 {
        -self.temperature * (1.0 - self.random.random::<f64>()).ln()
    }

    fn latest_without(&self, vertex: Vertex, child: Vertex) -> i64 {
        let mut latest = self.network.point(vertex).limit;
        for &id in self.network.ways_out(vertex) {
            let link = self.network.link(id);
            if self.chosen[link.head as usize] == id && link.head != child {
                latest = latest.min(self.latest[link.head as usize] - i64::from(link.length));
            }
        }
        latest
    }

    /// Drops it if nothing needs it. Returns whether that, or its latest route, is news.
    fn sum_up(&mut self, vertex: Vertex) -> bool {
        let latest = self.latest_without(vertex, NONE);
        if latest == FAR {
            self.chosen[vertex as usize] = self.network.absence(vertex);
        }
        std::mem::replace(&mut self.latest[vertex as usize], latest) != latest || latest == FAR
    }

    fn sum_towards_root(&mut self, mut vertex: Vertex) {
        while !self.network.is_root(vertex) && self.has(vertex) {
            let parent = self.parent(vertex);
            if !self.sum_up(vertex) {
                break;
            }
            vertex = parent;
        }
    }

    /// Of all that lies beyond `top`.
    fn refresh(&mut self, top: Vertex) {
        let mut order = std::mem::take(&mut self.order);
        order.push(top);
        for index in 0.. {
            let Some(&vertex) = order.get(index) else { break };
            if !self.network.is_root(vertex) {
                let link = self.network.link(self.chosen[vertex as usize]);
                self.routes[vertex as usize] = self.routes[link.tail as usize] + i64::from(link.length);
            }
            let heads = self.network.ways_out(vertex).iter().map(|&id| (id, self.network.link(id).head));
            order.extend(heads.filter(|&(id, head)| self.chosen[head as usize] == id).map(|(_, head)| head));
        }
        order.drain(..).rev().for_each(|vertex| _ = self.sum_up(vertex));
        self.order = order;
    }

    fn try_move(&mut self, first: LinkId) {
        let link = *self.network.link(first);
        if self.chosen[link.head as usize] == first {
            return self.try_leaving_out(link.head);
        } else if !self.has(link.tail) || self.chosen[link.tail as usize] == link.reverse {
            return;
        }
        let Some((end, arrival, added)) = self.walk_from(first) else { return };
        let cut = match self.has(end) {
            true => self.best_cut(link.tail, end, arrival, added),
            false => (added < self.tolerance()).then_some(NONE),
        };
        let Some(cut) = cut else { return };
        let loose_end = (cut != NONE).then(|| self.parent(cut));
        if cut != NONE {
            let (mut vertex, mut into) = (end, NONE);
            loop {
                let old = self.network.link(std::mem::replace(&mut self.chosen[vertex as usize], into));
                if vertex == cut {
                    break;
                }
                (vertex, into) = (old.tail, old.reverse);
            }
        }
        self.walk.iter().for_each(|&id| self.chosen[self.network.link(id).head as usize] = id);
        self.refresh(link.head);
        [link.tail].into_iter().chain(loose_end).for_each(|vertex| self.sum_towards_root(vertex));
    }

    /// To a vertex of the plan, or to a site that it leaves out. Returns that, its new route, and the cost less the prizes.
    fn walk_from(&mut self, first: LinkId) -> Option<(Vertex, i64, f64)> {
        let (mut id, mut added) = (first, 0.0);
        let mut route = self.routes[self.network.link(first).tail as usize];
        self.mark += 1;
        self.walk.clear();
        // Or a walk would seldom pass all the drops and dead ends of a long road.
        let is_through = self.random.random_bool(0.5);
        loop {
            let (link, point) = (self.network.link(id), self.network.point(self.network.link(id).head));
            self.walk.push(id);
            (added, route) = (added + self.price(id), route + i64::from(link.length));
            if route > point.limit {
                return None;
            } else if self.has(link.head) {
                return Some((link.head, route, added));
            }
            added -= self.network.prize(link.head) as f64;
            if point.is_site() && (point.is_group || self.random.random()) {
                return Some((link.head, route, added));
            }
            self.marks[link.head as usize] = self.mark;
            let (mut least, mut next) = (f64::INFINITY, None);
            for &onward in self.network.ways_out(link.head).iter().filter(|&&onward| onward != link.reverse) {
                let own = self.network.link(onward);
                let is_open =
                    self.places[own.head as usize] == self.name && self.marks[own.head as usize] != self.mark;
                let is_blind =
                    own.reverse == NONE && (self.network.point(own.head).is_group || !self.has(own.head));
                if is_open && !(is_through && is_blind) {
                    let key = self.random.random::<f64>().powi(2) * (self.price(onward) + 1.0);
                    (least, next) = if key < least { (key, Some(onward)) } else { (least, next) };
                }
            }
            id = next?;
        }
    }

    /// The vertex above `end` whose link had best be given up, if that is cheap enough. The path between them turns round.
    fn best_cut(&mut self, start: Vertex, end: Vertex, arrival: i64, added: f64) -> Option<Vertex> {
        let (mut vertex, mut child, mut other) = (end, NONE, start);
        let (mut removed, mut last_needed, mut best) = (0.0, end, (f64::INFINITY, end));
        let mut can_turn = !self.network.point(end).is_group;
        self.mark += 1;
        while !self.network.is_root(vertex) {
            while !self.network.is_root(other) && self.routes[other as usize] >= self.routes[vertex as usize]
            {
                self.marks[other as usize] = self.mark;
                other = self.parent(other);
            }
            if self.marks[vertex as usize] == self.mark {
                break;
            }
            let latest = self.latest_without(vertex, child);
            if latest < FAR {
                let route = arrival + self.routes[end as usize] - self.routes[vertex as usize];
                if route > latest || vertex != end && !can_turn {
                    break;
                }
                (removed, last_needed) = (0.0, vertex);
            }
            let into = self.chosen[vertex as usize];
            removed += self.price(into);
            can_turn &= self.network.link(into).reverse != NONE;
            if added - removed < best.0 {
                best = (added - removed, last_needed);
            }
            (child, vertex) = (vertex, self.parent(vertex));
        }
        (best.0 < 0.0 || best.0 < 16.0 * self.temperature && best.0 < self.tolerance()).then_some(best.1)
    }

    /// Of a site with a prize, at the end of a branch.
    fn try_leaving_out(&mut self, site: Vertex) {
        let is_child = |&id: &LinkId| self.chosen[self.network.link(id).head as usize] == id;
        if self.network.point(site).is_required || self.network.ways_out(site).iter().any(is_child) {
            return;
        }
        let (mut vertex, mut saved) = (site, self.price(self.chosen[site as usize]));
        while self.latest_without(self.parent(vertex), vertex) == FAR {
            vertex = self.parent(vertex);
            saved += self.price(self.chosen[vertex as usize]);
        }
        if self.network.prize(site) as f64 - saved < self.tolerance() {
            let parent = self.parent(site);
            self.chosen[site as usize] = self.network.absence(site);
            self.sum_towards_root(parent);
        }
    }
}
