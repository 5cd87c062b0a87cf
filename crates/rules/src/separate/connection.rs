//! Directed cuts between the roots and a site, by maximum flows from the site backwards, with nested cuts
//! (Koch and Martin 1998). What has passed becomes a source, so most flows are short.

use crate::crew::Stop;
use crate::network::{LinkId, Network, Vertex};
use crate::row::Row;
use crate::tuning::{MOST_PATHS, NESTED_CUTS, SITES_IN_BATCH, VIOLATION};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;

/// It passes over cuts that are broken by less than about the `tolerance`.
pub fn separate(
    network: &Network,
    values: &[f64],
    tolerance: f64,
    seed: u64,
    stop: &Stop,
) -> (Vec<Row>, u64) {
    let is_joined = joined(network, values, tolerance);
    let demand = |site: Vertex| 1.0 - values[network.absence(site) as usize];
    let mut sites = Vec::from_iter(
        network.sites().filter(|&site| !is_joined[site as usize] && demand(site) > 2.0 * tolerance),
    );
    let batches = sites.par_chunks_mut(SITES_IN_BATCH).with_max_len(1).map(|sites| {
        sites.shuffle(&mut Pcg64Mcg::seed_from_u64(seed ^ u64::from(sites[0])));
        let mut flows = Flows::new(network, values, &is_joined, tolerance);
        sites.iter().take_while(|_| !stop.is_set()).for_each(|&site| flows.serve(site, demand(site)));
        (flows.rows, flows.work)
    });
    let (rows, work): (Vec<_>, Vec<_>) = batches.unzip();
    (rows.into_iter().flatten().collect(), work.into_iter().sum())
}

/// By whole links.
fn joined(network: &Network, values: &[f64], tolerance: f64) -> Vec<bool> {
    let mut is_joined = vec![false; network.points.len()];
    let mut stack = Vec::from_iter(0..network.roots);
    while let Some(vertex) = stack.pop() {
        is_joined[vertex as usize] = true;
        let whole = network.ways_out(vertex).iter().filter(|&&link| values[link as usize] > 1.0 - tolerance);
        stack.extend(whole.map(|&link| network.link(link).head).filter(|&head| !is_joined[head as usize]));
    }
    is_joined
}

struct Flows<'a> {
    network: &'a Network,
    values: &'a [f64],
    is_joined: &'a [bool],
    tolerance: f64,
    has_passed: Vec<bool>,
    /// A link of a cut that was found has 1 less, so that the next cut lies beyond it.
    flows: Vec<f64>,
    touched: Vec<LinkId>,
    marks: Vec<u32>,
    mark: u32,
    /// The link by which each vertex of a search leads towards the site, forwards or against its flow.
    onward: Vec<LinkId>,
    reached: Vec<Vertex>,
    rows: Vec<Row>,
    work: u64,
}

impl<'a> Flows<'a> {
    fn new(network: &'a Network, values: &'a [f64], is_joined: &'a [bool], tolerance: f64) -> Self {
        let count = network.points.len();
        Self {
            network,
            values,
            is_joined,
            tolerance,
            has_passed: vec![false; count],
            flows: vec![0.0; values.len()],
            touched: Vec::new(),
            marks: vec![0; count],
            mark: 0,
            onward: vec![0; count],
            reached: Vec::new(),
            rows: Vec::new(),
            work: 0,
        }
    }

    fn serve(&mut self, site: Vertex, demand: f64) {
        let (mut lack, mut cuts) = (demand, 0);
        for _ in 0..MOST_PATHS {
            if lack < self.tolerance || cuts == NESTED_CUTS || self.has_passed[site as usize] {
                break;
            }
            match self.search(site) {
                Some(source) => lack -= self.augment(source, site, lack),
                None if self.cut_off(site) => cuts += 1,
                None => break,
            }
        }
        for link in self.touched.drain(..) {
            if std::mem::take(&mut self.flows[link as usize]) > 1.0 - self.tolerance {
                self.has_passed[self.network.link(link).tail as usize] = true;
            }
        }
        // Or each site of a part that is cut off would search all of it.
        if cuts > 0 {
            let feeding = self.network.ways_in(site).filter(|&link| self.values[link as usize] > 0.5);
            feeding.for_each(|link| self.has_passed[self.network.link(link).tail as usize] = true);
        }
        self.has_passed[site as usize] |= demand > 1.0 - self.tolerance;
    }

    /// Breadth first, to a source. With none, `reached` is the site's side of a cut.
    fn search(&mut self, site: Vertex) -> Option<Vertex> {
        // A link with less room is full.
        let trickle = self.tolerance / 4.0;
        self.mark += 1;
        self.marks[site as usize] = self.mark;
        self.reached.clear();
        self.reached.push(site);
        for index in 0.. {
            let &vertex = self.reached.get(index)?;
            let forwards = self
                .network
                .ways_in(vertex)
                .filter(|&link| self.values[link as usize] - self.flows[link as usize] > trickle);
            let backwards =
                self.network.ways_out(vertex).iter().filter(|&&link| self.flows[link as usize] > trickle);
            let steps = (forwards.map(|link| (link, self.network.link(link).tail)))
                .chain(backwards.map(|&link| (link, self.network.link(link).head)));
            self.work += 6;
            for (link, next) in steps {
                if std::mem::replace(&mut self.marks[next as usize], self.mark) != self.mark {
                    self.onward[next as usize] = link;
                    if self.is_joined[next as usize] || self.has_passed[next as usize] {
                        return Some(next);
                    }
                    self.reached.push(next);
                }
            }
        }
        None
    }

    fn augment(&mut self, source: Vertex, site: Vertex, wanted: f64) -> f64 {
        let (mut vertex, mut more, first) = (source, wanted, self.touched.len());
        while vertex != site {
            let id = self.onward[vertex as usize];
            let (link, flow) = (self.network.link(id), self.flows[id as usize]);
            more = more.min(if link.tail == vertex { self.values[id as usize] - flow } else { flow });
            vertex ^= link.tail ^ link.head;
            self.touched.push(id);
        }
        vertex = source;
        for &id in &self.touched[first..] {
            let link = self.network.link(id);
            self.flows[id as usize] += if link.tail == vertex { more } else { -more };
            vertex ^= link.tail ^ link.head;
        }
        more
    }

    /// Returns whether the last search's cut is broken.
    fn cut_off(&mut self, site: Vertex) -> bool {
        let entering = self.reached.iter().flat_map(|&vertex| self.network.ways_in(vertex));
        let entering =
            entering.filter(|&link| self.marks[self.network.link(link).tail as usize] != self.mark);
        let mut weights = Vec::from_iter(entering.map(|link| (link, 1)));
        weights.sort_unstable();
        for &(link, _) in &weights {
            self.flows[link as usize] -= 1.0;
            self.touched.push(link);
        }
        let row = Row::Cut { site, margin: 1, weights };
        let is_broken = row.slack(self.network, self.values) < -VIOLATION;
        self.rows.extend(is_broken.then_some(row));
        is_broken
    }
}
