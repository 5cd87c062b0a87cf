//! Lists the subtrees that a full component of an optimal tree may have, and sees that the kept edges suffice.
//!
//! A *subtree* joins a set of terminals, its leaves, to one more vertex, where the rest of the tree begins. It passes no
//! terminal. A *mark* is twice the least cost of one, plus 1 if each of that cost strays from the kept edges.

mod ground;
mod growth;
mod marks;
mod noise;
mod traces;
mod windows;

pub(crate) use windows::kept_graph;

use super::parallel::{Account, threads};
use crate::format::{Listing, Window, WindowReceipt};
use crate::meter::Meter;
use crate::{Checked, Graph, Stop};
use ground::{Ground, Rank};
use growth::{Grower, Pair};
use marks::Size;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use windows::View;

pub(crate) fn check(graph: &Graph, listing: &Listing, stop: Stop) -> Checked {
    windows::check_fit(graph, listing)?;
    let lacks_receipt = |window: &&Window| {
        let is_right =
            |receipt| View::new(graph, listing, window).is_ok_and(|view| view.receipt() == receipt);
        !window.receipt.is_some_and(is_right)
    };
    let open: Vec<_> = if threads() > 1 {
        listing.windows.par_iter().filter(lacks_receipt).collect()
    } else {
        listing.windows.iter().filter(lacks_receipt).collect()
    };
    for window in open {
        list(&View::new(graph, listing, window)?, Meter::new(window.work, stop))?;
    }
    Ok(())
}

/// Checks one window, for which the graph needs only the edges within it, and the listing no windows. Returns its
/// receipt, and the least `work` with which it can pass.
pub fn check_window(
    graph: &Graph,
    listing: &Listing,
    window: &Window,
    stop: Stop,
) -> Checked<(WindowReceipt, u64)> {
    let view = &View::new(graph, listing, window)?;
    Ok((view.receipt(), list(view, Meter::new(u64::MAX, stop))?))
}

/// Returns its work.
fn list(view: &View, meter: Meter) -> Checked<u64> {
    let (account, vertices) = (Account::new(meter), view.window.vertices.len());
    let ground = &Ground::new(view, &mut account.tally())?;
    let mut grower = Grower::new(ground, account.tally());
    // By size, from 1. `None` for a size that has no sets.
    let mut sizes: Vec<Option<Size>> = Vec::new();
    let mut largest = 1;
    while sizes.len() < 2 * largest {
        let plans = if sizes.is_empty() {
            (0..ground.ranked.len() as Rank).map(|rank| (vec![rank], Vec::new())).collect()
        } else {
            plan(&sizes, &mut grower)?
        };
        let paths = sizes.first().and_then(Option::as_ref);
        let sets = plans.into_iter().map(|(ranks, pairs)| grower.grow(ranks, &pairs, paths));
        let size = Size::new(sets.collect::<Checked<_>>()?, ground);
        if let Some(size) = &size {
            size.confirm(ground)?;
            largest = sizes.len() + 1;
        }
        sizes.push(size);
        grower.tally.hold(4 * vertices);
        grower.tally.spend(vertices)?;
    }
    grower.tally.settle()?;
    Ok(account.meter().spent())
}

/// The sets of the next size, each with its pairs.
fn plan<'s>(sizes: &'s [Option<Size>], grower: &mut Grower) -> Checked<Vec<(Vec<Rank>, Vec<Pair<'s>>)>> {
    let mut pairs = Vec::new();
    for sides in sizes.iter().rev().zip(sizes).take(sizes.len().div_ceil(2)) {
        let (Some(large), Some(small)) = sides else { continue };
        for (number, set) in (0..).zip(&large.sets) {
            grower.pair(
                set,
                small,
                if std::ptr::eq(large, small) { number } else { u32::MAX },
                &mut pairs,
            )?;
        }
    }
    let (mut plans, mut numbers) = (Vec::<(Vec<Rank>, Vec<Pair>)>::new(), FxHashMap::default());
    for pair in pairs {
        let mut ranks = pair.sets.map(|set| &set.ranks[..]).concat();
        ranks.sort_unstable();
        let number = *numbers.entry(ranks).or_insert_with_key(|ranks| {
            plans.push((ranks.clone(), Vec::new()));
            plans.len() - 1
        });
        plans[number].1.push(pair);
    }
    Ok(plans)
}
