//! Rivers and railways. A drop is a straight line, and one that crosses them costs far more than its length says.

use super::ways::level;
use crate::ImportError;
use crate::earth::Position;
use crate::gis::{Dataset, Fields, Purpose, Reader};
use crate::join::{Crowded, Index};
use geo::Intersects;

pub struct Barriers {
    kinds: Vec<String>,
    /// Each with its kind.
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
                    lines.extend(geometry.parts.into_iter().map(|course| (kind(&fields), course)));
                }
            }
        }
        Ok(Self::new(&lines))
    }

    pub fn new(lines: &[(String, Vec<Position>)]) -> Self {
        let segments = lines.iter().enumerate().flat_map(|(line, (_, course))| {
            course.windows(2).map(move |leg| ([leg[0], leg[1]], ([leg[0], leg[1]], line)))
        });
        Self { kinds: lines.iter().map(|(kind, _)| kind.clone()).collect(), segments: Index::new(segments) }
    }

    /// The kind of the first in the files that a straight line crosses.
    pub fn across(&self, leg @ [from, to]: [Position; 2]) -> Result<Option<&str>, Crowded> {
        let crosses = |&([one, other], _): &([Position; 2], usize)| {
            geo::Line::<f64>::new(from, to).intersects(&geo::Line::new(one, other))
        };
        let line = self.segments.within(leg)?.into_iter().filter(crosses).map(|(_, line)| line).min();
        Ok(line.map(|line| self.kinds[line].as_str()))
    }
}

fn kind(fields: &Fields) -> String {
    let railway = fields.text(&["railway"]).map(|_| "railway".to_owned());
    railway
        .or_else(|| fields.text(&["waterway", "class", "fclass", "type"]))
        .unwrap_or_else(|| "barrier".into())
}
