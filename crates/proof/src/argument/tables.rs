//! Puts regions and single edges together, vertex by vertex, into a bound on the whole graph.
//!
//! A table speaks for some edges. Its *scope* is the vertices that they share with other tables. An entry says which of
//! those the tree has and which its edges here join, and bounds the cost of those edges. Each table's least cost is
//! taken out into a running total, which is the bound. Equal tables then recur, and equal joins are worked out once.

use super::crossing::{Crossing, Entry, MOST_PLACES, Places};
use super::region::Region;
use super::representatives::thin;
use crate::graph::Graph;
use crate::meter::Meter;
use crate::rejection::{ensure, rejection};
use crate::{Checked, Cost, MAX_COST, Vertex};
use rustc_hash::{FxHashMap, FxHashSet};
use std::rc::Rc;

/// Joins are forgotten once they take this much.
const REMEMBERED_BYTES: usize = 256 << 20;

/// Equal entries are shared, so they can be told by their address.
type Entries = Rc<[Entry]>;

struct Table {
    entries: Entries,
    /// Vertices are named by their turn, and sorted.
    scope: Vec<u32>,
    /// The terminals that have left it.
    finished: usize,
}

/// Where the places of two tables lie in the union of their scopes, and where those go that stay.
#[derive(PartialEq, Eq, Hash)]
struct Layout {
    inputs: [Vec<Option<u8>>; 2],
    output: Vec<Option<u8>>,
    /// Whether the whole tree can lie within the two.
    may_end: bool,
}

struct Joiner<'a, 's> {
    meter: &'a mut Meter<'s>,
    total: Cost,
    known: FxHashSet<Entries>,
    /// By the addresses of their inputs, which `known` keeps alive. Each has the cost that was taken out.
    joins: FxHashMap<([*const Entry; 2], Layout), (Entries, Cost)>,
    bytes: usize,
    bytes_in_use: usize,
}

pub(super) fn bound(graph: &Graph, regions: &[Region], order: &[Vertex], meter: &mut Meter) -> Checked<Cost> {
    let turns: FxHashMap<Vertex, u32> = order.iter().copied().zip(0..).collect();
    let mut joiner = Joiner {
        meter,
        total: 0,
        known: FxHashSet::default(),
        joins: FxHashMap::default(),
        bytes: 0,
        bytes_in_use: 0,
    };
    // For each vertex, the tables that wait for it, and the number that have it in their scope.
    let mut waiting: Vec<Vec<Table>> = order.iter().map(|_| Vec::new()).collect();
    let mut sharers = vec![0; order.len()];
    let mut start = |joiner: &mut Joiner, vertices: &[Vertex], entries: Vec<Entry>, finished: usize| {
        let turn =
            |vertex| turns.get(vertex).copied().ok_or_else(|| rejection!("vertex {vertex} has no turn"));
        let own = vertices.iter().map(turn).collect::<Checked<Vec<u32>>>()?;
        let mut scope = own.clone();
        scope.sort_unstable();
        scope.iter().for_each(|&turn| sharers[turn as usize] += 1);
        let places = places_in(&scope, &own);
        let (entries, least) =
            joiner.keep(entries.into_iter().map(|(own, cost)| (own.moved(&places), cost)).collect())?;
        joiner.total = joiner.total.saturating_add(least);
        scope.first().copied().into_iter().for_each(|first| {
            waiting[first as usize].push(Table { entries: entries.clone(), scope: scope.clone(), finished })
        });
        Ok(())
    };
    let mut is_taken = FxHashSet::default();
    for region in regions {
        joiner.meter.hold(joiner.bytes + 4 * size_of::<Entry>() * region.crossing_count())?;
        joiner.meter.spend(region.crossing_count() * (400 + 100 * region.case_count()))?;
        let entries =
            region.crossings().into_iter().map(|crossing| (crossing, region.least(crossing))).collect();
        start(&mut joiner, &region.vertices[..region.width], entries, region.inner_terminals().count())?;
        is_taken.extend(
            region
                .edges
                .iter()
                .map(|(ends, _)| ends.map(|end| region.vertices[end as usize]))
                .map(|[a, b]| [a.min(b), a.max(b)]),
        );
    }
    for (ends, cost) in graph.edges().filter(|(ends, _)| !is_taken.contains(ends)) {
        let terminals =
            Places::from(graph.is_terminal(ends[0])) + 2 * Places::from(graph.is_terminal(ends[1]));
        let apart = |used: Places| (Crossing::default().with(used & 1).with(used & 2), 0);
        let entries = (0..4).filter(|used| used & terminals == terminals).map(apart);
        start(&mut joiner, &ends, entries.chain([(Crossing::default().with(3), cost)]).collect(), 0)?;
    }
    for turn in 0..order.len() {
        let mut tables = std::mem::take(&mut waiting[turn]);
        if tables.len() == 1 {
            tables.push(Table {
                entries: joiner.keep(vec![Entry::default()])?.0,
                scope: Vec::new(),
                finished: 0,
            });
        }
        tables.sort_by_cached_key(|table| (table.entries.len(), table.scope.clone()));
        let Some(mut table) = tables.pop() else { continue };
        for other in tables.into_iter().rev() {
            let mut bag = [&table.scope[..], &other.scope].concat();
            bag.sort_unstable();
            bag.windows(2).filter(|pair| pair[0] == pair[1]).for_each(|pair| sharers[pair[0] as usize] -= 1);
            bag.dedup();
            ensure!(bag.len() <= MOST_PLACES, "a join is too wide");
            let (scope, gone): (Vec<u32>, Vec<u32>) =
                bag.iter().partition(|&&turn| sharers[turn as usize] > 1);
            let terminals = gone.iter().filter(|&&turn| graph.is_terminal(order[turn as usize])).count();
            let finished = table.finished + other.finished + terminals;
            let layout = Layout {
                inputs: [&table, &other].map(|input| places_in(&bag, &input.scope)),
                output: places_in(&scope, &bag),
                may_end: finished == graph.terminal_count(),
            };
            table = Table { entries: joiner.join([table.entries, other.entries], layout)?, scope, finished };
        }
        if let Some(&next) = table.scope.first() {
            waiting[next as usize].push(table);
        }
    }
    Ok(joiner.total)
}

fn places_in(scope: &[u32], vertices: &[u32]) -> Vec<Option<u8>> {
    vertices.iter().map(|vertex| scope.binary_search(vertex).ok().map(|place| place as u8)).collect()
}

impl Joiner<'_, '_> {
    fn join(&mut self, inputs: [Entries; 2], layout: Layout) -> Checked<Entries> {
        self.meter.spend(2000)?;
        if self.bytes > self.bytes_in_use + REMEMBERED_BYTES {
            self.joins.clear();
            self.known.retain(|entries| Rc::strong_count(entries) > 1);
            self.bytes = self.known.iter().map(|entries| size_of_val(&entries[..])).sum();
            self.bytes_in_use = self.bytes;
        }
        let key = (inputs.each_ref().map(|input| input.as_ptr()), layout);
        let (entries, least) = match self.joins.get(&key) {
            Some(known) => known.clone(),
            None => {
                let pairs = self.pairs(&inputs, &key.1)?;
                let kept = self.keep(pairs)?;
                self.bytes += 256;
                self.joins.entry(key).or_insert(kept).clone()
            }
        };
        self.total = self.total.saturating_add(least);
        Ok(entries)
    }

    /// Two entries fit if they agree on which shared vertices the tree has, close no cycle, and strand no block.
    fn pairs(&mut self, [first, second]: &[Entries; 2], layout: &Layout) -> Checked<Vec<Entry>> {
        let all = |places: &[Option<u8>]| places.iter().flatten().map(|place| 1 << place).sum::<Places>();
        let shared = all(&layout.inputs[0]) & all(&layout.inputs[1]);
        let staying: Places =
            (0..).zip(&layout.output).filter(|(_, to)| to.is_some()).map(|(from, _)| 1 << from).sum();
        self.meter.spend(200 * (first.len() + second.len()))?;
        let mut partners = FxHashMap::<Places, Vec<(Vec<Places>, Cost)>>::default();
        for &(crossing, cost) in second.iter() {
            let crossing = crossing.moved(&layout.inputs[1]);
            let news = crossing.blocks().filter(|&block| block & !shared != 0 || block.count_ones() > 1);
            partners.entry(crossing.used() & shared).or_default().push((news.collect(), cost));
        }
        let mut cheapest = FxHashMap::<Crossing, Cost>::default();
        for &(crossing, cost) in first.iter() {
            let crossing = crossing.moved(&layout.inputs[0]);
            let partners = partners.get(&(crossing.used() & shared)).map_or(&[][..], Vec::as_slice);
            self.meter.spend(50 * partners.len())?;
            self.meter.hold(self.bytes + 3 * size_of::<Entry>() * cheapest.len())?;
            for (blocks, other) in partners {
                let Some(united) =
                    blocks.iter().try_fold(crossing, |united, &block| united.without_cycle(block))
                else {
                    continue;
                };
                if let Some(left) = united
                    .within(staying)
                    .or((layout.may_end && united.is_one_block()).then(Crossing::default))
                {
                    let known = cheapest.entry(left).or_insert(Cost::MAX);
                    *known = (cost + other).min(*known);
                }
            }
        }
        self.meter.spend(200 * cheapest.len())?;
        Ok(cheapest.into_iter().map(|(crossing, cost)| (crossing.moved(&layout.output), cost)).collect())
    }

    /// Thins the entries out, and takes their least cost off them.
    fn keep(&mut self, mut entries: Vec<Entry>) -> Checked<(Entries, Cost)> {
        entries.retain(|entry| entry.1 < MAX_COST);
        let least = entries.iter().map(|entry| entry.1).fold(MAX_COST, Cost::min);
        let thinned = thin(entries, self.meter)?.into_iter().map(|(crossing, cost)| (crossing, cost - least));
        let entries: Entries = thinned.collect();
        if let Some(known) = self.known.get(&entries) {
            return Ok((known.clone(), least));
        }
        self.bytes += size_of_val(&entries[..]);
        self.meter.hold(self.bytes)?;
        self.known.insert(entries.clone());
        Ok((entries, least))
    }
}
