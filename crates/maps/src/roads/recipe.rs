//! An instance holds its roads and its sites. With a little more, it can be made again with one change and without the
//! files that it came from.

use super::barriers::{Barrier, Barriers};
use super::chains::Tracing;
use super::ground::Ground;
use super::level::Level;
use super::pieces::Piece;
use super::report::{Kind, Report};
use super::spare::{Road, Spare};
use super::streets::Streets;
use super::tariffs::{Quote, Tariffs};
use super::ways::Way;
use super::{Rules, Survey};
use crate::ImportError;
use crate::avoid::{Areas, Rings};
use crate::draft::Draft;
use crate::gis::Fields;
use crate::legend::{Entry, Role, Stretch};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;

/// A release that finds other drops or links counts this up.
pub(super) fn edition(tracing: Tracing) -> u32 {
    match tracing {
        Tracing::ByFeature => 2,
        Tracing::ByShape => 3,
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Recipe {
    pub rules: Rules,
    pub(super) tariffs: Tariffs,
    /// The file's first edges are the streets'. Each piece was cut into so many.
    pub(super) pieces: Vec<usize>,
    /// `None` in a file from before this was kept, whose drops and links were found by other rules too.
    pub(super) spare: Option<Spare>,
    pub(super) areas: Vec<Rings>,
    pub(super) barriers: Vec<Barrier>,
    /// See [`Barriers::roads`].
    #[serde(default)]
    pub(super) forbidden: usize,
    /// Of the rules by which its drops and links were found.
    #[serde(default)]
    pub(super) edition: u32,
    pub(super) notes: Vec<String>,
}

fn damaged() -> ImportError {
    ImportError("the file's legend does not fit its edges; import it again".into())
}

impl Recipe {
    /// Whether running it again with no change would give the same instance.
    pub fn is_current(&self) -> bool {
        self.spare.is_some()
    }

    pub fn has_todays_rules(&self) -> bool {
        self.edition == edition(self.tracing())
    }

    fn tracing(&self) -> Tracing {
        if self.edition < edition(Tracing::ByShape) { Tracing::ByFeature } else { Tracing::ByShape }
    }

    /// Returns the change in words. One that is for none of the draft's roads is refused, since it is likely to be misspelt.
    pub fn change_tariff(&mut self, text: &str, draft: &Draft) -> Result<String, ImportError> {
        let lines =
            Vec::from_iter(self.lines(draft).map(|(role, class, fields)| (role, class.to_owned(), fields)));
        let is_forbidden =
            |entry: &Entry| matches!(entry, Entry::Finding(found) if Report::is(found, Kind::Forbidden));
        self.tariffs.change(text, &lines, &self.barriers, draft.legend.iter().any(is_forbidden))
    }

    /// Of a metre of each line, of a drop across each barrier, and of a connection. What is forbidden has no end to its price.
    pub fn prices(&self, draft: &Draft) -> Vec<f64> {
        // What is looked up is counted.
        let tariffs = self.tariffs.clone();
        let lines = self.lines(draft).map(|(role, class, fields)| tariffs.of_line(role, class, &fields));
        let crossed = self.barriers.iter().map(|(kind, _)| Some(&**kind)).chain([None]);
        let prices = lines.chain(crossed.map(|kind| tariffs.of_drops(kind)));
        prices.map(|price| price.amount().unwrap_or(f64::INFINITY)).chain(tariffs.fees.0).collect()
    }

    pub fn quote(&self, role: Role, class: &str, fields: &mut Fields) -> Quote {
        self.tariffs.quote(role, class, fields)
    }

    pub fn essentials(&self, all: &Fields) -> Fields {
        self.tariffs.essentials(all)
    }

    /// The roads and the existing cables, on islands too.
    fn lines<'a>(&'a self, draft: &'a Draft) -> impl Iterator<Item = (Role, &'a str, Fields)> {
        let used = draft.legend.iter().filter_map(|entry| match entry {
            Entry::Stretch(Stretch(_, Role::Drop | Role::Link, ..)) => None,
            Entry::Stretch(Stretch(_, role, class, attributes)) => {
                Some((*role, &**class, attributes.fields()))
            }
            _ => None,
        });
        let spare = self.spare.iter().flat_map(|spare| &spare.roads);
        used.chain(spare.map(|road| (road.role, &*road.class, road.attributes.fields())))
    }

    /// What `draft` was made of, under these rules and tariffs.
    pub fn survey(mut self, draft: Draft) -> Result<Survey, ImportError> {
        self.rules.check()?;
        let (mut report, mut sites) = (Report::default(), Vec::new());
        for entry in &draft.legend {
            match entry {
                Entry::Finding(finding) => report.carry_over(finding),
                Entry::Site(site) => sites.push(site.as_stated()),
                _ => {}
            }
        }
        let streets = self.streets(&draft, &mut report).ok_or_else(damaged)?;
        let Self { rules, tariffs, areas, barriers, forbidden, notes, .. } = self;
        let ground = Ground::new(Areas::new(areas)?, Barriers::new(barriers, forbidden), tariffs);
        Ok(Survey { streets, sites, ground, rules, report, notes, is_variant: true })
    }

    /// Its first nodes are the draft's vertices. Those that only sites needed are on no piece.
    fn streets(&mut self, draft: &Draft, report: &mut Report) -> Option<Streets> {
        let mut nodes: Vec<_> = draft.positions.iter().map(|at| at.unwrap_or_default()).collect();
        let spare = self.spare.take()?.restore(&mut nodes)?;
        let (mut ways, mut all, mut unpriced) = (Vec::new(), Vec::new(), Default::default());
        for Road { role, class, attributes, pieces } in self.roads(draft)?.into_iter().chain(spare) {
            let (fields, at) = (attributes.fields(), Some(nodes[pieces.first()?.0[0]]));
            let name = format!("road {}", fields.text(&["osm_id", "name"]).unwrap_or_else(|| class.clone()));
            let price = self.tariffs.of_line(role, &class, &fields);
            let Some(price) = price.reported(&class, &name, at, &mut unpriced, report) else {
                if role == Role::Road && Level::of(&fields).is_on_ground {
                    self.forbidden = self.forbidden.saturating_add(pieces.len());
                    self.barriers.extend(pieces.into_iter().map(|([from, to], bends)| {
                        (class.clone(), [vec![nodes[from]], bends, vec![nodes[to]]].concat())
                    }));
                }
                continue;
            };
            all.extend(
                pieces
                    .into_iter()
                    .map(|(ends, bends)| Piece::new(ways.len(), ends, bends.into_iter(), &nodes)),
            );
            ways.push(Way { name, role, class, price, level: Level::of(&fields), attributes });
        }
        Some(Streets::new(ways, nodes, all, self.tracing()))
    }

    /// Those that the draft has edges for.
    fn roads(&self, draft: &Draft) -> Option<Vec<Road>> {
        let mut bends = HashMap::new();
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
