//! Other prices, put straight into the pieces of a file (journal/repricing.md).
//!
//! Which drops a site has rests on the tariffs: on what is forbidden or free, and on which lines cost the same. Where none of that
//! changes, an import would find the same graph. So all here gives `None` unless it can tell that, and what that import's costs are.

use super::buildings::Buildings;
use super::draft::Draft;
use super::legend::{Entry, Stretch};
use super::recipe::Recipe;
use crate::earth::{self, Position};
use crate::hashing::{HashMap, HashSet};
use crate::price::role::Role;
use crate::price::tariffs::Price;
use crate::read::report::{Kind, Report};
use crate::roads::pieces::Piece;
use pieces::{Contents, Demand, Edge, Facts, File, Legend, MOST_COST};
use rayon::prelude::*;
use std::sync::{Mutex, PoisonError};
use steiner::graph::TOO_DEAR;

/// Two lines between the same nodes whose lengths differ by less may lie on one another.
const TWIN_METRES: f64 = 1.0;

/// A file's legend but for its sites, its drops and its lines that are like an earlier one.
pub struct Outline {
    /// It has no graph.
    pub draft: Draft,
    /// The entries before the first that is no note, which are those that a variant changes.
    pub front: Vec<Entry>,
}

/// Before and after, of a metre.
type Prices = [f64; 2];

/// A piece of a line: its ends, its length and its prices.
type Span = ([u32; 2], f64, Prices);

pub struct Repricing<'a> {
    file: &'a File<'a>,
    recipes: [&'a Recipe; 2],
    lines: HashMap<String, Prices>,
    drops: Prices,
    /// The first edge of each piece of the streets, and then the one after the last.
    starts: Vec<usize>,
    places: Vec<Position>,
    units_each: f64,
}

fn is_line(Stretch(_, role, ..): &Stretch) -> bool {
    !matches!(role, Role::Drop | Role::Link)
}

/// All that prices a line.
fn key(Stretch(_, role, class, attributes): &Stretch) -> String {
    format!("{} {class:?} {}", *role as u8, attributes.json())
}

fn entries(legend: &Legend) -> Option<Vec<Entry>> {
    legend.lines().map(|(_, line)| Entry::of_line(line)).collect()
}

impl Outline {
    /// `None` unless it has an exchange, and neither its graph nor its other entries can rest on what things cost.
    pub fn of(file: &File) -> Option<Self> {
        let (head, rest) = (file.head().ok()?, file.legend(file.pieces()).ok()?);
        let mut front = entries(&head)?;
        front.truncate(head.numbers.iter().zip(0..).take_while(|(own, place)| *own == place).count());
        let mut legend = entries(&rest)?;
        let is_plain = |entry: &Entry| match entry {
            Entry::Finding(found) => !Report::is(found, Kind::HiddenTariff),
            Entry::Recipe(own) => {
                own.is_current() && own.has_todays_rules() && own.rules.reach.is_none() && !own.has_fees()
            }
            _ => matches!(entry, Entry::MaxRoute(_) | Entry::Site(_) | Entry::Tips(_)),
        };
        (legend.iter().all(is_plain) && !front.iter().any(|own| matches!(own, Entry::Priced(_))))
            .then_some(())?;
        let of_piece = |piece| {
            let sites = file.sites(piece).ok().filter(|all| all.iter().all(|own| !own.is_protected))?;
            let (legend, mut lines) = (file.legend(piece).ok()?, HashMap::default());
            for (_, line) in legend.lines().filter(|(_, line)| line.starts_with(b"#map {\"stretch\"")) {
                let Entry::Stretch(own) = Entry::of_line(line)? else { return None };
                lines.extend(is_line(&own).then(|| (key(&own), own)));
            }
            Some((sites.iter().any(|own| own.demand == Some(Demand::Root)), lines))
        };
        let all =
            (0..file.pieces()).into_par_iter().with_max_len(1).map(of_piece).collect::<Option<Vec<_>>>()?;
        all.iter().find(|own| own.0)?;
        let mut lines =
            Vec::from_iter(HashMap::from_iter(all.into_iter().flat_map(|own| own.1)).into_values());
        lines.par_sort_unstable_by_key(|own| own.0);
        legend.extend(lines.into_iter().map(Entry::Stretch));
        Some(Self { draft: Draft { legend, ..Draft::default() }, front })
    }
}

/// Whether the same things are forbidden, have no tariff, and are free.
fn is_alike([old, new]: [Price; 2]) -> bool {
    std::mem::discriminant(&old) == std::mem::discriminant(&new)
        && (old.amount() == Some(0.0)) == (new.amount() == Some(0.0))
}

impl<'a> Repricing<'a> {
    /// From one recipe to the other. `draft` is the [`Outline`]'s.
    pub fn new(file: &'a File<'a>, draft: &Draft, recipes: [&'a Recipe; 2]) -> Option<Self> {
        let tariffs = recipes.map(|own| own.tariffs.clone());
        let places = file.manifest.facts.decimals;
        tariffs.iter().all(|own| own.places() == places && own.fees.are_none()).then_some(())?;
        let prices =
            |all: [Price; 2]| is_alike(all).then(|| all.map(|own| own.amount().unwrap_or(f64::INFINITY)));
        let of_line = |role, class: &str, fields| {
            prices(tariffs.each_ref().map(|own| own.of_line(role, class, &fields)))
        };
        let used = draft
            .legend
            .par_iter()
            .filter_map(|entry| if let Entry::Stretch(own) = entry { Some(own) } else { None });
        let lines = used.map(|own| Some((key(own), of_line(own.1, &own.2, own.3.fields())?)));
        let lines = lines.collect::<Option<HashMap<_, _>>>()?;
        let spare = recipes[0].spare.iter().flat_map(|own| &own.roads);
        let spare = spare
            .map(|own| of_line(own.role, &own.class, own.attributes.fields()))
            .collect::<Option<Vec<_>>>()?;
        let pairs = HashSet::from_iter(lines.values().chain(&spare).map(|own| own.map(f64::to_bits)));
        let is_one_to_one = [0, 1]
            .iter()
            .all(|&side| HashSet::from_iter(pairs.iter().map(|own| own[side])).len() == pairs.len());

        let drops = prices(tariffs.each_ref().map(|own| own.of_drops(None)))?;
        let kinds = HashSet::from_iter(recipes[0].barriers.iter().map(|own| &*own.0));
        let is_as_before = |kind: &&str| {
            let [old, new] = tariffs
                .each_ref()
                .map(|own| (own.of_drops(Some(kind)).amount(), own.word_for_crossing(kind)));
            old == new
        };
        // A drop across a path costs what any does, and one to existing cable is weighed against those that cross.
        let has_cable =
            draft.legend.iter().any(|own| matches!(own, Entry::Stretch(Stretch(_, Role::Existing, ..))));
        let may_change = recipes[0].forbidden == 0 && (kinds.is_empty() || !has_cable);
        let is_sound =
            is_one_to_one && kinds.iter().all(is_as_before) && (may_change || drops[0] == drops[1]);
        (is_sound && tariffs[1].hidden().is_empty()).then_some(())?;

        let mut starts = vec![0];
        recipes[0]
            .pieces
            .iter()
            .for_each(|&count| starts.push(count.saturating_add(starts[starts.len() - 1])));
        let mut all = vec![[0.0; 2]; file.manifest.facts.vertices as usize];
        pieces::gather(&mut all, file.pieces(), |piece| file.places(piece)).ok()?;
        Some(Self { file, recipes, lines, drops, starts, places: all, units_each: 10f64.powi(places as i32) })
    }

    /// The variant, whose legend begins with `front` in place of so many entries.
    pub fn write(&self, name: &str, front: &[Entry], replaced: usize) -> Option<Vec<u8>> {
        let file = self.file;
        let moved = |number: u32| number - replaced as u32 + front.len() as u32;
        let (mut head, mut rest) =
            (Legend { numbers: (0..front.len() as u32).collect(), text: Vec::new() }, Legend::default());
        front.iter().for_each(|entry| entry.write_line(&mut head.text));
        for (number, line) in file.head().ok()?.lines().skip(replaced) {
            head.numbers.push(moved(number));
            head.text.extend(line);
        }
        for (number, line) in file.legend(file.pieces()).ok()?.lines() {
            rest.numbers.push(moved(number));
            match line.starts_with(b"#map {\"recipe\"") {
                true => Entry::Recipe(self.recipes[1].clone().into()).write_line(&mut rest.text),
                false => rest.text.extend(line),
            }
        }
        // What all pieces cost, and the pieces of their lines. `None` once one has failed.
        let found = Mutex::new(Some((0u128, Vec::new())));
        let contents = |piece| {
            let made = self.of_piece(piece);
            let found = &mut *found.lock().unwrap_or_else(PoisonError::into_inner);
            let (Some((mut contents, mut spans)), Some((total, all))) = (made, &mut *found) else {
                *found = None;
                return Contents::default();
            };
            *total += contents.graph.edges.iter().map(|edge| u128::from(edge.cost)).sum::<u128>();
            all.append(&mut spans);
            contents.legend.numbers.iter_mut().for_each(|own| *own = moved(*own));
            contents
        };
        let (facts, mut bytes) = (Facts { name: name.into(), ..file.manifest.facts.clone() }, Vec::new());
        pieces::write(facts, [&head, &rest], file.pieces(), contents, &mut bytes).ok()?;
        let (total, spans) = found.into_inner().ok()??;
        (total < TOO_DEAR.into() && twins_keep_their_order(spans)).then_some(bytes)
    }

    fn of_piece(&self, piece: usize) -> Option<(Contents, Vec<Span>)> {
        let file = self.file;
        let (mut graph, legend) = (file.graph(piece).ok()?, file.legend(piece).ok()?);
        let (entries, mut spans) = (entries(&legend)?, Vec::new());
        let (mut bends, mut buildings) = (HashMap::default(), Buildings::default());
        for entry in &entries {
            match entry {
                Entry::Bends(edge, passed) => _ = bends.insert(*edge, &passed[..]),
                Entry::Site(site) => buildings.add(site),
                _ => {}
            }
        }
        let bends = |edge: &Edge| bends.get(&(edge.number as usize + 1)).copied().unwrap_or_default();
        for entry in &entries {
            let Entry::Stretch(stretch @ Stretch((first, count), .., attributes)) = entry else { continue };
            let place = graph.edges.binary_search_by_key(first, |edge| edge.number as usize + 1).ok()?;
            let mut edges = graph.edges.get_mut(place..)?.get_mut(..*count)?;
            if is_line(stretch) {
                let prices = *self.lines.get(&key(stretch))?;
                while let Some(first) = edges.first() {
                    let start = self.starts.binary_search(&(first.number as usize)).ok()?;
                    let own = edges.split_off_mut(..self.starts.get(start + 1)? - self.starts[start])?;
                    spans.push(self.reprice_line(own, bends, prices)?);
                }
            } else if attributes.is_empty() && self.drops[0] != self.drops[1] {
                edges.iter_mut().try_for_each(|edge| self.reprice_drop(edge, bends(edge), &buildings))?;
            }
        }
        Some((Contents { graph, places: file.places(piece).ok()?, legend }, spans))
    }

    /// As a [batch](super::batch) rounds it.
    fn units(&self, price: f64, metres: f64) -> u64 {
        (price * metres * self.units_each).round() as u64
    }

    /// A piece is cut at whole centimetres, and each of those costs something. So its old costs tell where.
    fn reprice_line<'b>(
        &self,
        edges: &mut [Edge],
        bends: impl Fn(&Edge) -> &'b [Position],
        [old, new]: Prices,
    ) -> Option<Span> {
        let ends = [edges.first()?.ends[0], edges.last()?.ends[1]];
        let nodes = ends.map(|end| self.places[end as usize]);
        let metres = Piece::new(0, [0, 1], edges.iter().flat_map(bends).copied(), &nodes).metres();
        let (last, mut paid, mut due) = (edges.len() - 1, 0, 0);
        for (place, edge) in edges.iter_mut().enumerate().filter(|_| old != new) {
            paid = edge.cost.checked_add(paid)?;
            let along = if place == last {
                metres
            } else {
                (100.0 * paid as f64 / (old * self.units_each)).round() / 100.0
            };
            (self.units(old, along) == paid && old * self.units_each >= 100.0).then_some(())?;
            let before = std::mem::replace(&mut due, self.units(new, along));
            edge.cost = due.checked_sub(before).filter(|&own| own <= MOST_COST)?;
        }
        Some(([ends[0].min(ends[1]), ends[0].max(ends[1])], metres, [old, new]))
    }

    fn reprice_drop(&self, edge: &mut Edge, door: &[Position], buildings: &Buildings) -> Option<()> {
        let ends = edge.ends.map(|end| self.places[end as usize]);
        let from = door.first().copied().unwrap_or_else(|| buildings.start(edge.ends[0] + 1, ends, &[]));
        let [old, new] = self.drops.map(|price| self.units(price, earth::metres(from, ends[1])));
        (std::mem::replace(&mut edge.cost, new) == old && new <= MOST_COST).then_some(())
    }
}

/// Of lines that lie on one another, the cheaper gets a site's drop first.
fn twins_keep_their_order(mut spans: Vec<Span>) -> bool {
    spans.par_sort_unstable_by(|one, other| one.0.cmp(&other.0).then(one.1.total_cmp(&other.1)));
    spans.par_chunk_by(|one, next| one.0 == next.0 && next.1 - one.1 < TWIN_METRES).all(|twins| {
        let mut prices = Vec::from_iter(twins.iter().map(|own| own.2));
        prices.sort_unstable_by(|one, other| one[0].total_cmp(&other[0]));
        prices.is_sorted_by_key(|own| own[1])
    })
}
