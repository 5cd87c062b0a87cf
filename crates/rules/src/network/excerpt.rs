//! The networks of a district: with the ways in from outside for its bound, and without them for its plan.

use super::{FAR, Frontier, Link, LinkId, NONE, Network, Point, Vertex};
use proof::routes::excerpt::{Excerpt, OUTSIDE};

impl Network {
    /// It has the excerpt's numbers of vertices, and its order of arcs. The roots must come first.
    pub fn of_excerpt(excerpt: &Excerpt) -> Self {
        let (mut points, mut links, mut numbers, mut ways) =
            (Vec::new(), Vec::new(), Vec::new(), excerpt.ways());
        for (place, head) in excerpt.places().iter().zip(0..) {
            let (limit, is_required) = (place.limit.map_or(FAR, i64::from), place.absence.is_none());
            points.push(Point { limit, is_required, is_group: place.is_group, ..Point::JUNCTION });
            links.push(Link { tail: NONE, head, length: 0, reverse: NONE, cost: place.absence.unwrap_or(0) });
            numbers.push(NONE);
            for way in ways.split_off(..place.arcs as usize).unwrap_or_default() {
                links.push(Link { tail: way.tail, head, length: way.length, reverse: NONE, cost: way.cost });
                numbers.push(way.number);
            }
        }
        let roots = excerpt.places().iter().take_while(|place| place.is_root).count();
        let mut network = Self::of_links(roots as u32, points, links);
        for id in (0..numbers.len()).filter(|&id| numbers[id] != NONE) {
            let mut back = network.ways_in(network.links[id].tail);
            network.links[id].reverse =
                back.find(|&back| numbers[back as usize] == numbers[id] ^ 1).unwrap_or(NONE);
        }
        network.measure(0);
        network
    }

    /// The place of a link among the excerpt's arcs.
    pub fn way(&self, link: LinkId) -> u32 {
        link - self.link(link).head - 1
    }

    /// Without what no route from its own exchanges can use. Also returns what each of those links is here.
    pub fn closed(&self) -> (Self, Vec<LinkId>) {
        let mut own = Self::of_links(self.roots, self.points.clone(), self.links.clone());
        own.measure(OUTSIDE + 1);
        let fits = |&id: &LinkId| {
            let Link { tail, head, length, .. } = *self.link(id);
            tail == NONE
                || own.point(tail).shortest + i64::from(length) <= self.point(head).limit.min(FAR - 1)
        };
        let (kept, mut numbers) =
            (Vec::from_iter((0..self.links.len() as LinkId).filter(fits)), vec![NONE; self.links.len()]);
        kept.iter().zip(0..).for_each(|(&id, number)| numbers[id as usize] = number);
        let number = |id: LinkId| numbers.get(id as usize).copied().unwrap_or(NONE);
        let links = kept.iter().map(|&id| Link { reverse: number(self.link(id).reverse), ..*self.link(id) });
        let nearest = own.nearest.into_iter().map(number).collect();
        (Self { nearest, ..Self::of_links(self.roots, own.points, links.collect()) }, kept)
    }

    /// Finds the shortest routes from the roots, but for those before `first`.
    fn measure(&mut self, first: Vertex) {
        self.points.iter_mut().for_each(|point| point.shortest = FAR);
        for root in first..self.roots {
            (self.points[root as usize].shortest, self.points[root as usize].nearest_root) = (0, root);
        }
        let mut frontier = Frontier::of(first..self.roots);
        while let Some((distance, vertex)) = frontier.pop() {
            let Point { shortest, nearest_root, .. } = *self.point(vertex);
            let ways = self.first_out[vertex as usize] as usize..self.first_out[vertex as usize + 1] as usize;
            for &id in self.outward[ways].iter().filter(|_| distance == shortest) {
                let Link { head, length, .. } = self.links[id as usize];
                let (point, further) = (&mut self.points[head as usize], distance + i64::from(length));
                if further < point.shortest && further <= point.limit {
                    (point.shortest, point.nearest_root, self.nearest[head as usize]) =
                        (further, nearest_root, id);
                    frontier.push(self, further, head);
                }
            }
        }
    }
}
