//! Reads a draft's streets back by its recipe, so that the import can be run again.

use super::draft::Draft;
use super::legend::{Entry, Stretch};
use super::recipe::Recipe;
use super::spare::Road;
use super::survey::Survey;
use crate::ImportError;
use crate::hashing::HashMap;
use crate::parallel::drop_aside;
use crate::price::avoid::Areas;
use crate::price::barriers::Barriers;
use crate::price::ground::Ground;
use crate::price::role::Role;
use crate::read::gis::Fields;
use crate::read::report::{Kind, Report};
use crate::read::tags::level::Level;
use crate::roads::pieces::Piece;
use crate::roads::streets::Streets;
use crate::roads::ways::Way;
use rayon::prelude::*;

fn damaged() -> ImportError {
    ImportError("the file's legend does not fit its edges; import it again".into())
}

impl Recipe {
    /// Returns the change in words. One that is for none of the draft's roads is refused, since it is likely to be misspelt.
    pub fn change_tariff(&mut self, text: &str, draft: &Draft) -> Result<String, ImportError> {
        let lines = Vec::from_par_iter(
            self.lines(draft).map(|(role, class, fields)| (role, class.to_owned(), fields)),
        );
        let is_forbidden =
            |entry: &Entry| matches!(entry, Entry::Finding(found) if Report::is(found, Kind::Forbidden));
        self.tariffs.change(text, &lines, &self.barriers, draft.legend.iter().any(is_forbidden))
    }

    /// Of a metre of each line, of a drop across each barrier, and of a connection. What is forbidden has no end to its price.
    pub fn prices(&self, draft: &Draft) -> Vec<f64> {
        // What is looked up is counted.
        let tariffs = self.tariffs.clone();
        let lines = Vec::from_par_iter(
            self.lines(draft).map(|(role, class, fields)| tariffs.of_line(role, class, &fields)),
        );
        let crossed = self.barriers.iter().map(|(kind, _)| Some(&**kind)).chain([None]);
        let prices = lines.into_iter().chain(crossed.map(|kind| tariffs.of_drops(kind)));
        prices.map(|price| price.amount().unwrap_or(f64::INFINITY)).chain(tariffs.fees.0).collect()
    }

    /// The roads and the existing cables, on islands too.
    fn lines<'a>(&'a self, draft: &'a Draft) -> impl ParallelIterator<Item = (Role, &'a str, Fields)> {
        let used = draft.legend.par_iter().filter_map(|entry| match entry {
            Entry::Stretch(Stretch(_, Role::Drop | Role::Link, ..)) => None,
            Entry::Stretch(Stretch(_, role, class, attributes)) => {
                Some((*role, &**class, attributes.fields()))
            }
            _ => None,
        });
        let spare = self.spare.par_iter().flat_map(|spare| &spare.roads);
        used.chain(spare.map(|road| (road.role, &*road.class, road.attributes.fields())))
    }

    /// What `draft` was made of, under these rules and tariffs.
    pub fn survey(mut self, draft: Draft) -> Result<Survey, ImportError> {
        self.rules.check()?;
        let sites = draft.legend.par_iter().filter_map(|entry| Some(entry.site()?.as_stated())).collect();
        let mut report = Report::default();
        for entry in &draft.legend {
            if let Entry::Finding(finding) = entry {
                report.carry_over(finding);
            }
        }
        let streets = self.streets(&draft, &mut report).ok_or_else(damaged)?;
        drop_aside(draft);
        let Self { rules, tariffs, areas, barriers, forbidden, notes, .. } = self;
        let ground = Ground::new(Areas::new(areas)?, Barriers::new(barriers, forbidden), tariffs);
        Ok(Survey { streets, sites, ground, rules, report, notes, is_variant: true })
    }

    /// Its first nodes are the draft's vertices. Those that only sites needed are on no piece.
    fn streets(&mut self, draft: &Draft, report: &mut Report) -> Option<Streets> {
        let mut nodes: Vec<_> =
            (0..draft.positions.len()).map(|at| draft.positions[at].unwrap_or_default()).collect();
        let spare = self.spare.take()?.restore(&mut nodes)?;
        let (mut ways, mut all, mut unpriced) = (Vec::new(), Vec::new(), Default::default());
        let roads = Vec::from_iter(self.roads(draft)?.into_iter().chain(spare));
        let read = |Road { role, class, attributes, pieces }: &Road| {
            let fields = attributes.fields();
            let name = format!("road {}", fields.text(&["osm_id", "name"]).unwrap_or_else(|| class.clone()));
            let measured =
                pieces.iter().map(|(ends, bends)| Piece::new(0, *ends, bends.iter().copied(), &nodes));
            (name, self.tariffs.of_line(*role, class, &fields), Level::of(&fields), Vec::from_iter(measured))
        };
        let read = Vec::from_par_iter(roads.par_iter().map(read));
        for (Road { role, class, attributes, pieces }, (name, price, level, measured)) in
            roads.into_iter().zip(read)
        {
            let at = Some(nodes[pieces.first()?.0[0]]);
            let Some(price) = price.reported(&class, &name, at, &mut unpriced, report) else {
                if role == Role::Road && level.is_on_ground {
                    self.forbidden = self.forbidden.saturating_add(pieces.len());
                    self.barriers.extend(pieces.into_iter().map(|([from, to], bends)| {
                        (class.clone(), [vec![nodes[from]], bends, vec![nodes[to]]].concat())
                    }));
                }
                continue;
            };
            all.extend(measured.into_iter().map(|piece| Piece { way: ways.len(), ..piece }));
            ways.push(Way { name, role, class, price, level, attributes });
        }
        let mut streets = Streets::new(ways, nodes, all, self.tracing());
        streets.is_of_this_release = self.taps_every_wall;
        streets.spares_buildings = self.spares_buildings;
        streets.measures_spots = self.measures_spots;
        Some(streets)
    }

    /// Those that the draft has edges for.
    fn roads(&self, draft: &Draft) -> Option<Vec<Road>> {
        let mut bends = HashMap::default();
        for entry in &draft.legend {
            if let Entry::Bends(edge, passed) = entry {
                bends.insert(*edge, passed);
            }
        }
        let (mut roads, mut counts) = (Vec::new(), self.pieces.iter());
        for entry in &draft.legend {
            let Entry::Stretch(Stretch((first, count), role, class, attributes)) = entry else { continue };
            if matches!(role, Role::Drop | Role::Link) {
                continue;
            }
            let (mut first, mut edges) = (*first, draft.edges.get(first.checked_sub(1)?..)?.get(..*count)?);
            let mut pieces = Vec::new();
            while !edges.is_empty() {
                let &count = counts.next()?;
                let own = edges.split_off(..count)?;
                let passed =
                    (first..first + count).filter_map(|edge| bends.get(&edge)).flat_map(|bends| bends.iter());
                pieces.push(([own.first()?.ends[0], own.last()?.ends[1]], passed.copied().collect()));
                first += count;
            }
            roads.push(Road { role: *role, class: class.clone(), attributes: attributes.clone(), pieces });
        }
        Some(roads)
    }
}
