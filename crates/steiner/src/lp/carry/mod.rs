//! Finds violated cuts by carrying one unit of flow from sink to sink, over the junctions.
//!
//! A leaf that has been served cannot become a source, as other sinks do in [`super::separate`], since nothing
//! flows out of it. A maximum flow for each would then have to come all the way from the root. But any preflow is as
//! good a start as none. So the unit that reached one leaf is left at its neighbours, and the next sink, which is
//! close by, draws on that.

mod fill;

use super::chains::Chains;
use super::digraph::{Arc, Digraph};
use super::rims::Chain;
use super::row::{Kind, Row};
use crate::graph::Vertex;
use crate::tuning::{
    NESTED_CUT_PRICE, PLEDGE_MARGIN, SKIM_CUTS_PER_SINK, SKIM_SOURCE_SHARE, SOURCE_CREEPS,
    TOUR_MOST_ARCS_PER_GROUP, TOUR_MOST_CUTS_PER_SINK, WIDE_CUT_LEAST_JUNCTIONS, WIDE_CUT_RATIONED_JUNCTIONS,
    WIDE_CUTS_FREE_PASSES, WIDE_CUTS_RATIONED_CREEP,
};
use std::collections::VecDeque;
use std::ops::Range;

/// Flows are integers, in units of this share of a tree.
const WHOLE: i32 = 1 << 20;

/// A neighbour that sent a leaf this much becomes a source, which spares long hauls when the walk turns back.
/// It can hide only cuts that are violated by less than the rest.
pub(super) const NEARLY_WHOLE: f64 = 0.9;

/// With a long reach the LP would save that rest on every trunk, and stay a percent short. With drops it would hide
/// all that is left once zero-half cuts have brought the values close to a tree.
pub(super) fn nearly_whole(chains: &Chains, creep: f64) -> f64 {
    if chains.are_long() || chains.has_taps() {
        (1.0 - SOURCE_CREEPS * creep).clamp(NEARLY_WHOLE, 0.999)
    } else {
        NEARLY_WHOLE
    }
}

fn units(share: f64) -> i32 {
    (share * f64::from(WHOLE)) as i32
}

/// A chain into a junction.
#[derive(Clone, Copy)]
struct Link {
    tail: Vertex,
    /// The arc at which a cut crosses it, unless it is dead, or is cut in two for the present sink.
    arc: Option<Arc>,
    residual: i32,
    flow: i32,
    /// Where its reverse is.
    twin: u32,
}

/// A junction from which flow enters the present sink.
#[derive(Clone)]
struct Inlet {
    vertex: Vertex,
    arc: Option<Arc>,
    capacity: i32,
}

#[derive(Clone, Copy, Default)]
struct State {
    /// The latest search that reached it, and about how many links it was from the sink.
    search: u32,
    label: u32,
    excess: i32,
    /// What it may still send to the present sink.
    room: i64,
    is_source: bool,
}

#[derive(Clone)]
pub(super) struct Flow<'a> {
    digraph: &'a Digraph,
    chains: &'a Chains,
    values: &'a [f64],
    creep: f64,
    /// As [`super::tour::Tour::skims`].
    skims: bool,
    first: std::sync::Arc<[u32]>,
    /// Where each chain is among the links.
    slots: std::sync::Arc<[u32]>,
    links: Vec<Link>,
    /// Those of their chains, if there are prizes.
    sizes: std::sync::Arc<[f32]>,
    states: Vec<State>,
    /// The vertices that can still send flow to the sink, nearest first.
    reached: Vec<Vertex>,
    search: u32,
    /// The links that the search has passed over, with their heads.
    narrow: Vec<(u32, Vertex)>,
    /// Those of them that have excess.
    active: VecDeque<Vertex>,
    inlets: Vec<Inlet>,
    /// The links along which the present sink is served, as they were.
    parted: Vec<(usize, Link)>,
    /// The streets that are split at its taps: the link into each one's far end, and the taps.
    tapped: Vec<(usize, [Link; 2], Range<Vertex>)>,
    arrived: i32,
    /// The links that were given more capacity to find the next nested cut.
    widened: Vec<usize>,
    /// For each link, what the sites that have got a wide cut across it can still pay.
    pledged: Vec<f32>,
    /// The junctions inside those cuts, and the sites since the last that might search the whole map.
    enclosed: usize,
    turns: usize,
    work: u64,
}

impl<'a> Flow<'a> {
    pub fn new(digraph: &'a Digraph, chains: &'a Chains, values: &'a [f64], creep: f64, skims: bool) -> Self {
        let (junctions, mut first, mut slots) = (&chains.junctions, vec![0], vec![0; chains.count()]);
        let ways = || junctions.vertices().flat_map(|head| junctions.links(head));
        (0..).zip(ways()).for_each(|(slot, &(_, chain))| slots[chain as usize] = slot);
        junctions
            .vertices()
            .for_each(|head| first.push(first[head as usize] + junctions.links(head).len() as u32));
        let link = |&(tail, chain): &(Vertex, Chain)| {
            let arc = Some(chains.last(chain)).filter(|&arc| digraph.alive[arc as usize]);
            let residual = arc.map_or(0, |arc| units(values[arc as usize] + creep));
            Link { tail, arc, residual, flow: 0, twin: slots[chain as usize ^ 1] }
        };
        let size = |way: &(Vertex, Chain)| {
            chains.arcs_of(way.1).iter().map(|&arc| digraph.sizes[arc as usize / 2] as f32).sum()
        };
        let (links, mut states) =
            (ways().map(link).collect(), vec![State::default(); junctions.vertex_count()]);
        states[junctions.root as usize].is_source = true;
        let (first, slots, (reached, active, inlets, parted, widened)) =
            (first.into(), slots.into(), Default::default());
        Self {
            digraph,
            chains,
            values,
            creep,
            skims,
            first,
            slots,
            links,
            sizes: ways().filter(|_| digraph.with_prizes.is_some()).map(size).collect(),
            states,
            reached,
            search: 0,
            narrow: vec![],
            active,
            inlets,
            parted,
            tapped: vec![],
            arrived: 0,
            widened,
            pledged: vec![0.0; chains.count()],
            enclosed: 0,
            turns: 0,
            work: 0,
        }
    }

    pub fn make_source(&mut self, junction: Vertex) {
        self.states[junction as usize].is_source = true;
    }

    pub fn take_work(&mut self) -> u64 {
        std::mem::take(&mut self.work)
    }

    /// The nested cuts that let less than `enough` through. A site has a `surplus` if some of its prize is not yet spent.
    pub fn serve(&mut self, sink: Vertex, enough: f64, mut surplus: Option<f64>) -> Vec<Row> {
        self.open(sink);
        let mut rows = vec![];
        let range = if surplus.is_some() { self.range() } else { usize::MAX };
        let most = if self.skims { SKIM_CUTS_PER_SINK } else { TOUR_MOST_CUTS_PER_SINK };
        let room =
            if self.chains.are_long() && surplus.is_none() { TOUR_MOST_ARCS_PER_GROUP } else { usize::MAX };
        let has_room = |rows: &[Row]| rows.iter().skip(1).map(|row| row.arcs().len()).sum::<usize>() < room;
        while rows.len() < most && has_room(&rows) && self.fill(enough, range) {
            rows.push(self.cut(sink));
            surplus.into_iter().for_each(|surplus| self.pledge(surplus));
            // Elsewhere an ascent has given each site its nest.
            if let Some(surplus) = surplus.as_mut().filter(|_| self.chains.are_long()) {
                *surplus -= NESTED_CUT_PRICE * self.missing() / f64::from(WHOLE) * self.mean_crossing();
            }
            // There is no cut beyond the hub, and a whole tree from there would hide this one from the other sites.
            let is_last = || self.crossing().any(|slot| self.links[slot].tail == self.chains.junctions.root);
            self.widen(self.chains.are_long() && surplus.is_some_and(|surplus| surplus > 0.0) && !is_last());
        }
        // A widened arc keeps what its flow needs, so that later sinks do not find the same cut.
        for slot in self.widened.drain(..) {
            self.links[slot].residual = (self.links[slot].residual - WHOLE).max(0);
        }
        let missing = if self.arrived < units(enough) { WHOLE - self.arrived.max(0) } else { 0 };
        self.close(missing, rows.is_empty());
        self.chains.junction(sink).into_iter().for_each(|junction| self.make_source(junction));
        rows
    }

    /// How many junctions the search for a site with a prize may reach. No pledge hides a cut at the root, so every site
    /// would search the whole map for its own copy. The more of that there has been, the fewer do.
    fn range(&mut self) -> usize {
        let rarity = self.enclosed / (WIDE_CUTS_FREE_PASSES * self.states.len());
        self.turns = if self.turns >= rarity { 0 } else { self.turns + 1 };
        if self.turns == 0 || !self.chains.are_long() { usize::MAX } else { WIDE_CUT_RATIONED_JUNCTIONS }
    }

    /// The first of those cuts, if it lies within `reach` junctions for each inlet. Later sinks may find the same.
    pub fn test(&mut self, sink: Vertex, enough: f64, reach: usize) -> Option<(Vertex, Row)> {
        self.open(sink);
        let cut = self.fill(enough, reach.saturating_mul(self.inlets.len())).then(|| (sink, self.cut(sink)));
        self.close(0, true);
        cut
    }

    /// A chain that serves the sink is as if cut in two there, so all that could go on along it goes to the sink.
    fn open(&mut self, sink: Vertex) {
        let Self { digraph, chains, values, creep, .. } = *self;
        let capacity =
            |arc: Arc| if digraph.alive[arc as usize] { units(values[arc as usize] + creep) } else { 0 };
        let inlets = chains.inlets(digraph, sink);
        let street = |inlet: &super::rims::Inlet| inlet.tap.and_then(|tap| chains.chain_of(tap));
        for taps in inlets.chunk_by(|a, b| street(a) == street(b)) {
            street(&taps[0]).into_iter().for_each(|chain| self.split(chain, taps, capacity));
        }
        for inlet in inlets.iter().filter(|inlet| inlet.tap.is_none()) {
            let mut room = inlet.arc.map_or(WHOLE, capacity);
            if let Some(chain) = inlet.chain {
                let slot = self.slots[chain as usize] as usize;
                let link = self.links[slot];
                room = (room - capacity(chains.last(chain))).max(0) + link.residual;
                self.parted.push((slot, link));
                self.links[slot] = Link { arc: None, residual: 0, ..link };
            }
            self.inlets.push(Inlet { vertex: inlet.junction, arc: inlet.live_arc(digraph), capacity: room });
            self.states[inlet.junction as usize].room += i64::from(room);
        }
        self.work += 30 * self.inlets.len() as u64;
        // The inside of a rim is shut off, and what has flowed into it has arrived.
        self.arrived = self.parted.iter().map(|(_, link)| link.flow).fold(0, i32::saturating_add);
        for place in 0..self.parted.len() {
            let twin = self.parted[place].1.twin as usize;
            self.parted.push((twin, self.links[twin]));
            self.links[twin] = Link { arc: None, residual: 0, ..self.links[twin] };
        }
    }

    /// Each tap becomes a junction, for as long as its sink is served.
    fn split(&mut self, chain: Chain, taps: &[super::rims::Inlet], capacity: impl Fn(Arc) -> i32) {
        let (chains, far) = (self.chains, self.slots[chain as usize] as usize);
        let whole @ [there, back] = [self.links[far], self.links[self.links[far].twin as usize]];
        let lasts = [chain, chain ^ 1].map(|chain| capacity(chains.last(chain)));
        let part = |way: usize, arc: Arc, tail: Vertex, twin: usize| Link {
            tail,
            arc: Some(arc).filter(|&arc| self.digraph.alive[arc as usize]),
            residual: whole[way].residual + (capacity(arc) - lasts[way]).max(0),
            flow: whole[way].flow,
            twin: twin as u32,
        };
        let (first, mut tail, mut behind) = (self.states.len() as Vertex, there.tail, there.twin as usize);
        for same in taps.chunk_by(|a, b| a.tap == b.tap) {
            let (Some(tap), point, slot) = (same[0].tap, self.states.len() as Vertex, self.links.len())
            else {
                continue;
            };
            (self.links[behind].tail, self.links[behind].twin) = (point, slot as u32);
            self.links.extend([part(0, tap, tail, behind), part(1, chains.facing(tap), back.tail, far)]);
            let mut state = State::default();
            for inlet in same {
                let room = inlet.arc.map_or(WHOLE, &capacity);
                self.inlets.push(Inlet { vertex: point, arc: inlet.live_arc(self.digraph), capacity: room });
                state.room += i64::from(room);
            }
            self.states.push(state);
            (tail, behind) = (point, slot + 1);
        }
        (self.links[far].tail, self.links[far].twin) = (tail, behind as u32);
        self.tapped.push((far, whole, first..self.states.len() as Vertex));
    }

    /// What is left at the taps goes to the ends of their streets. The flow along those changes as little as it can.
    fn join(&mut self, least_of_source: i32) {
        for (far, [there, back], taps) in self.tapped.drain(..) {
            let (near, is_source) = (
                there.twin as usize,
                self.states[taps.start as usize..taps.end as usize].iter().any(|tap| tap.is_source),
            );
            let (entering, leaving) = (-self.links[near].flow, self.links[far].flow);
            let flow = there.flow.min(entering).max(leaving);
            for (slot, link, flow, rest) in
                [(far, there, flow, entering - flow), (near, back, -flow, flow - leaving)]
            {
                self.links[slot] = Link { residual: (link.residual + link.flow - flow).max(0), flow, ..link };
                let end = &mut self.states[link.tail as usize];
                end.excess = end.excess.saturating_add(rest.max(0));
                end.is_source |= is_source && rest >= least_of_source;
            }
        }
        self.links.truncate(self.slots.len());
        self.states.truncate(self.first.len() - 1);
    }

    /// What the sink has taken goes back to where it came from.
    fn close(&mut self, mut missing: i32, makes_sources: bool) {
        self.parted.drain(..).rev().for_each(|(slot, link)| self.links[slot] = link);
        self.inlets
            .iter()
            .for_each(|inlet| self.states[inlet.vertex as usize].room -= i64::from(inlet.capacity));
        let nearly_whole = nearly_whole(self.chains, self.creep);
        if let Some((_, [there, back], _)) = self.tapped.first() {
            let end = if there.residual > back.residual { there.tail } else { back.tail };
            let state = &mut self.states[end as usize];
            state.excess = state.excess.saturating_add(std::mem::take(&mut missing));
        }
        for inlet in self.inlets.drain(..) {
            let state = &mut self.states[inlet.vertex as usize];
            let taken = (-std::mem::take(&mut state.room)).min(i32::MAX.into()) as i32;
            // At the root, which is the first way to a prize, it would be lost. Later that is wanted, to show wide cuts.
            let is_passed =
                state.is_source && self.chains.are_long() && self.creep > WIDE_CUTS_RATIONED_CREEP;
            let made_up = if is_passed { 0 } else { std::mem::take(&mut missing) };
            state.excess = state.excess.saturating_add(taken).saturating_add(made_up);
            // What it sent may be flow that only turned back.
            let is_entered =
                || !self.chains.are_long() || self.chains.inflow(inlet.vertex, self.values) >= nearly_whole;
            state.is_source |= makes_sources && taken >= units(nearly_whole) && is_entered()
                || self.skims && taken >= units(SKIM_SOURCE_SHARE);
        }
        self.join(units(nearly_whole));
    }

    fn missing(&self) -> f64 {
        f64::from(WHOLE) - f64::from(self.arrived)
    }

    fn slots(&self, head: Vertex) -> Range<usize> {
        match self.first.get(head as usize..head as usize + 2) {
            Some(&[start, end]) => start as usize..end as usize,
            _ => {
                let start = self.slots.len() + 2 * (head as usize + 1 - self.first.len());
                start..start + 2
            }
        }
    }

    fn is_reached(&self, vertex: Vertex) -> bool {
        self.states[vertex as usize].search == self.search
    }

    /// The links into what the last search reached.
    fn crossing(&self) -> impl Iterator<Item = usize> {
        let crosses =
            |&slot: &usize| self.links[slot].arc.is_some() && !self.is_reached(self.links[slot].tail);
        self.reached.iter().flat_map(|&head| self.slots(head)).filter(crosses)
    }

    /// Of their sizes.
    fn mean_crossing(&self) -> f64 {
        let (sum, count) =
            self.crossing().fold((0.0, 0), |(sum, count), slot| (sum + self.sizes[slot], count + 1));
        f64::from(sum) / f64::from(count.max(1))
    }

    fn cut(&self, sink: Vertex) -> Row {
        let inlets = self.inlets.iter().filter(|inlet| !self.is_reached(inlet.vertex));
        let arcs = self.crossing().map(|slot| self.links[slot].arc).chain(inlets.map(|inlet| inlet.arc));
        Row::new(Kind::Cut(sink), arcs.flatten(), [])
    }

    /// A cut round a district is violated for each site in it, and each needs a row of its own, since that holds its
    /// prize. But a few of them can pay for the way across. So once they can, later sites are shown the next cut out.
    fn pledge(&mut self, surplus: f64) {
        if self.reached.len() < WIDE_CUT_LEAST_JUNCTIONS {
            return;
        }
        if self.creep > WIDE_CUTS_RATIONED_CREEP || 8 * self.reached.len() > self.states.len() {
            self.enclosed += self.reached.len();
        }
        for slot in Vec::from_iter(self.crossing()) {
            let link = &mut self.links[slot];
            // There is no next cut beyond a source. And a hub's edge is short, but only one of them may be used.
            let is_split = slot >= self.slots.len() || link.tail as usize + 1 >= self.first.len();
            if is_split || self.states[link.tail as usize].is_source {
                continue;
            }
            self.pledged[slot] += surplus as f32;
            if self.pledged[slot] > PLEDGE_MARGIN * self.sizes[slot] {
                (link.residual, self.pledged[slot]) = (link.residual + WHOLE, f32::MIN);
            }
        }
    }

    /// Every cut of a site has its prize, so to widen that ends the nest.
    fn widen(&mut self, keeps_prize: bool) {
        for slot in Vec::from_iter(self.crossing()) {
            self.links[slot].residual += WHOLE;
            self.widened.push(slot);
        }
        let hub = keeps_prize.then_some(self.chains.junctions.root);
        for inlet in self.inlets.iter_mut().filter(|inlet| inlet.arc.is_some() && Some(inlet.vertex) != hub) {
            let state = &mut self.states[inlet.vertex as usize];
            if state.search != self.search {
                (inlet.capacity, state.room) = (inlet.capacity + WHOLE, state.room + i64::from(WHOLE));
            }
        }
    }
}
