//! How the rows are dealt out to the shards.

use super::chains::Chains;
use super::digraph::Digraph;
use super::focus::Focus;
use super::places::{PLACES, Places};
use super::row::Row;
use crate::effort::Effort;
use crate::tuning::{SHARD_SIZES, SHARDS_PER_THREAD};
use std::ops::Range;
use std::sync::OnceLock;

/// The rows of one shard, by their places in the LP.
#[derive(Clone, Default)]
pub(super) struct Lot {
    pub rows: Vec<u32>,
    pub size: usize,
    /// If rows are shared, the places whose arcs it moves.
    pub places: Option<Range<usize>>,
}

/// The rows that are awake, by region and in about equal shares, and their nonzeros. A quarter of the threads is
/// left for what runs beside the LP.
pub(super) fn lots(
    places: &OnceLock<Places>,
    (digraph, chains): (&Digraph, Option<&Chains>),
    rows: &[Row],
    focus: Option<&Focus>,
    effort: &mut Effort,
) -> (Vec<Lot>, usize) {
    let awake = focus.map_or_else(|| (0..rows.len() as u32).collect(), |focus| focus.awake.clone());
    let threads = effort.threads();
    let mut for_all = |read: &(dyn Fn(&Row) -> usize + Sync)| {
        let stretches = awake.chunks(effort.stretch(awake.len()).max(SHARD_SIZES[0]));
        effort
            .share(stretches, |some, _| {
                Vec::from_iter(some.iter().map(|&row| read(&rows[row as usize]) as u32))
            })
            .concat()
    };
    let lengths = for_all(&|row| row.arcs().len());
    let (total, nonzeros): (usize, _) =
        (lengths.iter().map(size).sum(), lengths.iter().map(|&it| it as usize).sum());

    let for_balance = if threads > 1 { SHARDS_PER_THREAD * threads } else { 1 };
    let wanted = [threads - threads / 4, for_balance, usize::MAX];
    let count =
        wanted.into_iter().zip(SHARD_SIZES).map(|(count, size)| count.min(total / size)).fold(0, usize::max);
    if count <= 1 {
        return (vec![Lot { rows: awake, size: total, places: None }], nonzeros);
    }
    let chains = chains.filter(|chains| chains.are_long());
    let places = places.get_or_init(|| Places::new(digraph).with_whole_streets(chains));
    if chains.is_some() {
        return (lots_by_arcs(places, rows, &awake, count), nonzeros);
    }
    let places = for_all(&|row| places.of(row));
    let (mut sizes, mut before) = ([0; PLACES], 0);
    places.iter().zip(&lengths).for_each(|(&place, length)| sizes[place as usize] += size(length));
    let mut lots = vec![Lot::default(); count];
    let lot_of = sizes.map(|size| {
        before += size;
        let lot: usize = (before - size / 2) * count / (total + 1);
        lots[lot].size += size;
        lot
    });
    awake.iter().zip(places).for_each(|(&row, place)| lots[lot_of[place as usize]].rows.push(row));
    (lots, nonzeros)
}

/// So many, each with about as many entries, and with every row that has one of its arcs.
fn lots_by_arcs(places: &Places, rows: &[Row], awake: &[u32], count: usize) -> Vec<Lot> {
    // An empty cut shows by its dual that there is no tree.
    let places_of = |row: u32| {
        let arcs = rows[row as usize].arcs();
        arcs.iter().map(|&arc| places.of_arc(arc)).chain(arcs.is_empty().then_some(0))
    };
    let (mut sizes, mut before, mut lots) = ([0; PLACES], 0, vec![Lot::default(); count]);
    awake.iter().flat_map(|&row| places_of(row)).for_each(|place| sizes[place] += 1);
    let total: usize = sizes.iter().sum();
    let lot_of: [usize; PLACES] = std::array::from_fn(|place| {
        let lot = (before + sizes[place] / 2) * count / (total + 1);
        before += sizes[place];
        lots[lot].places.get_or_insert(place..place).end = place + 1;
        lot
    });
    for &row in awake {
        places_of(row).for_each(|place| {
            let lot = &mut lots[lot_of[place]];
            if lot.rows.last() != Some(&row) {
                lot.rows.push(row);
                lot.size += size(&(rows[row as usize].arcs().len() as u32));
            }
        });
    }
    lots.retain(|lot| !lot.rows.is_empty());
    lots
}

/// Of a row of this length, in a shard. Most of a long cut is in the one before.
fn size(&length: &u32) -> usize {
    4 + length.min(10 + length / 8) as usize
}
