//! Random maps, and the rule as the manual states it, by cutting each edge in turn. It shares no code with the solver.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use std::sync::Arc;
use steiner::{Assurance, Settings};

#[derive(Clone, Copy, Default)]
pub struct Place {
    pub is_root: bool,
    pub is_required: bool,
    pub prize: Option<u64>,
    pub is_group: bool,
    pub is_protected: bool,
    pub trench: Option<u32>,
}

pub struct Map {
    pub places: Vec<Place>,
    pub edges: Vec<(usize, usize, u64)>,
}

impl Map {
    /// With loops, parallel and free edges, bridges, islands, prizes, groups, and no root, one or two.
    pub fn small(seed: u64) -> Self {
        let mut rng = Pcg64::seed_from_u64(seed);
        let (size, roots, is_rich) = (rng.random_range(3..9), rng.random_range(0..3), rng.random_bool(0.7));
        let mut place = |number: usize| match rng.random_range(0..4) {
            _ if number < roots => Place { is_root: true, ..Place::default() },
            _ if number == roots => Place { is_required: true, is_protected: true, ..Place::default() },
            0 => Place::default(),
            kind => Place {
                is_required: kind > 1 || !is_rich,
                prize: (kind == 1 && is_rich).then(|| rng.random_range(0..25)),
                is_group: is_rich && rng.random_bool(0.3),
                is_protected: rng.random_bool(0.5),
                ..Place::default()
            },
        };
        let places = Vec::from_iter((0..size).map(&mut place));
        let count = rng.random_range(size..14);
        let edges = (0..count)
            .map(|_| (rng.random_range(0..size), rng.random_range(0..size), rng.random_range(0..12)));
        let edges = edges.filter(|&(a, b, _)| !(places[a].is_group && places[b].is_group)).collect();
        Self { places, edges }
    }

    /// A small one, some of whose junctions lie in shared trenches, and so do some edges.
    pub fn sharing(seed: u64) -> Self {
        let (mut map, mut rng) = (Self::small(seed), Pcg64::seed_from_u64(!seed));
        map.edges.truncate(10);
        for place in
            map.places.iter_mut().filter(|own| !own.is_root && !own.is_required && own.prize.is_none())
        {
            place.trench = rng.random_bool(0.5).then(|| rng.random_range(0..2));
        }
        (0..map.edges.len().min(3))
            .for_each(|_| map.mark(rng.random_range(0..map.edges.len()), rng.random_range(0..3) / 2));
        map
    }

    /// Leads the edge through a junction of the trench.
    pub fn mark(&mut self, edge: usize, trench: u32) {
        let end = std::mem::replace(&mut self.edges[edge].1, self.places.len());
        self.edges.push((self.places.len(), end, 0));
        self.places.push(Place { trench: Some(trench), ..Place::default() });
    }

    /// Towns on a lattice with gaps. One in `share` is protected.
    pub fn lattice(side: usize, share: u32, seed: u64) -> Self {
        let mut rng = Pcg64::seed_from_u64(seed);
        let mut town = |number| {
            let is_required = number == 0 || rng.random_bool(0.7);
            Place {
                is_required,
                is_protected: number == 0 || is_required && rng.random_ratio(1, share),
                ..Place::default()
            }
        };
        let (places, mut edges) = ((0..side * side).map(&mut town).collect(), Vec::new());
        for (row, column) in (0..side).flat_map(|row| (0..side).map(move |column| (row, column))) {
            let own = row * side + column;
            let across = (column + 1 < side).then_some(own + 1);
            let down = (row + 1 < side && (column == 0 || rng.random_bool(0.8))).then_some(own + side);
            edges.extend(
                across.into_iter().chain(down).map(|other| (own, other, rng.random_range(100..1000))),
            );
        }
        Self { places, edges }
    }

    pub fn file(&self) -> String {
        let lines = |line: &dyn Fn(usize, &Place) -> Option<String>| {
            Vec::from_iter(
                (1..).zip(&self.places).filter_map(|(number, place)| Some(line(number, place)? + "\n")),
            )
        };
        let sites = lines(&|number, place| match place.prize {
            _ if place.is_root => Some(format!("RootP {number}")),
            Some(prize) => Some(format!("TP {number} {prize}")),
            None => place.is_required.then(|| format!("T {number}")),
        });
        let groups = lines(&|number, place| place.is_group.then(|| format!("G {number}")));
        let protected = lines(&|number, place| place.is_protected.then(|| format!("P {number}"))).concat();
        let protected =
            protected + &lines(&|number, place| Some(format!("S {number} {}", place.trench?))).concat();
        let edges = String::from_iter(
            self.edges.iter().map(|(a, b, cost)| format!("E {} {} {cost}\n", a + 1, b + 1)),
        );
        format!(
            "SECTION Graph\nNodes {}\nEdges {}\n{edges}END\nSECTION Terminals\nTerminals {}\n{}END\n\
             SECTION Groups\nGroups {}\n{}END\nSECTION Protection\n{protected}END\nEOF\n",
            self.places.len(),
            self.edges.len(),
            sites.len(),
            sites.concat(),
            groups.len(),
            groups.concat()
        )
    }

    pub fn instance(&self, assurance: Assurance) -> Arc<gridwise_rings::Instance> {
        let file =
            steiner::Instance::parse(self.file().as_bytes(), Settings::default().with_assurance(assurance));
        gridwise_rings::Instance::new(file.unwrap().into()).unwrap().into()
    }

    fn reached(&self, has: &dyn Fn(usize) -> bool) -> Vec<bool> {
        let mut reached = Vec::from_iter(self.places.iter().map(|place| place.is_root));
        reached[0] = true;
        for _ in &self.places {
            for (_, &(a, b, _)) in self.edges.iter().enumerate().filter(|&(edge, _)| has(edge)) {
                for (from, to) in [(a, b), (b, a)] {
                    reached[to] |= reached[from] && !self.places[from].is_group;
                }
            }
        }
        reached
    }

    pub fn cost_of(&self, has: &dyn Fn(usize) -> bool) -> Option<u64> {
        let laid = Vec::from_iter((0..self.edges.len()).filter(|&edge| has(edge)));
        let ends = |edge: usize| [self.edges[edge].0, self.edges[edge].1];
        let (reached, mut cost) = (self.reached(has), laid.iter().map(|&edge| self.edges[edge].2).sum());
        laid.iter().flat_map(|&edge| ends(edge)).all(|end| reached[end]).then_some(())?;
        for (site, place) in self.places.iter().enumerate() {
            let own = Vec::from_iter(laid.iter().copied().filter(|&edge| ends(edge).contains(&site)));
            if place.is_group && own.len() > 1 || place.is_required && !reached[site] {
                return None;
            }
            cost += place.prize.filter(|_| !reached[site]).unwrap_or(0);
            // A group stands where its drop ends.
            let drop = own.first().copied().filter(|_| place.is_group);
            let spot = drop.map_or(site, |drop| ends(drop)[0] + ends(drop)[1] - site);
            let is_fatal = |is_cut: &dyn Fn(usize) -> bool| {
                !self.reached(&|edge| !is_cut(edge) && has(edge))[spot]
                    && self.reached(&|edge| !is_cut(edge))[spot]
            };
            let is_in =
                |edge: usize, trench| ends(edge).iter().any(|&end| self.places[end].trench == Some(trench));
            let mut trenches = self.places.iter().filter_map(|place| place.trench);
            if place.is_protected
                && reached[site]
                && (laid.iter().any(|&cut| is_fatal(&|edge| edge == cut))
                    || trenches.any(|trench| is_fatal(&|edge| is_in(edge, trench))))
            {
                return None;
            }
        }
        Some(cost)
    }

    pub fn optimum(&self) -> Option<u64> {
        (0..1u32 << self.edges.len()).filter_map(|set| self.cost_of(&|edge| set >> edge & 1 == 1)).min()
    }
}
