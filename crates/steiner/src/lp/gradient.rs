//! The primal-dual hybrid gradient method (Chambolle and Pock 2011), with reflection, Halpern's anchor and
//! restarts (Lu and Yang 2024), and a primal weight as in Applegate and others 2021.
//!
//! Three things are ours. The diagonal steps favour the arcs and rows that are in use, so a long cut of idle
//! arcs does not slow its neighbours. A run computes only the *change* from its anchor, so single
//! precision loses nothing however large the costs are. And an arc is a little cheaper while its value is tiny,
//! so the duals leave some reduced cost on the idle arcs. That rules more of them out, and keeps noise in the
//! duals from making them negative, which would come off the bound.

use super::chains::Chains;
use super::digraph::{Arc, Digraph};
use super::falling::Member;
use super::focus::Focus;
use super::matrix::by_length;
use super::places::{PLACES, Places};
use super::region::{Column, Lender, Region};
use super::row::{Row, reduced_costs};
use super::shard::{Board, Phases, Shard};
use super::variables::Variables;
use super::working_set::WorkingSet;
use crate::effort::Effort;
use crate::effort::lockstep;
use crate::tuning::{
    ARC_DISCOUNT, DUAL_SHARE_BIAS, FIRST_DUAL_SHARE, FOCUS_FEWEST_ITERATIONS, HEAVIEST_ROW_WEIGHT,
    HOPELESS_ARC_FACTOR, IDLE_ARC_WEIGHTS, LEAST_DUAL_SHARE, LEAST_TYPICAL_DUAL, LOOSE_DUAL_SHARE,
    LP_FEWEST_ITERATIONS, LP_ITERATION_BALANCE, LP_MOST_ITERATIONS, LP_NOISE_SLACK, LP_SUPPLE_SHARE,
    LP_SUPPLENESS, MOST_DUAL_SHARE, PLACE_DUAL_SHARE, PLACE_LEAST_DUAL_SHARE, SHARD_BYTES_PER_SIZE,
    SHARD_SIZES, SHARDS_PER_THREAD, SITES_MOST_SHARD_SIZE, STREETS_RESTING_ROUNDS, STREETS_WORKING_SET_CREEP,
    STREETS_WORKING_SET_MARGIN, WORKING_SET_CREEP, WORKING_SET_MARGINS,
};
use std::sync::OnceLock;

/// How the steps are shared between the primal and the dual side, and among threads.
#[derive(Clone)]
pub struct Steps {
    pub typical_dual: f64,
    pub dual_share: f64,
    places: std::sync::Arc<OnceLock<Places>>,
    /// In a place, what the rows outside add up to on each arc.
    frozen: std::sync::Arc<[Column]>,
}

/// The iterations from one anchor. They hold only for the rows and values that they began with.
pub(super) struct Run {
    shards: Vec<Shard>,
    board: Board,
    owners: Vec<u16>,
    costs: Vec<f64>,
    done: usize,
    phases: Phases,
    threads: usize,
}

struct Built {
    shards: Vec<Shard>,
    /// For each arc, the shard whose copy of it counts, and the cost of its variable.
    owners: Vec<u16>,
    costs: Vec<f64>,
    /// The nonzeros of the rows that do not move.
    asleep_size: usize,
}

/// The rows of one shard, by their places in the LP.
#[derive(Clone, Default)]
struct Lot {
    rows: Vec<u32>,
    size: usize,
}

impl Run {
    /// In iterations, all stiff, before it has begun.
    pub fn set_length(&mut self, length: usize) {
        self.phases = Phases { stiff: length, all: length };
    }

    /// To at least so many iterations, before it has begun.
    #[must_use]
    pub fn lengthened(mut self, fewest: usize) -> Self {
        let Phases { stiff, all } = self.phases;
        self.phases = Phases { stiff: stiff * all.max(fewest) / all, all: all.max(fewest) };
        self
    }

    /// Goes on for about `quota`, and says whether it is over. An interruption ends it.
    pub fn go_on(&mut self, quota: u64, effort: &mut Effort) -> bool {
        let Self { shards, board, done, phases, .. } = self;
        let work: u64 = shards.iter().map(Shard::work).sum();
        let count = ((phases.all - *done) as u64).min((quota / work.max(1)).max(1));
        lockstep(shards, count as usize, effort, |shard, since| shard.iterate(*done + since, *phases, board));
        effort.spend(count * work);
        *done += count as usize;
        *done == phases.all || effort.interrupted()
    }
}

impl Steps {
    pub fn new(rows: &[Row]) -> Self {
        let mut duals: Vec<f64> = rows.iter().map(|row| row.dual).collect();
        let middle = duals.len() / 2;
        let typical_dual =
            if duals.is_empty() { 1.0 } else { *duals.select_nth_unstable_by(middle, f64::total_cmp).1 };
        Self { typical_dual, dual_share: FIRST_DUAL_SHARE, places: Default::default(), frozen: [].into() }
    }

    /// For an LP from whose arcs so much is `paid` to rows that do not move.
    pub(super) fn beside(&self, paid: Vec<f64>, chains: Option<&Chains>) -> Self {
        // Along a chain, only an arc with some load has a variable of its own.
        let is_along = |arc| chains.is_some_and(|chains| !matches!(chains.around(arc), ([] | [_], [])));
        let column = |(arc, paid): (Arc, f64)| Column {
            paid,
            load: if paid.abs() > 1e-6 && is_along(arc) { f64::MIN_POSITIVE } else { 0.0 },
        };
        let frozen = (0..).zip(paid).map(column).collect();
        Self { places: self.places.clone(), frozen, dual_share: PLACE_DUAL_SHARE, ..*self }
    }

    #[must_use]
    pub(super) fn for_another_graph(self) -> Self {
        Self { places: Default::default(), ..self }
    }

    fn frozen_columns(&self, digraph: &Digraph, set: Option<&WorkingSet>) -> Vec<Column> {
        let mut columns: Vec<Column> = bytemuck::zeroed_vec(digraph.alive.len());
        for (arc, &frozen) in (0..).zip(&*self.frozen) {
            let proxy = set.filter(|_| frozen.load > 0.0).map_or(Some(arc), |set| set.proxy(arc));
            proxy.into_iter().for_each(|proxy| columns[proxy as usize] += frozen);
        }
        columns
    }

    /// `None` while the duals still move far in one run.
    fn working_set(
        &self,
        graph @ (digraph, chains): (&Digraph, &Chains),
        rows: &[Row],
        values: &[f64],
        thin: f64,
    ) -> Option<WorkingSet> {
        ((chains.are_long() || chains.has_taps()) && thin < WORKING_SET_CREEP).then(|| {
            let mut reduced = reduced_costs(&digraph.costs, rows);
            reduced.iter_mut().zip(self.frozen_duals()).for_each(|(reduced, paid)| *reduced -= paid);
            let margin = match chains.has_taps() {
                true => {
                    STREETS_WORKING_SET_MARGIN
                        * self.dual_share.sqrt()
                        * (1.0 + thin / STREETS_WORKING_SET_CREEP)
                }
                false => WORKING_SET_MARGINS[usize::from(!self.frozen.is_empty())],
            };
            WorkingSet::new(graph, rows, (values, &reduced), [margin * self.typical_dual, thin])
        })
    }

    pub(super) fn frozen_duals(&self) -> impl Iterator<Item = f64> {
        self.frozen.iter().map(|column| column.paid)
    }

    /// Where costs come in two very different sizes, the duals may have to move on the scale of the larger.
    pub fn expect_gap(&mut self, gap_per_sink: f64) {
        self.typical_dual = self.typical_dual.max(LEAST_TYPICAL_DUAL * gap_per_sink);
    }

    /// Prepares for a change to the LP, after which the primal side has far to go again.
    pub fn loosen(&mut self) {
        self.dual_share = self.dual_share.max(LOOSE_DUAL_SHARE);
    }

    /// Values below `thin` get the discount. `None` if it is interrupted, or there is no room.
    pub(super) fn begin(
        &self,
        graph: (&Digraph, Option<&Chains>),
        (rows, focus): (&[Row], Option<&Focus>),
        values: &[f64],
        thin: f64,
        other_work: u64,
        effort: &mut Effort,
    ) -> Option<Run> {
        let (regions, awake_size) = self.regions(graph, rows, focus, effort);
        let asleep = focus.map_or(&[][..], |focus| &focus.asleep);
        let Built { mut shards, owners, costs, asleep_size } =
            self.shards(graph, rows, (&regions, asleep), values, thin, effort)?;
        let board = Board::new(&mut shards, values.len(), effort)?;
        let work: u64 = shards.iter().map(Shard::work).sum();
        let first_work = 30 * work + 8 * (awake_size + asleep_size) as u64;
        let fewest = if focus.is_some() { FOCUS_FEWEST_ITERATIONS } else { LP_FEWEST_ITERATIONS };
        let count = ((other_work + first_work) as f64 * LP_ITERATION_BALANCE / work.max(1) as f64)
            .clamp(fewest, LP_MOST_ITERATIONS) as usize;
        let supple = if graph.1.is_some() { (LP_SUPPLE_SHARE * count as f64) as usize } else { 0 };
        let phases = Phases { stiff: count - supple, all: count };
        effort.spend(first_work);

        Some(Run { shards, board, owners, costs, done: 0, phases, threads: effort.threads() })
    }

    /// Moves `values` and the rows' duals to where the run has come.
    pub(super) fn end(
        &mut self,
        Run { shards, owners, costs, threads, phases, .. }: Run,
        (digraph, chains): (&Digraph, Option<&Chains>),
        rows: &mut [Row],
        values: &mut [f64],
    ) {
        let effort = &mut Effort::new(u64::MAX, &|| false).on_threads(threads);
        // Distances count in the norm of the stiff steps.
        let factor = if phases.all > phases.stiff { LP_SUPPLENESS.into() } else { 1.0 };
        let read = |(index, shard): (u16, Shard), _: &mut Effort| {
            let (mut primal_squares, mut dual_squares, mut is_off) = (0.0, 0.0, false);
            let arcs = shard.arcs().filter(|&(_, arc)| owners[arc] == index).filter_map(|(line, arc)| {
                let (change, square) = shard.change(line);
                primal_squares += square * factor;
                let value = (values[arc] + change).clamp(0.0, digraph.highest_value());
                (value != values[arc]).then_some((arc, value))
            });
            let duals = shard.rows.iter().enumerate().filter_map(|(line, &row)| {
                let (change, square) = shard.dual.change(line);
                let square = square / factor;
                dual_squares += square;
                // A change, over its step, is the sum of the row's slacks.
                is_off |= square > LP_NOISE_SLACK * phases.stiff as f64 * change.abs();
                (change != 0.0).then(|| (row as usize, (rows[row as usize].dual + change).max(0.0)))
            });
            (Vec::from_iter(arcs), Vec::from_iter(duals), primal_squares, dual_squares, is_off)
        };
        let (mut primal_squares, mut dual_squares) = (0.0, 0.0f64);
        // Once all rows hold, the duals move only by noise. That grows with their share, until it upsets the values.
        let mut most = self.dual_share.max(LOOSE_DUAL_SHARE);
        for (arcs, duals, primal, dual, is_off) in effort.share((0..).zip(shards), read) {
            most = if is_off { MOST_DUAL_SHARE } else { most };
            arcs.into_iter().for_each(|(arc, value)| values[arc] = value);
            duals.into_iter().for_each(|(row, dual)| rows[row].dual = dual);
            (primal_squares, dual_squares) = (primal_squares + primal, dual_squares + dual);
        }
        chains.into_iter().for_each(|chains| Variables::spread(chains, &costs, values));
        if primal_squares > 0.0 && dual_squares > 0.0 {
            let correction =
                (DUAL_SHARE_BIAS * (dual_squares / primal_squares).sqrt()).clamp(0.1, 10.0).sqrt();
            let least = if self.frozen.is_empty() { LEAST_DUAL_SHARE } else { PLACE_LEAST_DUAL_SHARE };
            self.dual_share = (self.dual_share * correction).clamp(least, most);
        }
    }

    /// The row that pays the root's toll must make up for whatever the many other cuts at the root do.
    fn row_weight(&self, digraph: &Digraph, dual: f64) -> f64 {
        let pays_toll = digraph.root_toll > 0 && 2.0 * dual > digraph.root_toll as f64;
        let most =
            HEAVIEST_ROW_WEIGHT * if pays_toll { 2.0 * (digraph.sinks.len() as f64).sqrt() } else { 1.0 };
        (dual.min(most * self.typical_dual) + self.typical_dual) / 2.0
    }

    /// The rows that are awake, by region and in about equal shares, and their nonzeros. A quarter of the threads is
    /// left for what runs beside the LP.
    fn regions(
        &self,
        (digraph, chains): (&Digraph, Option<&Chains>),
        rows: &[Row],
        focus: Option<&Focus>,
        effort: &mut Effort,
    ) -> (Vec<Lot>, usize) {
        let most_idle =
            if chains.is_some_and(Chains::has_taps) { STREETS_RESTING_ROUNDS[0] } else { u8::MAX };
        let is_awake = |&row: &u32| rows[row as usize].idle < most_idle;
        let all = || (0..rows.len() as u32).filter(is_awake).collect();
        let awake = focus.map_or_else(all, |focus| focus.awake.clone());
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
        let count = wanted
            .into_iter()
            .zip([
                SHARD_SIZES[0],
                SHARD_SIZES[1],
                if chains.is_some() { SITES_MOST_SHARD_SIZE } else { SHARD_SIZES[2] },
            ])
            .map(|(count, size)| count.min(total / size))
            .fold(0, usize::max);
        if count <= 1 {
            return (vec![Lot { rows: awake, size: total }], nonzeros);
        }
        let places = self.places.get_or_init(|| Places::new(digraph));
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
        // Neighbouring lines then read neighbouring values.
        let (places, order) = by_length(&Vec::from_iter(0..awake.len() as u32), |at| places[at as usize]);
        order
            .into_iter()
            .zip(places)
            .for_each(|(at, place)| lots[lot_of[place as usize]].rows.push(awake[at as usize]));
        (lots, nonzeros)
    }

    fn columns(&self, digraph: &Digraph, region: &Region, arcs: &[Arc]) -> Vec<Column> {
        region.columns(arcs.len(), |dual| self.row_weight(digraph, dual))
    }

    /// The steps satisfy the condition of Pock and Chambolle 2011 for any positive weights.
    fn shards(
        &self,
        (digraph, chains): (&Digraph, Option<&Chains>),
        rows: &[Row],
        (lots, asleep): (&[Lot], &[u32]),
        values: &[f64],
        thin: f64,
        effort: &mut Effort,
    ) -> Option<Built> {
        let (Digraph { costs, sizes, alive, .. }, lender) = (digraph, Lender::new(values.len()));
        let set = chains.and_then(|chains| self.working_set((digraph, chains), rows, values, thin));
        let sum_up = |some: &[u32]| {
            let rows = some.iter().map(|&row| &rows[row as usize]);
            let (region, arcs) = lender.lend(|numbers| match &set {
                Some(set) => Region::within(set, rows, numbers),
                None => Region::new(rows, numbers),
            });
            (self.columns(digraph, &region, &arcs), region, arcs)
        };
        let (mut columns, mut owners) = (self.frozen_columns(digraph, set.as_ref()), vec![0; values.len()]);
        let mut regions = Vec::new();
        for (index, (own, region, arcs)) in
            (0..).zip(for_each(lots, lots, effort, |_, lot| sum_up(&lot.rows))?)
        {
            add_up(&mut columns, &arcs, &own);
            regions.push((index, region, arcs));
        }
        let sums = effort.share(asleep.chunks(SHARD_SIZES[0]), |some, _| {
            let (own, region, arcs) = sum_up(some);
            (own, arcs, region.size())
        });
        let asleep_size = sums.iter().map(|sum| sum.2).sum();
        sums.into_iter().for_each(|(own, arcs, _)| add_up(&mut columns, &arcs, &own));
        let mut costs: Vec<f64> = costs.iter().flat_map(|&cost| [cost as f64; 2]).collect();
        let variables =
            chains.map(|chains| Variables::new(chains, |arc| columns[arc].load > 0.0, &mut costs));
        let (variables, cost) = (variables.unwrap_or_default(), |arc: usize| costs[arc]);
        let size = |arc: usize| cost(arc) - (digraph.costs[arc / 2] - sizes[arc / 2]) as f64;
        // The dual that pays a toll is so large that its least change is many times the arc's size.
        let hopeless = |arc: usize| {
            values[arc] < 1e-6
                && sizes[arc / 2] == digraph.costs[arc / 2]
                && cost(arc) - columns[arc].paid > HOPELESS_ARC_FACTOR * size(arc)
                && variables.beside(arc as Arc).is_empty()
        };
        // An arc that costs nothing stays at 1.
        let plays = |arc: usize| alive[arc] && cost(arc) > 0.0 && !hopeless(arc);
        let idle = IDLE_ARC_WEIGHTS[usize::from(chains.is_some())];
        let arc_weight = |arc: usize| (values[arc] + idle) / (1.0 + idle);
        let build = |lot: &Lot, (index, region, arcs): (u16, Region, Vec<Arc>)| {
            let is_stray = |&arc: &usize| columns[arc].load == 0.0 && values[arc] > 0.0 && plays(arc);
            let strays = (0..if index == 0 && asleep.is_empty() { values.len() } else { 0 }).filter(is_stray);
            let strays = Vec::from_iter(strays.map(|arc| arc as Arc));
            let plays = Vec::from_iter(arcs.iter().map(|&arc| plays(arc as usize)));
            let (mut shard, _) = lender.lend(|numbers| {
                arcs.iter().for_each(|&arc| _ = numbers.of(arc));
                Shard::new(&region, numbers, &plays, &variables, &strays)
            });
            shard.set_arcs(thin, digraph.highest_value(), |arc| Member {
                anchor: values[arc],
                weight: self.dual_share * (columns[arc].load + 1e-3 * self.typical_dual) / arc_weight(arc),
                slope: cost(arc) - columns[arc].paid,
                discount: ARC_DISCOUNT * size(arc),
            });
            let term = |(&arc, plays): (&Arc, bool)| {
                (values[arc as usize], f64::from(u8::from(plays)) * (values[arc as usize] + idle))
            };
            let terms = Vec::from_iter(arcs.iter().zip(plays).map(term));
            let add = |(sum, load): (f64, f64), &arc: &u32| {
                (sum + terms[arc as usize].0, load + terms[arc as usize].1)
            };
            for (line, place) in shard.rows.iter_mut().enumerate() {
                let row = &region.rows[*place as usize];
                let (plus, minus) = region.sides(row);
                let (plus, minus) = (plus.iter().fold((0.0, 0.0), add), minus.iter().fold((0.0, 0.0), add));
                let load = (plus.1 + minus.1) / (1.0 + idle);
                let step = self.dual_share * self.row_weight(digraph, row.dual) / load.max(idle);
                shard.dual.set(line, plus.0 - minus.0 - f64::from(row.least), step, row.dual);
                *place = lot.rows[*place as usize];
            }
            shard
        };
        let shards = for_each(lots, regions, effort, build)?;
        // A shard also holds those variables of its chains that are in none of its rows.
        for (index, shard) in (0..).zip(&shards) {
            shard.arcs().for_each(|(_, arc)| owners[arc] = index);
        }
        Some(Built { shards, owners, costs, asleep_size })
    }
}

/// Of a row of this length, in a shard. Most of a long cut is in the one before.
fn size(&length: &u32) -> usize {
    4 + length.min(10 + length / 8) as usize
}

/// What is made for all lots takes several times as much as the graph, so each looks for a stop and asks for room.
fn for_each<Input: Send, T: Send>(
    lots: &[Lot],
    inputs: impl IntoIterator<Item = Input>,
    effort: &mut Effort,
    make: impl Fn(&Lot, Input) -> T + Sync,
) -> Option<Vec<T>> {
    let made = effort.share(lots.iter().zip(inputs), |(lot, input), effort| {
        if effort.interrupted() {
            None
        } else {
            search::with_room(SHARD_BYTES_PER_SIZE * lot.size, || make(lot, input))
        }
    });
    made.into_iter().collect()
}

fn add_up(columns: &mut [Column], arcs: &[Arc], parts: &[Column]) {
    arcs.iter().zip(parts).for_each(|(&arc, &part)| columns[arc as usize] += part);
}
