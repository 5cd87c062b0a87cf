//! Some networks cut their roads at every crossing, flyovers included, and give the level or the node of each end. Ends that
//! share a position then meet only if those agree.

use crate::earth::{self, Position};
use crate::hashing::{HashMap, Hasher};
use crate::join::Line;
use crate::read::gis::Fields;
use crate::read::schema::{OURS, is_heading};
use crate::read::sheet::without_zero;
use crate::read::tags::level::LEVELS;
use indexmap::IndexMap;

/// Each end of a road that has a level or a node: where it is, and which.
pub type Marks = [Option<(Position, String)>; 2];

/// The headings under which a layer says so, for a line's first end and its last.
pub enum Ends {
    Levels([String; 2]),
    Nodes([String; 2]),
}

impl Ends {
    pub fn of(headings: &[String]) -> Option<Self> {
        let find = |pairs: &[[String; 2]]| {
            let own = |name| headings.iter().find(|own| is_heading(name, own)).cloned();
            pairs.iter().find_map(|[first, last]| Some([own(first)?, own(last)?]))
        };
        let ours = &OURS.headings;
        find(&ours.end_levels).map(Self::Levels).or_else(|| find(&ours.end_nodes).map(Self::Nodes))
    }

    pub fn read(&self, polyline: &[Position], fields: &Fields) -> Marks {
        let (Self::Levels(headings) | Self::Nodes(headings)) = self;
        let ends = [polyline[0], polyline[polyline.len() - 1]].map(earth::to_centimetres);
        [0, 1].map(|end| {
            let text = fields.text(&[&headings[end]])?;
            Some((ends[end], without_zero(&text).unwrap_or(&text).to_owned()))
        })
    }

    /// Gives the lines' ends their storeys. `marks` has each end that says something: its line, which end, and what.
    pub fn part(&self, lines: &mut [Line], marks: Vec<(usize, usize, String)>) {
        let place = |lines: &[Line], line: usize, end: usize| {
            let positions = &lines[line].positions;
            earth::key(positions[end * (positions.len() - 1)])
        };
        let (mut at_place, mut place_of) = (HashMap::<_, Vec<_>>::default(), HashMap::default());
        for mark @ (line, end, text) in &marks {
            let at = place(lines, *line, *end);
            at_place.entry(at).or_default().push(mark);
            place_of
                .entry(&**text)
                .and_modify(|own: &mut Option<_>| *own = own.filter(|own| *own == at))
                .or_insert(Some(at));
        }
        for ends in at_place.into_values().filter(|ends| ends.iter().any(|own| own.2 != ends[0].2)) {
            let mut groups = IndexMap::<_, Vec<_>, Hasher>::default();
            ends.iter().for_each(|(line, end, text)| groups.entry(&**text).or_default().push((*line, *end)));
            let is_sure = |(text, group): (&&str, &Vec<_>)| match self {
                Self::Levels(_) => text.parse().is_ok_and(|level| LEVELS.contains(&level)),
                // Some programs draw a line against its direction, and two tiles number the node on their border apart.
                Self::Nodes(_) => place_of[text].is_some() && group.len() > 1,
            };
            if groups.iter().all(is_sure) {
                groups.sort_by_key(|text, _| *text != "0");
                for (storey, group) in groups.into_values().enumerate() {
                    group.into_iter().for_each(|(line, end)| lines[line].storeys[end] = storey as u32 + 1);
                }
            }
        }
    }
}
