//! A [district](super::division) as a small instance of its own, which is drawn as any other is.
//!
//! Its vertices and edges are numbered afresh and in the same order, so ties fall as they would in the whole.

use super::atlas::{Atlas, Laid};
use super::division::{Division, NOWHERE};
use super::draw::status;
use super::rows::Rows;
use crate::ImportError;
use crate::hashing::HashSet;
use crate::model::legend::{Entry, Stretch};
use pieces::{Edge, Facts, File, Graph};
use std::sync::Arc;
use steiner::Instance;
use steiner::format::Amount;

/// In the file's own numbers, and in any order.
#[derive(Default)]
pub struct District {
    graph: Graph,
    entries: Vec<(u32, Entry)>,
}

pub struct Drawn {
    /// Its cables' first edges are in the file's own numbers.
    pub rows: Rows,
    /// The sites' places in the legend.
    pub entries: Vec<u32>,
    /// Of its edges, and of the prizes that they forgo.
    pub cost: Amount,
}

pub fn damaged() -> ImportError {
    ImportError(pieces::Error::Damaged.to_string())
}

/// What a piece has for each of its readers. Every stretch that touches a district goes to it whole, since a plan asks which
/// roads pass its vertices, and how each was priced.
pub fn shares(file: &File, piece: usize, division: &Division) -> Result<Vec<District>, ImportError> {
    let (readers, fault) = (&division.readers[piece], |error: pieces::Error| ImportError(error.to_string()));
    let (Graph { edges, sites }, legend) =
        (file.graph(piece).map_err(fault)?, file.legend(piece).map_err(fault)?);
    let mut shares = Vec::from_iter(readers.iter().map(|_| District::default()));
    let reader = |vertex: u32| {
        let district = division.districts.get(vertex as usize).filter(|&&own| own != NOWHERE)?;
        readers.binary_search(district).ok()
    };
    let home = readers.binary_search(&(piece as u16)).map_err(|_| damaged())?;
    sites.into_iter().for_each(|site| shares[reader(site.vertex).unwrap_or(home)].graph.sites.push(site));

    let entries = legend.lines().map(|(number, line)| Some((number, Entry::of_line(line)?)));
    let entries = entries.collect::<Option<Vec<_>>>().ok_or_else(damaged)?;
    // Entries mostly come in the order of their edges.
    let (numbers, last) = (Vec::from_iter(edges.iter().map(|edge| edge.number + 1)), std::cell::Cell::new(0));
    let place = |edge: usize| {
        let edge = u32::try_from(edge).map_err(|_| damaged())?;
        let from = if numbers.get(last.get()).is_some_and(|&own| own <= edge) { last.get() } else { 0 };
        last.set(from + gallop(&numbers[from..], edge));
        (numbers.get(last.get()) == Some(&edge)).then(|| last.get()).ok_or_else(damaged)
    };
    // For each edge, the places of all that go with it.
    let mut spans = Vec::from_iter((0..edges.len()).map(|own| own..own + 1));
    for (_, entry) in &entries {
        if let &Entry::Stretch(Stretch((first, count @ 1..), ..)) = entry {
            let span = place(first)?..place(first.saturating_add(count - 1))? + 1;
            (span.len() == count).then(|| spans[span.clone()].fill(span.clone())).ok_or_else(damaged)?;
        }
    }
    // Nearly every span has one reader, so each has a range of this list.
    let (mut all, mut of_edges) = (Vec::new(), Vec::with_capacity(edges.len()));
    for span in spans.chunk_by(|one, next| one == next) {
        let (own, first) = (&edges[of_edges.len()..][..span.len()], all.len());
        for reader in own.iter().flat_map(|edge| edge.ends).filter_map(reader) {
            if !all[first..].contains(&reader) {
                all.push(reader);
                shares[reader].graph.edges.extend(own);
            }
        }
        of_edges.extend(own.iter().map(|_| first..all.len()));
    }
    for (number, entry) in entries {
        let of_vertex =
            |vertex: Option<u32>| [vertex.and_then(|own| reader(own.wrapping_sub(1))).unwrap_or(home)];
        let readers = match &entry {
            &Entry::Stretch(Stretch((edge, _), ..)) | &Entry::Bends(edge, _) => {
                &all[of_edges[place(edge)?].clone()]
            }
            Entry::Site(site) => &of_vertex(site.vertex),
            &Entry::TooFar(vertex, _) => &of_vertex(Some(vertex)),
            _ => return Err(damaged()),
        };
        let Some((&last, others)) = readers.split_last() else { continue };
        others.iter().for_each(|&reader| shares[reader].entries.push((number, entry.clone())));
        shares[last].entries.push((number, entry));
    }
    Ok(shares)
}

impl District {
    pub fn add(&mut self, mut other: Self) {
        self.graph.edges.append(&mut other.graph.edges);
        self.graph.sites.append(&mut other.graph.sites);
        self.entries.append(&mut other.entries);
    }

    /// It has this `number`. `frame` has what the legend says of the whole, and `tips` rise.
    pub fn draw(
        mut self,
        number: u16,
        facts: &Facts,
        division: &Division,
        (frame, tips): (&Atlas, &[usize]),
    ) -> Result<Drawn, ImportError> {
        self.graph.edges.sort_by_key(|edge| edge.number);
        self.graph.sites.sort_by_key(|site| site.vertex);
        self.entries.sort_by_key(|entry| entry.0);
        let edges = Vec::from_iter(self.graph.edges.iter().map(|edge| edge.number));
        let mut next = 0;
        let is_laid = |&(edge, _): &(&Edge, usize)| {
            next += gallop(&division.laid[next..], edge.number);
            division.laid.get(next) == Some(&edge.number)
                && division.districts[edge.ends[0] as usize] == number
        };
        let laid = Vec::from_iter(self.graph.edges.iter().zip(1..).filter(is_laid).map(|own| own.1));
        let entries =
            self.entries.iter().filter(|entry| entry.1.site().is_some()).map(|entry| entry.0).collect();
        let atlas = self.into_atlas(&edges, facts, division, (frame, tips))?;

        let instance = &atlas.instance;
        let ends = Vec::from_iter(laid.iter().map(|&edge| atlas.vertices(edge)));
        let is_rootless = instance.sites().roots.is_empty();
        if instance.check_shape(&ends).is_err()
            || is_rootless && laid.len() + instance.graph().terminals().len() > 0
        {
            return Err(ImportError("its edges are no plan that serves every site from an exchange".into()));
        }
        let mut is_served = vec![false; instance.graph().vertex_count()];
        ends.into_iter().flatten().for_each(|end| is_served[end as usize] = true);
        let unserved = || instance.sites().prizes.iter().filter(|prize| !is_served[prize.site as usize]);
        let mut forgone = HashSet::from_iter(unserved().map(|prize| instance.number_of(prize.site)));
        let found = |edge: usize| {
            let cost = instance.stated_cost(edge as u32 - 1);
            Some(Laid { edge, ends: atlas.ends(edge)?, cost, closes_a_ring: false, is_idle: false })
        };
        let found = Vec::from_iter(laid.into_iter().filter_map(found));
        let cost = found.iter().map(|own| &own.cost).chain(unserved().map(|prize| &prize.stated)).sum();
        let mut laid = atlas.as_built(found);
        forgone.extend(atlas.take_gates(&mut laid));

        let status = |vertex| status(vertex, Some(&forgone));
        let mut rows = match atlas.is_of_roads() {
            true => {
                atlas.check(&atlas.detail)?;
                atlas.rows(atlas.rerouted(laid, &atlas.stops(&status), &forgone), &status)
            }
            // It has no site at all.
            false => Rows::default(),
        };
        rows.firsts.iter_mut().for_each(|first| *first = edges[*first as usize - 1]);
        Ok(Drawn { rows, entries, cost })
    }

    /// `edges` are the numbers of its own.
    fn into_atlas(
        self,
        edges: &[u32],
        facts: &Facts,
        division: &Division,
        (frame, tips): (&Atlas, &[usize]),
    ) -> Result<Atlas, ImportError> {
        let Self { mut graph, mut entries } = self;
        let named = entries.iter().filter_map(|(_, entry)| match entry {
            &Entry::TooFar(vertex, _) => Some(vertex),
            _ => entry.site()?.vertex,
        });
        let named = named.chain(entries.iter().filter_map(|(_, entry)| entry.site()?.gate));
        let ends =
            graph.edges.iter().flat_map(|edge| edge.ends).chain(graph.sites.iter().map(|site| site.vertex));
        let mut own =
            crate::hashing::HashMap::with_capacity_and_hasher(graph.edges.len(), Default::default());
        ends.chain(named.map(|vertex| vertex.wrapping_sub(1))).for_each(|vertex| _ = own.insert(vertex, 0));
        let mut numbers = Vec::from_iter(own.keys().copied());
        numbers.sort_unstable();
        (numbers.last() < Some(&facts.vertices)).then_some(()).ok_or_else(damaged)?;
        numbers.iter().zip(0u32..).for_each(|(&vertex, number)| _ = own.insert(vertex, number));
        graph.edges.iter_mut().for_each(|edge| edge.ends = edge.ends.map(|end| own[&end]));
        graph.sites.iter_mut().for_each(|site| site.vertex = own[&site.vertex]);
        for (_, entry) in &mut entries {
            match entry {
                Entry::Stretch(Stretch((edge, _), ..)) | Entry::Bends(edge, _) => {
                    *edge = edges.partition_point(|&other| (other as usize) < *edge)
                }
                Entry::Site(site) => {
                    [site.vertex, site.gate] =
                        [site.vertex, site.gate].map(|vertex| Some(own[&(vertex? - 1)] + 1))
                }
                Entry::TooFar(vertex, _) => *vertex = own[&(*vertex - 1)] + 1,
                _ => {}
            }
        }
        let is_tip = |&(_, &number): &(usize, &u32)| tips.binary_search(&(number as usize + 1)).is_ok();
        let tips = Entry::Tips((1..).zip(&numbers).filter(is_tip).map(|own| own.0).collect());
        let places =
            (0..).zip(&numbers).filter_map(|(own, &number)| Some((own, division.places.at(number)?)));
        // Routes are measured from an exchange.
        let limit =
            facts.limit.filter(|_| graph.sites.iter().any(|site| site.demand == Some(pieces::Demand::Root)));
        let facts = Facts { vertices: numbers.len() as u32, limit, ..facts.clone() };
        let instance = Instance::excerpt(&facts, graph, places.collect())
            .map_err(|fault| ImportError(fault.to_string()))?;
        let shared = frame.price.clone().map(Entry::Priced).into_iter().chain([tips]);
        let entries = shared.chain(entries.into_iter().map(|entry| entry.1)).map(Some);
        Ok(Atlas {
            numbers: Some(numbers.into()),
            zeros: frame.zeros,
            recipe: frame.recipe.clone(),
            detail: frame.detail.clone(),
            is_geographic: frame.is_geographic,
            ..Atlas::of(Arc::new(instance), frame.lineage.clone(), entries, || false)
        })
    }
}

/// How many of the rising numbers are below this one. Mostly few are.
fn gallop(numbers: &[u32], number: u32) -> usize {
    let mut reach = 2;
    while numbers.get(reach).is_some_and(|&own| own < number) {
        reach *= 4;
    }
    numbers[..reach.min(numbers.len())].partition_point(|&own| own < number)
}
