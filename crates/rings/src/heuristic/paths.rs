//! Dijkstra's search, for a caller that adds sources as it goes or starts again many times.

use proof::rings::Trenches;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub struct Paths<'a> {
    map: &'a Trenches,
    /// With the arc that each vertex is reached by.
    labels: Vec<(f64, Option<u32>)>,
    touched: Vec<u32>,
    /// The bits of a float that is not negative are in its order.
    heap: BinaryHeap<Reverse<(u64, u32)>>,
}

const UNSEEN: (f64, Option<u32>) = (f64::INFINITY, None);

impl<'a> Paths<'a> {
    pub fn new(map: &'a Trenches) -> Self {
        Self { map, labels: vec![UNSEEN; map.points().len()], touched: Vec::new(), heap: BinaryHeap::new() }
    }

    pub fn clear(&mut self) {
        self.heap.clear();
        self.touched.drain(..).for_each(|vertex| self.labels[vertex as usize] = UNSEEN);
    }

    pub fn add_source(&mut self, vertex: u32) {
        self.label(vertex, 0.0, None);
    }

    fn label(&mut self, vertex: u32, distance: f64, by: Option<u32>) {
        if std::mem::replace(&mut self.labels[vertex as usize], (distance, by)) == UNSEEN {
            self.touched.push(vertex);
        }
        self.heap.push(Reverse((distance.to_bits(), vertex)));
    }

    /// The nearest goal. An edge with no price is closed, and no path passes through a group.
    pub fn nearest(
        &mut self,
        price: impl Fn(usize) -> Option<f64>,
        is_goal: impl Fn(u32) -> bool,
    ) -> Option<u32> {
        while let Some(Reverse((bits, vertex))) = self.heap.pop() {
            let distance = f64::from_bits(bits);
            if distance > self.labels[vertex as usize].0 {
                continue;
            } else if is_goal(vertex) {
                return Some(vertex);
            }
            let map = self.map;
            for &arc in map.arcs_from(vertex).iter().filter(|_| !map.point(vertex).is_group) {
                let further = price(arc as usize / 2).map_or(f64::INFINITY, |price| distance + price);
                if further < self.labels[map.head(arc) as usize].0 {
                    self.label(map.head(arc), further, Some(arc));
                }
            }
        }
        None
    }

    /// Its arcs, from the last to the first.
    pub fn path_to(&self, vertex: u32) -> Vec<u32> {
        let by = |vertex: u32| self.labels[vertex as usize].1;
        std::iter::successors(by(vertex), |&arc| by(self.map.tail(arc))).collect()
    }
}
