//! The networks of a district: all of it, the part that its bound is for, and the part that its own exchanges reach.

use super::{FAR, Frontier, Link, LinkId, NONE, Network, Point, Vertex};
use proof::routes::excerpt::{Excerpt, OUTSIDE};

/// Some of a larger network, in the same order.
pub struct Part {
    pub network: Network,
    /// What each of its vertices and links is there.
    pub vertices: Vec<Vertex>,
    pub links: Vec<LinkId>,
    /// What each link there is here, or [`NONE`].
    pub numbers: Vec<LinkId>,
}

impl Network {
    /// Its vertices are the excerpt's places, and its links the choices. The roots must come first.
    pub fn of_excerpt(excerpt: &Excerpt) -> Self {
        let (mut points, mut links, mut rest) = (Vec::new(), Vec::new(), &excerpt.choices[..]);
        for (place, head) in excerpt.places.iter().zip(0..) {
            let (limit, is_required) = (place.limit.map_or(FAR, i64::from), place.is_required);
            points.push(Point { limit, is_required, is_group: place.is_group, ..Point::JUNCTION });
            for own in rest.split_off(..=place.arcs as usize).unwrap_or_default() {
                links.push(Link {
                    tail: own.tail,
                    head,
                    length: own.length,
                    reverse: own.reverse,
                    cost: own.cost,
                });
            }
        }
        let roots = excerpt.places.iter().take_while(|place| place.is_root).count();
        let mut network = Self::of_links(roots as u32, points, links, 0);
        network.measure(OUTSIDE, |_| true);
        network
    }

    /// The roots and these vertices. A link from any other comes from the outside, after that one's shortest route.
    pub fn fed(&self, is_kept: impl Fn(Vertex) -> bool) -> Part {
        self.part(is_kept, |_| true)
    }

    /// Without what no route from its own exchanges can use, if it keeps to these vertices.
    pub fn closed(&mut self, is_kept: impl Fn(Vertex) -> bool) -> Part {
        self.measure(OUTSIDE + 1, &is_kept);
        let fits = |link: &Link| {
            self.point(link.tail).shortest + i64::from(link.length)
                <= self.point(link.head).limit.min(FAR - 1)
        };
        self.part(is_kept, fits)
    }

    fn part(&self, is_kept: impl Fn(Vertex) -> bool, fits: impl Fn(&Link) -> bool) -> Part {
        let kept = Vec::from_iter((0..self.roots).chain(self.vertices().filter(|&own| is_kept(own))));
        let (mut places, mut numbers) = (vec![OUTSIDE; self.points.len()], vec![NONE; self.links.len()]);
        kept.iter().zip(0..).for_each(|(&vertex, place)| places[vertex as usize] = place);
        let choices = |&vertex: &Vertex| {
            [self.absence(vertex)].into_iter().chain(self.ways_in(vertex).filter(|&id| fits(self.link(id))))
        };
        let links = Vec::from_iter(kept.iter().flat_map(choices));
        links.iter().zip(0..).for_each(|(&id, number)| numbers[id as usize] = number);
        let number = |id: LinkId| numbers.get(id as usize).copied().unwrap_or(NONE);
        let own = |&id: &LinkId| {
            let Link { tail, head, length, reverse, cost } = *self.link(id);
            let own = places.get(tail as usize).copied().unwrap_or(NONE);
            let before = if own == OUTSIDE { self.point(tail).shortest } else { 0 };
            let length = (before + i64::from(length)).min(u32::MAX.into()) as u32;
            Link { tail: own, head: places[head as usize], length, reverse: number(reverse), cost }
        };
        let nearest = kept.iter().map(|&vertex| number(self.nearest[vertex as usize])).collect();
        let points = kept.iter().map(|&vertex| *self.point(vertex)).collect();
        let network =
            Self { nearest, ..Self::of_links(self.roots, points, links.iter().map(own).collect(), 0) };
        Part { network, vertices: kept, links, numbers }
    }

    /// Finds the shortest routes along these vertices from the roots, but for those before `first`.
    fn measure(&mut self, first: Vertex, is_kept: impl Fn(Vertex) -> bool) {
        self.points.iter_mut().for_each(|point| point.shortest = FAR);
        self.nearest.copy_from_slice(&self.first_in[..self.points.len()]);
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
                if further < point.shortest && further <= point.limit && is_kept(head) {
                    (point.shortest, point.nearest_root, self.nearest[head as usize]) =
                        (further, nearest_root, id);
                    frontier.push(self, further, head);
                }
            }
        }
    }
}
