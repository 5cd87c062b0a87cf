//! Rivers and railways. A drop is a straight line, and one that crosses them costs far more than its length says.

use super::ways::level;
use crate::ImportError;
use crate::earth::{Position, to_centimetres};
use crate::gis::{Dataset, Fields, Purpose, Reader};
use crate::join::{Crowded, Index};
use geo::Intersects;

/// Its kind and its polyline.
pub type Barrier = (String, Vec<Position>);

pub struct Barriers {
    pub all: Vec<Barrier>,
    /// Each with its barrier.
    segments: Index<([Position; 2], usize)>,
}

impl Barriers {
    pub fn read<'a>(
        datasets: impl Iterator<Item = &'a Dataset<'a>>,
        reader: Reader,
    ) -> Result<Self, ImportError> {
        let mut lines = Vec::new();
        for dataset in datasets {
            for (geometry, feature) in reader.read_all(dataset, Purpose::Barriers)? {
                let fields = feature.attributes.fields();
                // A drop passes under a viaduct, and over a culvert.
                if level(&fields) == 0
                    || !["bridge", "tunnel"].iter().any(|tag| fields.text(&[tag]).is_some())
                {
                    lines.extend(
                        geometry.parts.into_iter().map(|polyline| {
                            (kind(&fields), polyline.into_iter().map(to_centimetres).collect())
                        }),
                    );
                }
            }
        }
        Ok(Self::new(lines))
    }

    pub fn new(all: Vec<Barrier>) -> Self {
        let segments = all.iter().enumerate().flat_map(|(line, (_, polyline))| {
            polyline.windows(2).map(move |leg| ([leg[0], leg[1]], ([leg[0], leg[1]], line)))
        });
        Self { segments: Index::new(segments), all }
    }

    /// The kind of the first in the files that a straight line crosses.
    pub fn across(&self, leg @ [from, to]: [Position; 2]) -> Result<Option<&str>, Crowded> {
        let crosses = |&([one, other], _): &([Position; 2], usize)| {
            geo::Line::<f64>::new(from, to).intersects(&geo::Line::new(one, other))
        };
        let line = self.segments.within(leg)?.into_iter().filter(crosses).map(|(_, line)| line).min();
        Ok(line.map(|line| self.all[line].0.as_str()))
    }
}

fn kind(fields: &Fields) -> String {
    let railway = fields.text(&["railway"]).map(|_| "railway".to_owned());
    railway
        .or_else(|| fields.text(&["waterway", "class", "fclass", "type"]))
        .unwrap_or_else(|| "barrier".into())
}
