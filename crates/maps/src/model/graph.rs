//! Numbers the vertices and edges of streets and drops. They are priced in [batches](super::batch) on all threads, and the numbers
//! are as if one had done it all.

use super::batch::{Batch, Given, Made};
use super::draft::Draft;
use super::legend::{Entry, Stretch};
use crate::budget::Stage;
use crate::hashing::HashMap;
use crate::parallel::make_room;
use crate::price::role::Role;
use crate::price::row::LINK;
use crate::roads::access::Access;
use crate::roads::points::Point;
use crate::roads::streets::Streets;
use crate::{Budget, ImportError};
use rayon::prelude::*;

const ITEMS_PER_BATCH: usize = 16;
const SITES_PER_ROOM: usize = ITEMS_PER_BATCH << 13;
const NONE: u32 = u32::MAX;

pub struct Graph<'a> {
    given: Given<'a>,
    whole: Whole,
    vertex_of_node: Vec<u32>,
}

/// What the batches so far have made.
#[derive(Default)]
struct Whole {
    draft: Draft,
    rims: Vec<[usize; 2]>,
    tips: Vec<usize>,
    groups: Vec<usize>,
}

impl Whole {
    fn take(&mut self, Made { first, places, mut edges, mut legend, rims, tips, groups }: Made) {
        let (shift, draft) = (self.draft.positions.len().wrapping_sub(first), &mut self.draft);
        let own = |vertex: usize| if vertex >= first { vertex + shift } else { vertex };
        edges.iter_mut().for_each(|edge| edge.ends = edge.ends.map(own));
        for entry in &mut legend {
            if let Entry::Stretch(Stretch((edge, _), ..)) | Entry::Bends(edge, _) = entry {
                *edge += draft.edges.len();
            }
        }
        places.into_iter().for_each(|place| draft.positions.push(place));
        draft.edges.append(&mut edges);
        draft.legend.append(&mut legend);
        self.rims.extend(rims.into_iter().map(|ends| ends.map(own)));
        self.tips.extend(tips.into_iter().map(|tip| own(tip - 1) + 1));
        self.groups.extend(groups);
    }
}

impl<'a> Graph<'a> {
    /// With the streets and their links, and how many edges each piece became.
    pub fn of_streets(
        given: Given<'a>,
        streets: &Streets,
        budget: &Budget,
    ) -> Result<(Self, Vec<usize>), ImportError> {
        let draft = Draft { positions: given.sites.positions.clone(), ..Draft::default() };
        let (mut whole, mut vertex_of_node) =
            (Whole { draft, ..Whole::default() }, vec![NONE; streets.nodes.len()]);
        let mut vertex = |draft: &mut Draft, node: usize| {
            if vertex_of_node[node] == NONE {
                vertex_of_node[node] = draft.add_vertex(Some(streets.nodes[node])) as u32;
            }
            vertex_of_node[node] as usize
        };
        let used = Vec::from_par_iter(
            (0..streets.pieces.len()).into_par_iter().filter(|&piece| streets.pieces[piece].is_used),
        );
        let ways = Vec::from_par_iter(
            used.par_chunk_by(|&one, &other| streets.pieces[one].way == streets.pieces[other].way),
        );
        let of_ways = |ways: &&[&[usize]], budget: &Budget| {
            let (mut batch, mut counts) = (Batch::new(&given, usize::MAX, budget), Vec::new());
            for pieces in *ways {
                let (way, first) = (streets.way_of(pieces[0]), batch.made.edges.len());
                counts.extend(pieces.iter().map(|&piece| batch.add_piece(streets, piece, way.price)));
                batch.describe(first, way.role, &way.class, way.attributes.clone());
            }
            Ok((batch.made, counts))
        };
        let mut counts = Vec::with_capacity(used.len());
        make_room(&mut whole.draft.edges, used.par_iter().map(|&piece| 1 + streets.count_cuts(piece)).sum());
        make_room(&mut whole.draft.legend, ways.len());
        let batches = Vec::from_iter(ways.chunks(ITEMS_PER_BATCH));
        let mut done = 0;
        budget.pipe(&batches, of_ways, |some, (mut made, mut own)| {
            budget.tell(Stage::Streets, done, ways.len());
            done += some.len();
            made.edges
                .iter_mut()
                .for_each(|edge| edge.ends = edge.ends.map(|node| vertex(&mut whole.draft, node)));
            whole.take(made);
            counts.append(&mut own);
            Ok(())
        })?;

        let links =
            streets.links.iter().map(|link| link.map(|node| vertex(&mut whole.draft, node))).collect();
        let leg = |link: &[usize; 2]| link.map(|node| streets.nodes[node]);
        let all =
            budget.map_spending(&streets.links, |link, budget| given.straights.along(leg(link), budget));
        let mut batch = Batch::new(&given, whole.draft.positions.len(), budget);
        batch.add_straights(links, all.collect::<Result<_, _>>()?, Role::Link, LINK)?;
        whole.take(batch.made);
        Ok((Self { given, whole, vertex_of_node }, counts))
    }

    /// `served` are by their vertices, and `nodes` are those of the streets. Returns what the drops of each cross, in words.
    pub fn add_sites(
        &mut self,
        served: &[(&Point, &Access)],
        nodes: &[crate::earth::Position],
        lets_through: impl Fn(&Point, &Access) -> bool + Sync,
        budget: &Budget,
    ) -> Result<HashMap<usize, String>, ImportError> {
        let Self { given, whole, vertex_of_node } = self;
        // Hardly ever is a site tapped where no street has an edge.
        let tapped = served.par_iter().flat_map_iter(|(_, access)| access.drops.iter().chain(&access.rim));
        for &node in Vec::from_par_iter(tapped.filter(|&&node| vertex_of_node[node] == NONE)) {
            if vertex_of_node[node] == NONE {
                vertex_of_node[node] = whole.draft.add_vertex(Some(nodes[node])) as u32;
            }
        }
        let (first, given, vertex_of) =
            (whole.draft.positions.len(), &*given, |node: usize| vertex_of_node[node] as usize);
        let of_sites = |&start: &usize, budget: &Budget| {
            let (mut batch, mut crossings) = (Batch::new(given, first, budget), Vec::new());
            for (vertex, &(site, access)) in (start..).zip(served[start..].iter().take(ITEMS_PER_BATCH)) {
                let drop_to = |&node: &usize| {
                    Some(given.straights.drop(
                        site.place.as_ref()?,
                        access.door_to(node),
                        nodes[node],
                        budget,
                    ))
                };
                let drops = access.drops.iter().filter_map(drop_to).collect::<Result<_, _>>()?;
                let start = if lets_through(site, access) { batch.passage(vertex) } else { vertex };
                crossings.extend(
                    batch
                        .add_site([vertex, start], site, access, drops, vertex_of)?
                        .map(|words| (vertex, words)),
                );
            }
            Ok((batch.made, crossings))
        };
        let mut crossings = HashMap::default();
        // The streets' memory comes back meanwhile.
        for (some, first) in served.chunks(SITES_PER_ROOM).zip((0..).step_by(SITES_PER_ROOM)) {
            make_room(&mut whole.draft.edges, some.par_iter().map(|own| own.1.drops.len()).sum());
            make_room(&mut whole.draft.legend, some.par_iter().filter(|own| !own.1.drops.is_empty()).count());
            let starts = Vec::from_iter((first..first + some.len()).step_by(ITEMS_PER_BATCH));
            budget.pipe(&starts, of_sites, |&start, (made, own)| {
                budget.tell(Stage::Graph, start, served.len());
                whole.take(made);
                crossings.extend(own);
                Ok(())
            })?;
        }
        Ok(crossings)
    }

    pub fn into_draft(self) -> Draft {
        let Whole { draft: Draft { positions, edges, legend, .. }, rims, tips, groups } = self.whole;
        let mut draft = Draft { positions, edges, legend, ..self.given.sites };
        draft.groups.extend(&groups);
        draft.legend.extend((!tips.is_empty()).then_some(Entry::Tips(tips)));
        rims.into_iter().for_each(|ends| draft.add_edge(ends, 0));
        draft
    }
}
