//! The rows of one region and the arcs that they hold: one thread's part of the gradient steps.
//!
//! An arc that several shards hold is moved by each of them. They need only tell each other what their own rows add
//! to its slope, so the threads meet once in an iteration, and little passes between their caches.

use super::differences::Differences;
use super::digraph::Arc;
use super::falling::{Falling, Member};
use super::matrix::{LANES, Matrix, SignedVector, by_length};
use super::region::{Numbers, Region};
use super::side::Side;
use super::variables::Variables;
use crate::bound::lanes::once;
use crate::effort::Effort;
use crate::tuning::LP_SUPPLENESS;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

const NOWHERE: u32 = u32::MAX;

#[repr(align(128))] // Threads that write to one cache line would slow each other.
pub(super) struct Shard {
    /// What each line stands for, if anything. The arcs of `primal` come before those of `falling`.
    arcs: Vec<Arc>,
    pub rows: Vec<u32>,
    primal: Side,
    pub dual: Side,
    falling: Falling,
    by_arc: Matrix,
    by_row: Matrix,
    /// A row, and the row whose product is added to its own.
    links: Vec<(u32, u32)>,
    arc_moves: SignedVector,
    row_moves: SignedVector,
    /// The lines with entries that others hold too, and where on the [`Board`] the first is posted.
    posted: Vec<u32>,
    first_post: usize,
    /// A line, and another's post about it.
    read: Vec<(u32, u32)>,
}

/// A run's iterations. The first are stiff, and move both sides. The supple rest takes the noise out of the
/// duals, and its values are thrown away (journal/supple-steps.md).
#[derive(Clone, Copy)]
pub(super) struct Phases {
    pub stiff: usize,
    pub all: usize,
}

/// The bits of the shared arcs' products. One half is written while the other is read.
pub(super) struct Board([Vec<AtomicU32>; 2]);

impl Shard {
    /// Takes the region's rows, their arcs that `play`, and some `further` arcs that are in no row. It holds all the
    /// variables of a chain, or none. `plays` goes by the region's `numbers`, and the shard's rows by their places there.
    pub fn new(
        region: &Region,
        numbers: &mut Numbers,
        plays: &[bool],
        variables: &Variables,
        further: &[Arc],
    ) -> Self {
        let differences = Differences::new(region, plays);
        let (mut lengths, mut chains) = (vec![0u32; plays.len()], vec![]);
        let mut arcs = Vec::from_iter(further.iter().map(|&arc| numbers.of(arc)));
        for &(arc, _) in differences.entries() {
            if lengths[arc as usize] == 0 {
                lengths[arc as usize] = 1;
                let chain = variables.beside(numbers.arcs[arc as usize]);
                if chain.is_empty() {
                    arcs.push(arc)
                } else {
                    chains.push(chain)
                }
                for &arc in chain {
                    lengths.get_mut(numbers.of(arc) as usize).into_iter().for_each(|length| *length = 1);
                }
            }
            lengths[arc as usize] += 1;
        }
        let length = |arc: u32| lengths.get(arc as usize).map_or(0, |length| length.saturating_sub(1));
        let mut arcs = by_length(&arcs, length).1;
        let primal = Side::new(arcs.len(), true);
        arcs.resize(primal.len(), NOWHERE);
        // Most cuts cross a chain at its last arc, so that has the longest line.
        chains.sort_by_cached_key(|chain| (chain.len(), length(numbers.of(chain[chain.len() - 1]))));
        let falling =
            Falling::new(chains.chunks(LANES).map(|chains| bundle(chains, numbers, &mut arcs)).collect());
        let arc_lengths = Vec::from_iter(arcs.iter().map(|&arc| length(arc)));
        let (row_lengths, rows) = by_length(&Vec::from_iter(0..region.rows.len() as u32), |row| {
            differences.of(row as usize).len() as u32
        });
        let (mut by_arc, mut by_row) =
            (Matrix::new(&arc_lengths, rows.len()), Matrix::new(&row_lengths, arcs.len()));
        let (mut arc_lines, mut row_lines) = (vec![0; numbers.arcs.len()], vec![0; rows.len()]);
        lines(&arcs).for_each(|(line, arc)| arc_lines[arc] = line as u32);
        (0..).zip(&rows).for_each(|(line, &row)| row_lines[row as usize] = line);
        for (row, &line) in row_lines.iter().enumerate() {
            for &(arc, negative) in differences.of(row) {
                by_row.push(line, arc_lines[arc as usize], negative);
                by_arc.push(arc_lines[arc as usize], line, !negative);
            }
        }
        by_arc.pack();
        by_row.pack();
        let mut depths = vec![0; rows.len()];
        differences.links.iter().for_each(|&(row, base)| depths[row as usize] = depths[base as usize] + 1u32);
        // Neighbours in this order seldom wait for each other.
        let links = &differences.links;
        let order =
            by_length(&Vec::from_iter(0..links.len() as u32), |link| depths[links[link as usize].0 as usize])
                .1;
        let link = |&link: &u32| links[link as usize];
        arcs.iter_mut().for_each(|arc| *arc = *numbers.arcs.get(*arc as usize).unwrap_or(&NOWHERE));
        Self {
            falling,
            links: order
                .iter()
                .map(link)
                .map(|(row, base)| (row_lines[row as usize], row_lines[base as usize]))
                .collect(),
            primal,
            dual: Side::new(rows.len(), false),
            arcs,
            rows,
            arc_moves: by_row.operand(),
            row_moves: by_arc.operand(),
            by_arc,
            by_row,
            posted: (0..).zip(&arc_lengths).filter(|it| *it.1 > 0).map(|it| it.0).collect(),
            first_post: 0,
            read: vec![],
        }
    }

    /// Each arc, after its line.
    pub fn arcs(&self) -> impl Iterator<Item = (usize, usize)> {
        lines(&self.arcs)
    }

    /// Tells each arc's line what it is at the anchor. Values below `thin` get the discount.
    pub fn set_arcs(&mut self, thin: f64, highest: f64, member: impl Fn(usize) -> Member) {
        for (line, arc) in lines(&self.arcs) {
            let member = member(arc);
            if let Some(line) = line.checked_sub(self.primal.len()) {
                self.falling.set(line, member, thin);
            } else {
                self.primal.set(line, member.slope, 1.0 / member.weight, member.anchor);
                self.primal.set_arc(line, member.anchor, member.discount / member.weight, thin, highest);
            }
        }
    }

    /// As [`Side::change`], for an arc's line.
    pub fn change(&self, line: usize) -> (f64, f64) {
        match line.checked_sub(self.primal.len()) {
            Some(line) => self.falling.change(line),
            None => self.primal.change(line),
        }
    }

    /// Of one iteration.
    pub fn work(&self) -> u64 {
        let entries = self.by_arc.size() + self.by_row.size();
        ((entries + 3 * (self.arcs.len() + self.rows.len())) / 2
            + 2 * self.links.len()
            + self.falling.len() / 2) as u64
    }

    pub fn iterate(&mut self, iteration: usize, Phases { stiff, all }: Phases, board: &Board) {
        if iteration == stiff {
            self.primal.restart(LP_SUPPLENESS);
            self.dual.restart(1.0 / LP_SUPPLENESS);
            self.falling.restart(LP_SUPPLENESS);
        }
        let since = iteration.checked_sub(stiff).unwrap_or(iteration);
        let keep = (since + 1) as f32 / (since + 2) as f32;
        let [has_values, has_duals] = [stiff, all].map(|count| iteration + 1 == count);
        let (old, new) = (&board.0[iteration % 2], &board.0[1 - iteration % 2]);
        let products = self.arc_moves.values();
        for &(line, post) in &self.read {
            products[line as usize] += f32::from_bits(old[post as usize].load(Relaxed));
        }
        pulp::Arch::new().dispatch(once(
            #[inline(always)]
            || {
                let (free, along_chains) = self.arc_moves.values().split_at_mut(self.primal.len());
                self.primal.advance::<true>(free, keep, has_values);
                self.falling.advance(along_chains, keep, has_values);
                self.arc_moves.negate();
                let rows = self.row_moves.values();
                self.by_row.multiply(&self.arc_moves, rows);
                self.links.iter().for_each(|&(line, base)| rows[line as usize] += rows[base as usize]);
                self.dual.advance::<false>(rows, keep, has_duals);
                self.links.iter().rev().for_each(|&(line, base)| rows[base as usize] += rows[line as usize]);
                self.row_moves.negate();
            },
        ));
        let products = self.arc_moves.values();
        self.by_arc.multiply(&self.row_moves, products);
        for (post, &line) in new[self.first_post..].iter().zip(&self.posted) {
            post.store(products[line as usize].to_bits(), Relaxed);
        }
    }
}

impl Board {
    /// Introduces the shards that hold the same arc to each other, if there is room for every such pair.
    pub fn new(shards: &mut [Shard], arc_count: usize, effort: &mut Effort) -> Option<Self> {
        if shards.len() < 2 {
            shards.iter_mut().for_each(|shard| shard.posted.clear());
            return Some(Self(Default::default()));
        }
        let (mut holders, mut pairs) = (vec![0u16; arc_count], 0);
        for (_, arc) in shards.iter().flat_map(Shard::arcs) {
            pairs += 2 * usize::from(holders[arc]);
            holders[arc] += 1;
        }
        search::with_room(pairs * size_of::<(u32, u32)>(), || Self::between(shards, &holders, effort))
    }

    fn between(shards: &mut [Shard], holders: &[u16], effort: &mut Effort) -> Self {
        effort.share(&mut *shards, |shard, _| {
            shard.posted.retain(|&line| holders[shard.arcs[line as usize] as usize] > 1);
        });
        // For each post, the last before it about the same arc.
        let (mut posts, mut latest) = (Vec::new(), vec![NOWHERE; holders.len()]);
        for shard in &mut *shards {
            shard.first_post = posts.len();
            for arc in shard.posted.iter().map(|&line| shard.arcs[line as usize]) {
                posts.push(std::mem::replace(&mut latest[arc as usize], posts.len() as u32));
            }
        }
        effort.share(shards, |shard, _| {
            let own = shard.first_post..shard.first_post + shard.posted.len();
            for (line, arc) in lines(&shard.arcs) {
                let mut post = latest[arc];
                while let Some(&before) = posts.get(post as usize) {
                    shard.read.extend((!own.contains(&(post as usize))).then_some((line as u32, post)));
                    post = before;
                }
            }
            // Each comes from another core's cache, and only those in a row are fetched ahead.
            shard.read.sort_unstable_by_key(|read| read.1);
        });
        Self([(); 2].map(|_| posts.iter().map(|_| AtomicU32::new(0)).collect()))
    }
}

fn lines(arcs: &[Arc]) -> impl Iterator<Item = (usize, usize)> {
    arcs.iter().enumerate().filter(|&(_, &arc)| arc != NOWHERE).map(|(line, &arc)| (line, arc as usize))
}

/// Adds the lines of these chains, side by side, and returns how many blocks that took.
fn bundle(chains: &[&[Arc]], numbers: &mut Numbers, arcs: &mut Vec<u32>) -> u32 {
    let length = chains.iter().map(|chain| chain.len()).max().unwrap_or(0);
    for place in 0..length {
        let arc = |lane| chains.get(lane).and_then(|chain: &&[Arc]| chain.get(place)).copied();
        arcs.extend((0..LANES).map(|lane| arc(lane).map_or(NOWHERE, |arc| numbers.of(arc))));
    }
    length as u32
}
