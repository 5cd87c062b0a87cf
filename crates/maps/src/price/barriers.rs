//! Rivers, railways and forbidden roads. A drop is a straight line, and one that crosses them costs far more than its length says.

use crate::earth::{self, Position, to_centimetres};
use crate::join::{Crowded, Index, TOUCH_METRES};
use crate::read::gis::{Feature, Fields, Geometry, RAILS, WATERS, is_same_word};
use crate::read::tags::level::{self, Level};

const RAILWAY: &str = "railway";
const WATERWAY: &str = "waterway";
/// The kind of one that does not say what it is.
pub const UNKNOWN: &str = "barrier";

/// Nobody digs through these. A link road counts as its road.
const MAIN_ROADS: &[&str] = &["motorway", "trunk", "primary", "expressway", "freeway", "highway"];
const PATHS: &[&str] = &["footway", "sidewalk", "path", "cycleway", "bridleway", "pedestrian", "steps"];

/// Its kind and its polyline.
pub type Barrier = (String, Vec<Position>);

pub struct Barriers {
    pub all: Vec<Barrier>,
    /// So many at the end are forbidden roads, whose kinds are their classes.
    pub roads: usize,
    /// Each with its barrier.
    segments: Index<([Position; 2], usize)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Crossed<'a> {
    pub kind: &'a str,
    pub is_road: bool,
}

impl Crossed<'_> {
    pub fn is_main_road(self) -> bool {
        self.is_road && MAIN_ROADS.iter().any(|word| is_a(self.kind, word))
    }

    pub fn is_path(self) -> bool {
        self.is_road && PATHS.iter().any(|word| is_a(self.kind, word))
    }
}

impl Barriers {
    pub fn of(features: Vec<(Geometry, Feature)>, roads: Vec<Barrier>) -> Self {
        let mut lines = Vec::new();
        for (geometry, feature) in features {
            let fields = feature.attributes.fields();
            // A drop passes under a viaduct, and over a culvert.
            if Level::of(&fields).is_on_ground {
                for kind in kinds(&fields) {
                    let line =
                        |part: &Vec<_>| (kind.clone(), part.iter().copied().map(to_centimetres).collect());
                    lines.extend(geometry.parts.iter().map(line));
                }
            }
        }
        let count = roads.len();
        lines.extend(roads);
        Self::new(lines, count)
    }

    pub fn new(all: Vec<Barrier>, roads: usize) -> Self {
        let segments = all.iter().enumerate().flat_map(|(line, (_, polyline))| {
            polyline.windows(2).map(move |leg| ([leg[0], leg[1]], ([leg[0], leg[1]], line)))
        });
        Self { segments: Index::new(segments).for_wide_searches(), all, roads }
    }

    pub fn has_roads(&self) -> bool {
        self.roads > 0
    }

    /// Each kind that a straight line crosses, once.
    pub fn across(&self, leg: [Position; 2]) -> Result<Vec<Crossed<'_>>, Crowded> {
        // Other roads end on a forbidden one, and ducts run along it. To reach those is not to cross it.
        let is_at_end = |at| leg.iter().any(|&end| earth::is_within(end, at, TOUCH_METRES));
        let near = self.near(leg)?.filter(|&(side, crossed)| {
            earth::intersection(leg, side).is_some_and(|at| !crossed.is_road || !is_at_end(at))
        });
        let mut kinds: Vec<_> = near.map(|(_, kind)| kind).collect();
        kinds.sort_unstable();
        kinds.dedup();
        Ok(kinds)
    }

    /// At least the segments in the box with these corners, each with its kind.
    pub fn near(
        &self,
        corners: [Position; 2],
    ) -> Result<impl Iterator<Item = ([Position; 2], Crossed<'_>)>, Crowded> {
        let crossed =
            |line: usize| Crossed { kind: &self.all[line].0, is_road: self.all.len() - line <= self.roads };
        Ok(self.segments.within(corners)?.into_iter().map(move |(side, line)| (side, crossed(line))))
    }
}

fn kinds(fields: &Fields) -> Vec<String> {
    let said = |name| fields.text(&[name]).filter(|text| !level::says_no(text));
    let tagged = Vec::from_iter(said(RAILWAY).map(|_| RAILWAY.to_owned()).into_iter().chain(said(WATERWAY)));
    let other =
        || ["class", "fclass", "type", "kind", "crosses", "barrier", "water"].into_iter().find_map(said);
    if tagged.is_empty() { vec![other().unwrap_or_else(|| UNKNOWN.into())] } else { tagged }
}

/// Whether a tariff's word is for a barrier of this kind. A layer may say `rail` where the tariffs say `railway`.
pub fn is_a(kind: &str, word: &str) -> bool {
    let [kind, word] = [kind, word].map(|text| text.to_lowercase().replace("railroad", RAILWAY));
    let (kind, word) = (&*kind, &*word);
    Fields::items(kind).iter().any(|kind| is_same_word(kind.trim_end_matches("_link"), word))
        || is_same_word(kind, word)
        || matches!((kind, word), (RAILWAY, "rail") | ("riverbank", "river"))
        || (word == RAILWAY && RAILS.contains(&kind))
        || (word == WATERWAY && WATERS.contains(&kind))
}
