//! Roads and existing cables, priced and ready to be joined.

use super::junctions::{Ends, Mark, Marked, Marks};
use super::lines::{Road, Sorted, Sorter, unnamed};
use crate::earth::{self, Position};
use crate::error::{first_few, quote};
use crate::hashing::{HashMap, HashSet, Hasher};
use crate::join::Line;
use crate::parallel::{drop_aside, in_order};
use crate::price::avoid::Areas;
use crate::price::barriers::Barrier;
use crate::price::role::Role;
use crate::price::row::{DROP, EXISTING};
use crate::price::tariffs::Tariffs;
use crate::read::gis::{
    Attributes, Dataset, Feature, Format, Geometry, Purpose, Reader, Shape, is_of_plan, is_same_word,
    strip_plan,
};
use crate::read::kinds::{Setting, Sieve, Status, with_folders};
use crate::read::report::{Kind, Report};
use crate::read::sheet::renames::STATUS;
use crate::read::table::Hints;
use crate::read::tags::level::Level;
use crate::read::tags::{self, CLASS};
use crate::{Budget, ImportError};
use indexmap::IndexMap;
use smallvec::SmallVec;
use std::collections::hash_map::Entry;

/// For a line that an area has cut off.
const BYTES_PER_RUN: usize = 1400;

/// One feature of a file.
pub struct Way {
    pub name: String,
    pub role: Role,
    pub class: String,
    pub price: f64,
    pub level: Level,
    pub attributes: Attributes,
}

impl Way {
    /// Whether it makes no difference where this one ends and the other begins. The end of a built drop says whose it is.
    pub fn leads_on_as(&self, other: &Self) -> bool {
        let terms = |way: &Self| (way.role, way.price, (!way.level.is_on_ground).then_some(way.level.layer));
        self.role != Role::ExistingDrop && terms(self) == terms(other)
    }

    /// A bridge or a tunnel.
    pub fn is_road_aloft(&self) -> bool {
        self.role == Role::Road && !self.level.is_on_ground
    }
}

/// A digest of a road's course, class, level and price. Any thread makes it, and the one that compares them has only that to read.
type Drawn = u128;

#[derive(Default)]
pub struct Ways {
    pub ways: Vec<Way>,
    pub lines: Vec<Line>,
    pub way_of_line: Vec<usize>,
    /// A road that the tariffs forbid, or an area cuts, still shows that one passes under a bridge, and does not end there.
    pub forbidden: Vec<Line>,
    /// The forbidden roads that are on the ground, and so in the way of drops.
    pub closed: Vec<Barrier>,
    /// The rivers and railways among the lines of a layer.
    pub barriers: Vec<(Geometry, Feature)>,
    /// The way of each road so far.
    drawn: HashMap<Drawn, usize>,
    marked: Marked,
    /// How many files of roads have been added.
    files: usize,
}

impl Ways {
    pub fn add_roads(
        &mut self,
        dataset: &Dataset,
        reader: Reader,
        hints: &Hints,
        tariffs: &Tariffs,
        areas: &Areas,
        report: &mut Report,
    ) -> Result<(), ImportError> {
        let (is_osm, mut layer) =
            (Format::of(dataset.file.bytes) == Some(Format::Osm), reader.roads(dataset)?);
        let (mut unpriced, mut words, first) = (HashSet::default(), HashSet::default(), self.ways.len());
        let twins: HashSet<_> =
            layer.twins.into_iter().map(|at| earth::key(earth::to_centimetres(at))).collect();
        let added = HashSet::from_iter(layer.added.into_iter().map(earth::key));
        self.drawn.reserve(layer.features.iter().filter(|own| own.shape().is_some()).count());
        let has_highways = tags::has_highways(&layer.features);
        let account = reader.account(dataset.file);
        tags::name_classes(layer.features.iter_mut().filter(|_| !is_osm), &hints.columns, account);
        let is_read = |heading: &str, value: &str| tariffs.reads(heading, value);
        let sieve = &sift(
            &layer.features,
            is_osm,
            dataset.layer,
            Setting::new(Purpose::Roads, hints, account, &is_read),
            reader.budget,
        )?;
        let (tagged, ends) =
            (sieve.published().filter(|own| own.1.has_tags()).collect(), Ends::of(&sieve.headings));
        let sorter = &Sorter { is_osm, has_highways, tariffs, sieve, asked: dataset.layer, tagged, ends };
        let sort = |feature, budget: &Budget| {
            let sorted = sorter.sort(feature, budget)?;
            let digests = sorted.roads.iter().flat_map(|road| digests(road, &added));
            Ok((SmallVec::<[_; 1]>::from_iter(digests).into_iter(), sorted))
        };
        reader.budget.pipe(&layer.features, sort, |_, (mut digests, sorted)| {
            let Sorted { name, roads, barriers, report: own } = sorted;
            self.barriers.extend(barriers);
            report.append(own);
            for Road { class, geometry, attributes, level, price, has_osm_nodes, unknown_words, marks } in
                roads
            {
                // There a shared node is a junction, by definition. A shared position need not be one.
                let is_junction = |at: &Position| has_osm_nodes && !twins.contains(&earth::key(*at));
                let at = Some(geometry.parts[0][0]);
                for word in unknown_words.into_iter().filter(|word| words.insert(word.clone())) {
                    report.add(
                        Kind::UnknownWord,
                        &name,
                        format!("{} counts as no, here and elsewhere", quote(&word)),
                        at,
                    );
                }
                let Some(price) = price.reported(&class, &name, at, &mut unpriced, report) else {
                    let barrier = |part: &Vec<_>| {
                        (class.clone(), part.iter().copied().map(earth::to_centimetres).collect())
                    };
                    self.closed.extend(geometry.parts.iter().filter(|_| level.is_on_ground).map(barrier));
                    self.forbidden
                        .extend(geometry.parts.into_iter().map(|part| line(part, level, is_junction)));
                    continue;
                };
                let (mut parts, mut polylines, mut inside) =
                    (tidy(geometry.parts, &name, report), Vec::new(), None);
                // Some layers have a street once for each direction of its traffic, and files overlap. It is still one road.
                let mut way = self.ways.len();
                parts.retain(|_| {
                    match self
                        .drawn
                        .entry(digests.next().expect("each part with a price and a length has one"))
                    {
                        Entry::Vacant(place) => {
                            place.insert(self.ways.len());
                            true
                        }
                        Entry::Occupied(earlier) => {
                            way = if *earlier.get() < first { *earlier.get() } else { way };
                            false
                        }
                    }
                });
                if areas.all.is_empty() {
                    polylines = std::mem::take(&mut parts);
                }
                for polyline in &parts {
                    let (runs, at) = areas.clip(polyline.clone())?;
                    reader.budget.spend(BYTES_PER_RUN * runs.len().saturating_sub(1))?;
                    polylines.extend(runs);
                    inside = inside.or(at);
                }
                if inside.is_some() {
                    let share = if polylines.is_empty() { "all" } else { "part" };
                    report.add(Kind::Avoided, &name, format!("{share} of it is in an area to avoid"), inside);
                    self.forbidden.extend(parts.into_iter().map(|part| line(part, level, is_junction)));
                }
                // The whole road shows where it passes another level, so what is left of it must not count again.
                let is_junction = |at: &Position| inside.is_some() || is_junction(at);
                self.add(
                    Way { name: name.clone(), role: Role::Road, class, price, level, attributes },
                    polylines,
                    is_junction,
                );
                sorter.ends.iter().zip([marks]).for_each(|(ends, marks)| self.mark(way, ends, marks));
            }
            Ok(())
        })?;
        self.files += 1;
        if layer.features.is_empty() {
            account.warn("it has no roads");
        }
        drop_aside(layer.features);
        if !is_osm && first < self.ways.len() {
            // The rarest first, since a word that is no class is among those.
            let mut classes = IndexMap::<_, usize, Hasher>::default();
            self.ways[first..].iter().for_each(|way| *classes.entry(&way.class).or_default() += 1);
            let classes = classes.sorted_by(|_, one, _, other| one.cmp(other));
            let classes = first_few(classes.map(|(class, count)| format!("{} ({count})", quote(class))));
            account.say(format!("its roads have the classes {classes}"));
        }
        Ok(())
    }

    /// An earlier file may have drawn the way from its other end, and an area to avoid may have cut an end off.
    fn mark(&mut self, way: usize, ends: &Ends, marks: Marks) {
        let [first, after] = [way, way + 1].map(|way| self.way_of_line.partition_point(|&own| own < way));
        for (end, (at, text)) in (0..).zip(marks).filter_map(|(end, own)| Some((end, own?))) {
            let own = [end, 1 - end]
                .into_iter()
                .filter(|_| first < after)
                .map(|end| ([first, after - 1][end], end));
            let mut own = own.filter(|&(line, end)| {
                let positions = &self.lines[line].positions;
                positions[end * (positions.len() - 1)] == at
            });
            if let Some((line, end)) = own.next() {
                self.marked.add(ends, Mark { file: self.files, line, end, text });
            }
        }
    }

    /// Once the last file of roads has been added.
    pub fn settle_roads(&mut self, report: &mut Report) {
        for (line, at) in self.marked.part(&mut self.lines) {
            let detail = "the ends here have levels that differ and are not understood, and were joined";
            report.add(Kind::UnknownWord, &self.ways[self.way_of_line[line]].name, detail, Some(at));
        }
        drop_aside((std::mem::take(&mut self.drawn), std::mem::take(&mut self.marked)));
    }

    /// It needs no digging, so it may run through an area to avoid.
    pub fn add_existing(
        &mut self,
        cables: Vec<(Geometry, Feature)>,
        statuses: Vec<Status>,
        tariffs: &Tariffs,
        report: &mut Report,
    ) -> Result<(), &'static str> {
        let (before, mut has_any, mut words) = (self.ways.len(), false, HashSet::default());
        let priced = |&((geometry, feature), status): &(&(Geometry, Feature), &Status)| {
            let (name, mut fields) = (feature.name(Purpose::Cables), feature.attributes.fields());
            let class = fields.text(CLASS).unwrap_or_else(|| EXISTING.into());
            let (role, class) = if is_same_word(&class, DROP) {
                (Role::ExistingDrop, DROP.into())
            } else {
                (Role::Existing, class)
            };
            let (at, mut report) = (Some(geometry.parts[0][0]), Report::default());
            if let Status::Absent(reasons) = status
                && let Some((key, value)) =
                    reasons.iter().find(|own| !tariffs.asks_for(role, &class, &fields, (&own.0, &own.1)))
            {
                report.add(Kind::UnbuiltCable, &name, unnamed(key, value), at);
                return (false, None, report);
            }
            strip_plan(&mut fields);
            let price = tariffs.of_existing(&fields).reported(
                &class,
                &name,
                at,
                &mut HashSet::default(),
                &mut report,
            );
            let way = price.map(|price| {
                let (polylines, level) =
                    (tidy(geometry.parts.clone(), &name, &mut report), Level::of(&fields));
                (Way { name, role, class, price, level, attributes: fields.into() }, polylines)
            });
            (true, way, report)
        };
        let all = Vec::from_iter(cables.iter().zip(&statuses));
        for (((geometry, feature), status), (is_built, way, own)) in all.iter().zip(in_order(&all, priced)) {
            if let Status::Assumed((key, value)) = status
                && words.insert(value)
            {
                let detail =
                    format!("{} counts as built, here and elsewhere", quote(&format!("{key}={value}")));
                report.add(
                    Kind::UnknownStatus,
                    &feature.name(Purpose::Cables),
                    detail,
                    Some(geometry.parts[0][0]),
                );
            }
            report.append(own);
            has_any |= is_built;
            way.into_iter().for_each(|(way, polylines)| self.add(way, polylines, |_| true));
        }
        drop_aside(cables);
        if has_any && self.ways.len() == before { Err("the tariffs forbid existing cable") } else { Ok(()) }
    }

    fn add(&mut self, way: Way, polylines: Vec<Vec<Position>>, is_junction: impl Fn(&Position) -> bool) {
        for polyline in polylines {
            self.lines
                .push(Line { is_built: way.role != Role::Road, ..line(polyline, way.level, &is_junction) });
            self.way_of_line.push(self.ways.len());
        }
        self.ways.push(way);
    }
}

/// An `.osm.pbf` is known without a look at its tags, unless the user has named one.
fn sift<'a>(
    features: &[Feature],
    is_osm: bool,
    asked: Option<&'a str>,
    setting: Setting<'a>,
    budget: &Budget,
) -> Result<Sieve<'a>, ImportError> {
    let (hints, setting) = (setting.hints, Setting { layer: asked, ..setting });
    let is_named =
        hints.dig.iter().any(|own| own.contains('=')) || hints.columns.all(STATUS).any(|own| own != "none");
    let features = if is_osm && !is_named { &[] } else { features };
    // If all lie in `Proposed`, they are the routes that the planner proposes to dig.
    let has_folders = features.iter().any(|own| own.folders() != features[0].folders());
    let fields = |own: &Feature| {
        let fields = Some(own.attributes.fields())
            .filter(|fields| own.shape() == Some(Shape::Line) && !is_of_plan(fields))?;
        Some(if has_folders { with_folders(fields, own.folders(), asked) } else { fields })
    };
    let metres = |own: &Feature| Some(own.geometry.as_ref().ok()?.as_ref()?.metres());
    Sieve::new(features, fields, |own| own.attributes.fields(), metres, setting, budget)
}

fn line(polyline: Vec<Position>, level: Level, is_junction: impl Fn(&Position) -> bool) -> Line {
    let positions: Vec<_> = polyline.into_iter().map(earth::to_centimetres).collect();
    let is_noded = positions.iter().map(is_junction).collect();
    Line { positions, level: level.layer, is_noded, ..Line::default() }
}

/// Of each part that is kept. It is the same from either end, and in whatever system the road was saved.
fn digests(road: &Road, added: &HashSet<[u64; 2]>) -> impl Iterator<Item = Drawn> {
    let Road { class, geometry, level, price, .. } = road;
    geometry.parts.iter().filter(|part| has_length(part)).filter_map(move |part| {
        let mut bytes = SmallVec::<[u8; 256]>::from_slice(&price.amount()?.to_le_bytes());
        bytes.extend_from_slice(&[level.layer as u8, level.is_on_ground.into()]);
        [&class.len().to_le_bytes(), class.as_bytes()]
            .into_iter()
            .for_each(|own| bytes.extend_from_slice(own));
        let given = part.iter().filter(|&&at| !added.contains(&earth::key(at)));
        let mut keys = SmallVec::<[_; 16]>::from_iter(given.map(|&at| earth::key(earth::to_centimetres(at))));
        if keys.iter().gt(keys.iter().rev()) {
            keys.reverse();
        }
        keys.as_flattened().iter().for_each(|own| bytes.extend_from_slice(&own.to_le_bytes()));
        blake3::hash(&bytes).as_bytes().first_chunk().map(|&first| Drawn::from_le_bytes(first))
    })
}

fn has_length(part: &[Position]) -> bool {
    part.iter().any(|at| *at != part[0])
}

fn tidy(mut parts: Vec<Vec<Position>>, name: &str, report: &mut Report) -> Vec<Vec<Position>> {
    for part in parts.extract_if(.., |part| !has_length(part)) {
        report.add(Kind::Unreadable, name, "it has no length", Some(part[0]));
    }
    parts
}
