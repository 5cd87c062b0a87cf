//! The work of one tile: a home, seen through a window that has some of the cells around it too.

use super::atlas::Atlas;
use super::cells::Cell;
use super::task::{Kind, Passed, Round, Sheet};
use crate::bottlenecks::among;
use crate::components::{self, Listing};
use crate::evidence::check_window;
use crate::graph::{Edge, EdgeId, Vertex};
use crate::part::Part;
use crate::tuning::{
    TILE_ADVICE_RINGS, TILE_LEAST_PATIENCE, TILE_LEAST_SIZE, TILE_MOST_UNPRICED_GROWTH, TILE_MOST_WIDENING,
    WINDOW_BYTES_PER_EDGE,
};
use crate::virtual_edges::VirtualEdges;
use crate::{Assurance, Technique, ladder};
use proof::format::Window;
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// `None` if this is no map whose components can be listed, or it was stopped.
pub(super) fn run(atlas: &Atlas, round: &Round, number: u8, stop: &AtomicBool) -> Option<Sheet> {
    let (home, started) =
        (Home { atlas, homes: &atlas.cells.homes(round.homes), number }, std::time::Instant::now());
    let sheet = match &round.kind {
        Kind::Advise => home.advise(stop),
        Kind::List { added, windows, .. } => home.list(&windows[usize::from(number)], added, stop),
    };
    tracing::trace!(number, took = ?started.elapsed(), edges = sheet.as_ref().map(|sheet| sheet.edges.len()), "tile");
    Some(Sheet { atlas: atlas.name, ..sheet? })
}

/// One home among those of all cells.
pub(super) struct Home<'a> {
    pub atlas: &'a Atlas,
    pub homes: &'a [u8],
    pub number: u8,
}

impl Home<'_> {
    pub fn cells(&self) -> impl Iterator<Item = Cell> {
        (0..).zip(self.homes).filter_map(|(cell, &home)| (home == self.number).then_some(cell))
    }

    /// What the checker is shown of a window with these cells.
    pub fn witness(&self, cells: &[Cell], sheet: &Sheet) -> Window {
        let (atlas, mut shared) = (self.atlas, vec![0; self.homes.len()]);
        sheet.shared.iter().for_each(|&(cell, windows)| shared[cell as usize] = windows);
        let vertices = atlas.cells.vertices(cells);
        let shared =
            vertices.iter().map(|&vertex| shared[atlas.cells.of[vertex as usize] as usize]).collect();
        let window = components::window(atlas.graph(), vertices, &sheet.edges);
        Window { number: self.number, shared, ..window }
    }

    /// By vertex.
    pub fn all_homes(&self) -> Vec<u8> {
        self.atlas.cells.of.iter().map(|&cell| self.homes[cell as usize]).collect()
    }

    /// A home may lie in several parts. One that had no prices would make its listing endless.
    pub fn advise(&self, stop: &AtomicBool) -> Option<Sheet> {
        let (cells, mut all) = (&self.atlas.cells, Sheet::default());
        let mut left = cells.widened(self.cells(), TILE_ADVICE_RINGS);
        // Long links make every place near to all others.
        (left.len() <= TILE_MOST_WIDENING * self.cells().count().max(TILE_LEAST_SIZE.0)).then_some(())?;
        while let Some(&first) = left.first() {
            let part = cells.connected(&left, first);
            left.retain(|cell| part.binary_search(cell).is_err());
            let sheet = self.advise_within(&part, stop)?;
            all.edges.extend(sheet.edges);
            all.shared.extend(sheet.shared);
            all.added.extend(sheet.added);
            all.work += sheet.work;
        }
        Some(all)
    }

    /// The connected `window` is a graph of its own here, as if the map ended at its rim.
    fn advise_within(&self, window: &[Cell], stop: &AtomicBool) -> Option<Sheet> {
        let (cells, whole) = (&self.atlas.cells, self.atlas.graph());
        let vertices = cells.vertices(window);
        let is_home = |&vertex: &Vertex| self.homes[cells.of[vertex as usize] as usize] == self.number;
        let mut sheet = Sheet::default();
        let mut note = |listing: &Listing| {
            (sheet.shared, sheet.work) = (self.shared(listing, &vertices), listing.work())
        };
        let mut plain =
            self.with_room(&vertices, stop, || Listing::within(whole, &[], vertices.clone()))??;
        let stopped = || stop.load(Relaxed);
        VirtualEdges::sample(&mut plain, &stopped).then_some(())?;
        tracing::trace!(labels = ?Vec::from_iter(plain.label_counts()), "sampled");
        // Virtual edges in one home would cost the whole map its trials, so a listing that starts well gets more time.
        if plain.growth() <= TILE_MOST_UNPRICED_GROWTH && VirtualEdges::complete(&mut plain, 0.0, &stopped) {
            note(&plain);
            return Some(Sheet { edges: plain.union(&|terminals| terminals.iter().any(is_home)), ..sheet });
        }
        let settings = self.atlas.part.settings().with_assurance(Assurance::Plain);
        settings.uses(Technique::VirtualEdges).then_some(())?;
        let sample = FxHashSet::from_iter(plain.union(&|_| true));
        drop(plain);
        let (graph, origins) = self.with_room(&vertices, stop, || whole.induced(&vertices))?;
        let sample = Vec::from_iter((0..).zip(&origins).filter(|it| sample.contains(it.1)).map(|it| it.0));
        let part = Part::new(graph, Vec::new(), settings, self.atlas.part.solver);
        let (edges, added) =
            VirtualEdges::new(part.into()).advise(&sample, self.patience(), &mut note, stop)?;
        // No virtual edge joins two homes. Their prices would not agree, and an optimum would take the lower of each.
        let added = among(added, vertices.len(), |vertex| is_home(&vertices[vertex as usize]));
        let in_whole = |edge: Edge| Edge { ends: edge.ends.map(|end| vertices[end as usize]), ..edge };
        sheet.added = added.into_iter().map(in_whole).collect();
        sheet.edges = edges.into_iter().map(|edge: EdgeId| origins[edge as usize]).collect();
        Some(sheet)
    }

    fn list(&self, cells: &[Cell], added: &[Edge], stop: &AtomicBool) -> Option<Sheet> {
        let (graph, vertices, homes) =
            (self.atlas.graph(), self.atlas.cells.vertices(cells), self.all_homes());
        let mut listing =
            self.with_room(&vertices, stop, || Listing::within(graph, added, vertices.clone()))??;
        let stop = || stop.load(Relaxed);
        let is_complete = VirtualEdges::complete(&mut listing, self.patience(), &stop);
        tracing::trace!(labels = ?Vec::from_iter(listing.label_counts().take_while(|&count| count > 0)), cells = cells.len(), home = self.cells().count());
        is_complete.then_some(())?;
        let edges = listing.union(&|terminals| homes[terminals[0] as usize] == self.number);
        Some(Sheet {
            edges,
            shared: self.shared(&listing, &vertices),
            work: listing.work(),
            ..Sheet::default()
        })
    }

    pub fn check(&self, cells: &[Cell], added: &[Edge], sheet: &Sheet, stop: &AtomicBool) -> Passed {
        let (graph, window, started) =
            (self.atlas.graph(), self.witness(cells, sheet), std::time::Instant::now());
        let listing = proof::format::Listing {
            homes: self.all_homes(),
            ..components::witness(graph, added, Vec::new())
        };
        self.with_room(&window.vertices, stop, || ())?;
        let passed = check_window(graph, &listing, &window, sheet.is_guess, &|| stop.load(Relaxed));
        tracing::trace!(self.number, took = ?started.elapsed(), passed = passed.is_some(), "tile checked");
        passed
    }

    fn patience(&self) -> f64 {
        TILE_LEAST_PATIENCE
            * ladder::work_per_edge(Technique::CutLp)
            * self.atlas.graph().edges().len() as f64
    }

    /// For a step that copies the window, as every thread does when a round begins. With no room, the tile is stopped.
    fn with_room<T>(&self, window: &[Vertex], stop: &AtomicBool, step: impl FnOnce() -> T) -> Option<T> {
        let ends: usize = window.iter().map(|&vertex| self.atlas.graph().neighbours(vertex).len()).sum();
        let made = search::with_room(WINDOW_BYTES_PER_EDGE * ends / 2, step);
        stop.fetch_or(made.is_none(), Relaxed);
        made
    }

    /// The listing is of these vertices of the atlas.
    fn shared(&self, listing: &Listing, vertices: &[Vertex]) -> Vec<(Cell, u64)> {
        let cells = || vertices.iter().map(|&vertex| self.atlas.cells.of[vertex as usize]);
        let homes: Vec<_> = cells().map(|cell| 1 << self.homes[cell as usize]).collect();
        let mut shared = BTreeMap::new();
        for (cell, windows) in
            cells().zip(listing.sharers(&homes, 1 << self.number)).filter(|pair| pair.1 != 0)
        {
            *shared.entry(cell).or_default() |= windows;
        }
        shared.into_iter().collect()
    }
}
