//! Pieces that lead on into each other, whatever features they were drawn as.

use super::pieces::Piece;
use super::ways::Way;
use crate::price::role::Role;
use rayon::prelude::*;

/// What counts as one road.
#[derive(Clone, Copy, PartialEq)]
pub enum Tracing {
    ByShape,
    /// For the variants of a stored instance that was made so. They must differ from it by their change alone.
    ByFeature,
}

/// A piece, and one of its two sides.
type End = (usize, usize);

pub struct Chain {
    /// Where it enters each piece.
    pub steps: Vec<End>,
    pub ends: [usize; 2],
    /// Whether it leads on into itself, so that its ends are any node of it.
    pub is_ring: bool,
}

/// Each goes as far as a junction, or a change of price or level. Existing cable makes no junction of a road.
pub fn wholes(pieces: &[Piece], ways: &[Way], tracing: Tracing) -> Vec<Chain> {
    let is_road = |piece: &Piece| ways[piece.way].role == Role::Road;
    let leads_on = |(one, out): End, (next, into): End| {
        let [own, other] = [one, next].map(|piece| pieces[piece].way);
        match tracing {
            Tracing::ByShape => own == other || ways[own].leads_on_as(&ways[other]),
            Tracing::ByFeature => own == other && (one + 1, out, into) == (next, 1, 0),
        }
    };
    let mut all = chains(pieces, is_road, leads_on);
    if !pieces.iter().all(is_road) {
        let others = chains(pieces, |_| true, leads_on).into_iter();
        all.extend(others.filter(|chain| !is_road(&pieces[chain.steps[0].0])));
    }
    all
}

/// For each piece, the nodes where its line next meets any other, or changes.
pub fn spans(pieces: &[Piece], ways: &[Way], tracing: Tracing) -> Vec<[usize; 2]> {
    let (mut spans, way) = (vec![[0; 2]; pieces.len()], |(piece, _): End| &ways[pieces[piece].way]);
    let leads_on = |one, next| tracing == Tracing::ByShape && way(one).leads_on_as(way(next));
    for chain in chains(pieces, |_| true, leads_on) {
        chain.steps.iter().for_each(|&(piece, _)| spans[piece] = chain.ends);
    }
    spans
}

/// Of the wanted pieces, through nodes where just two of them meet.
fn chains(
    pieces: &[Piece],
    is_wanted: impl Fn(&Piece) -> bool,
    leads_on: impl Fn(End, End) -> bool,
) -> Vec<Chain> {
    let wanted = (0..pieces.len()).filter(|&piece| is_wanted(&pieces[piece]));
    let ends = Vec::from_iter(wanted.flat_map(|piece| [(piece, 0), (piece, 1)]));
    let node = |&(piece, side): &End| pieces[piece].ends[side];
    let (mut by_node, mut beyond) = (ends.clone(), vec![[None; 2]; pieces.len()]);
    by_node.par_sort_by_cached_key(node);
    for meeting in by_node.chunk_by(|one, other| node(one) == node(other)) {
        if let [one, other] = *meeting
            && leads_on(one, other)
        {
            (beyond[one.0][one.1], beyond[other.0][other.1]) = (Some(other), Some(one));
        }
    }
    let (mut all, mut is_done) = (Vec::new(), vec![false; pieces.len()]);
    // What is left after those that have an end is rings.
    for &first in ends.iter().filter(|&&(piece, side)| beyond[piece][side].is_none()).chain(&ends) {
        let steps = std::iter::successors(Some(first), |&(piece, side)| beyond[piece][1 - side]);
        let steps = Vec::from_iter(steps.take_while(|step| !std::mem::replace(&mut is_done[step.0], true)));
        if let Some(&(last, side)) = steps.last() {
            let ends = [node(&first), node(&(last, 1 - side))];
            all.push(Chain { steps, ends, is_ring: beyond[first.0][first.1].is_some() });
        }
    }
    all
}
