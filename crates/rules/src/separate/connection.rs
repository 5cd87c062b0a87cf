//! Directed cuts between the roots and a site, by maximum flows from the site backwards, with nested cuts
//! (Koch and Martin 1998). What has passed becomes a source, so most flows are short.

use super::streets::{Streets, View};
use crate::crew::Stop;
use crate::network::{LinkId, NONE, Network, Vertex};
use crate::row::Cut;
use crate::tuning::{MOST_PATHS, NESTED_CUTS, SITES_IN_BATCH, VIOLATION};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;

/// It passes over cuts that are broken by less than about the `tolerance`.
pub fn separate(
    (network, streets): (&Network, &Streets),
    values: &[f64],
    tolerance: f64,
    seed: u64,
    stop: &Stop,
) -> (Vec<Cut>, u64) {
    let is_joined = joined(network, values, tolerance);
    let demand = |site: Vertex| 1.0 - values[network.absence(site) as usize];
    let is_wanted = |&vertex: &Vertex| network.point(vertex).is_site() || network.prize(vertex) > 0;
    let sites = network.vertices().filter(is_wanted);
    let mut sites =
        Vec::from_iter(sites.filter(|&site| !is_joined[site as usize] && demand(site) > 2.0 * tolerance));
    // Small batches find the same cuts again, but a city's would keep the other threads waiting.
    let size = sites.len().div_ceil(3 * rayon::current_num_threads() - 2).max(SITES_IN_BATCH);
    let flows = || Flows::new(network, View::new(network, streets), values, &is_joined, tolerance);
    let batches = sites.par_chunks_mut(size).with_max_len(1).map_init(flows, |flows, sites| {
        sites.shuffle(&mut Pcg64Mcg::seed_from_u64(seed ^ u64::from(sites[0])));
        flows.batch += 1;
        sites.iter().take_while(|_| !stop.is_set()).for_each(|&site| flows.serve(site, demand(site)));
        (std::mem::take(&mut flows.rows), std::mem::take(&mut flows.work))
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

/// What the flows know of a vertex.
#[derive(Clone, Copy)]
struct Visit {
    /// The last search that reached it.
    mark: u32,
    /// The link by which that leads towards the site, forwards or against its flow, and the vertex that it leads to.
    onward: (LinkId, Vertex),
    /// From this batch on it is no source.
    source_until: u32,
    /// Its last entry in [`Flows::carrying`].
    carrying: u32,
}

struct Flows<'a> {
    network: &'a Network,
    view: View<'a>,
    values: &'a [f64],
    tolerance: f64,
    visits: Vec<Visit>,
    /// Each link's value less its flow. A link of a cut that was found has 1 more, so that the next cut lies beyond it.
    room: Vec<f32>,
    /// The links whose room has changed, each after the one before it that leaves the same vertex.
    carrying: Vec<(u32, LinkId)>,
    mark: u32,
    batch: u32,
    /// What the search has reached, how many of those it has gone on from, and the full links that it has met.
    reached: Vec<Vertex>,
    done: usize,
    full: Vec<LinkId>,
    rows: Vec<Cut>,
    work: u64,
}

impl<'a> Flows<'a> {
    fn new(
        network: &'a Network,
        view: View<'a>,
        values: &'a [f64],
        is_joined: &[bool],
        tolerance: f64,
    ) -> Self {
        let visit = |&is_joined: &bool| Visit {
            mark: 0,
            onward: (0, 0),
            source_until: if is_joined { u32::MAX } else { 0 },
            carrying: NONE,
        };
        let (visits, room) =
            (is_joined.iter().map(visit).collect(), values.iter().map(|&own| own as f32).collect());
        let (carrying, mark, batch, reached, done, full, rows, work) = Default::default();
        Self {
            network,
            view,
            values,
            tolerance,
            visits,
            room,
            carrying,
            mark,
            batch,
            reached,
            done,
            full,
            rows,
            work,
        }
    }

    fn is_source(&self, vertex: Vertex) -> bool {
        self.visits[vertex as usize].source_until > self.batch
    }

    fn pass(&mut self, vertex: Vertex) {
        let until = &mut self.visits[vertex as usize].source_until;
        *until = (self.batch + 1).max(*until);
    }

    fn flow(&self, link: LinkId) -> f32 {
        self.values[link as usize] as f32 - self.room[link as usize]
    }

    fn change_room(&mut self, link: LinkId, by: f32) {
        if self.flow(link) == 0.0 {
            let last = &mut self.visits[self.view.stride(link).from as usize].carrying;
            self.carrying.push((std::mem::replace(last, self.carrying.len() as u32), link));
        }
        self.room[link as usize] += by;
    }

    fn serve(&mut self, site: Vertex, demand: f64) {
        self.view.move_to(site);
        let (mut lack, mut cuts, tolerance) = (demand as f32, 0, self.tolerance as f32);
        self.begin_search(site);
        for _ in 0..MOST_PATHS {
            if lack < tolerance || cuts == NESTED_CUTS || self.is_source(site) {
                break;
            }
            match self.search() {
                Some(source) => {
                    lack -= self.augment(source, site, lack);
                    self.begin_search(site);
                }
                None if self.cut_off(site) => cuts += 1,
                None => break,
            }
        }
        while let Some((_, link)) = self.carrying.pop() {
            let from = self.view.stride(link).from;
            if self.flow(link) > 1.0 - tolerance {
                self.pass(from);
            }
            (self.room[link as usize], self.visits[from as usize].carrying) =
                (self.values[link as usize] as f32, NONE);
        }
        // Or each site of a part that is cut off would search all of it.
        for link in self.network.ways_in(site).filter(|&link| cuts > 0 && self.values[link as usize] > 0.5) {
            self.pass(self.network.link(link).tail);
        }
        if demand > 1.0 - self.tolerance {
            self.pass(site);
        }
    }

    fn begin_search(&mut self, site: Vertex) {
        (self.mark, self.done) = (self.mark + 1, 0);
        self.visits[site as usize].mark = self.mark;
        self.reached.clear();
        self.reached.push(site);
        self.full.clear();
    }

    /// Breadth first, to a source. With none, `reached` is the site's side of a cut, and the search can go on past that.
    fn search(&mut self) -> Option<Vertex> {
        // A link with less room is full.
        let trickle = self.tolerance as f32 / 4.0;
        while let Some(link) = self.full.pop() {
            let next = self.view.stride(link).from;
            if self.reach(next, (link, self.network.link(link).head)) {
                return Some(next);
            }
        }
        while let Some(&vertex) = self.reached.get(self.done) {
            (self.done, self.work) = (self.done + 1, self.work + 4);
            for link in self.network.ways_in(vertex) {
                if self.room[link as usize] <= trickle {
                    self.full.push(link);
                } else if let next = self.view.stride(link).from
                    && self.reach(next, (link, vertex))
                {
                    return Some(next);
                }
            }
            let mut entry = self.visits[vertex as usize].carrying;
            while let Some(&(before, link)) = self.carrying.get(entry as usize) {
                if self.flow(link) > trickle && self.reach(self.network.link(link).head, (link, vertex)) {
                    return Some(self.network.link(link).head);
                }
                entry = before;
            }
        }
        None
    }

    /// Returns whether it is a source.
    #[inline]
    fn reach(&mut self, vertex: Vertex, onward: (LinkId, Vertex)) -> bool {
        let visit = &mut self.visits[vertex as usize];
        if visit.mark == self.mark {
            return false;
        }
        (visit.mark, visit.onward) = (self.mark, onward);
        self.reached.push(vertex);
        visit.source_until > self.batch
    }

    fn augment(&mut self, source: Vertex, site: Vertex, wanted: f32) -> f32 {
        let (mut vertex, mut more) = (source, wanted);
        while vertex != site {
            let (link, next) = self.visits[vertex as usize].onward;
            let is_forwards = self.network.link(link).head == next;
            (vertex, more) =
                (next, more.min(if is_forwards { self.room[link as usize] } else { self.flow(link) }));
        }
        vertex = source;
        while vertex != site {
            let (link, next) = self.visits[vertex as usize].onward;
            self.change_room(link, if self.network.link(link).head == next { -more } else { more });
            vertex = next;
        }
        more
    }

    /// Returns whether the last search's cut is broken.
    fn cut_off(&mut self, site: Vertex) -> bool {
        self.full.retain(|&link| self.visits[self.view.stride(link).from as usize].mark != self.mark);
        let mut links = Box::<[_]>::from(&self.full[..]);
        links.sort_unstable();
        links.iter().for_each(|&link| self.change_room(link, 1.0));
        let row = Cut::plain(site, links);
        let is_broken = row.slack(self.network, self.values) < -VIOLATION;
        self.rows.extend(is_broken.then_some(row));
        is_broken
    }
}
