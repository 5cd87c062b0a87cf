//! Rivers and railways. A drop is a straight line, and one that crosses them costs far more than its length says.

use super::level::{self, Level};
use crate::earth::{self, Position, to_centimetres};
use crate::gis::{Feature, Fields, Geometry, RAILS, WATERS, is_same_word};
use crate::join::{Crowded, Index};

const RAILWAY: &str = "railway";
const WATERWAY: &str = "waterway";
/// The kind of one that does not say what it is.
pub const UNKNOWN: &str = "barrier";

/// Its kind and its polyline.
pub type Barrier = (String, Vec<Position>);

pub struct Barriers {
    pub all: Vec<Barrier>,
    /// Each with its barrier.
    segments: Index<([Position; 2], usize)>,
}

impl Barriers {
    pub fn of(features: Vec<(Geometry, Feature)>) -> Self {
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
        Self::new(lines)
    }

    pub fn new(all: Vec<Barrier>) -> Self {
        let segments = all.iter().enumerate().flat_map(|(line, (_, polyline))| {
            polyline.windows(2).map(move |leg| ([leg[0], leg[1]], ([leg[0], leg[1]], line)))
        });
        Self { segments: Index::new(segments).for_wide_searches(), all }
    }

    /// Each kind that a straight line crosses, once.
    pub fn across(&self, leg: [Position; 2]) -> Result<Vec<&str>, Crowded> {
        let near = self.near(leg)?.filter(|&(side, _)| earth::intersection(leg, side).is_some());
        let mut kinds: Vec<_> = near.map(|(_, kind)| kind).collect();
        kinds.sort_unstable();
        kinds.dedup();
        Ok(kinds)
    }

    /// At least the segments in the box with these corners, each with its kind.
    pub fn near(
        &self,
        corners: [Position; 2],
    ) -> Result<impl Iterator<Item = ([Position; 2], &str)>, Crowded> {
        Ok(self.segments.within(corners)?.into_iter().map(|(side, line)| (side, self.all[line].0.as_str())))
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
    is_same_word(kind, word)
        || matches!((kind, word), (RAILWAY, "rail") | ("riverbank", "river"))
        || (word == RAILWAY && RAILS.contains(&kind))
        || (word == WATERWAY && WATERS.contains(&kind))
}
