//! Some networks cut their roads at every crossing, flyovers included, and give the level or the node of each end. Ends that
//! share a position then meet only if those agree.

use crate::earth::{self, Position};
use crate::hashing::{HashMap, HashSet, Hasher};
use crate::join::Line;
use crate::read::gis::Fields;
use crate::read::schema::{OURS, is_heading};
use crate::read::tags::level::LEVELS;
use crate::read::word::is_blank;
use disjoint::DisjointSet;
use indexmap::IndexMap;
use std::collections::{BTreeMap, BTreeSet};

const GROUND: &str = "0";

/// Each end of a road that has a level or a node: where it is, and which.
pub type Marks = [Option<(Position, String)>; 2];

/// The headings under which a layer says so, for a line's first end and its last.
pub enum Ends {
    Levels([String; 2]),
    Nodes([String; 2]),
}

impl Ends {
    pub fn of(headings: &[String]) -> Option<Self> {
        let own = |name: &String| headings.iter().find(|own| is_heading(name, own)).cloned();
        // A layer that leaves the ground blank may have nothing under one of them.
        let levels = OURS.headings.end_levels.iter().find(|pair| pair.iter().any(|name| own(name).is_some()));
        let nodes =
            || OURS.headings.end_nodes.iter().find_map(|[first, last]| Some([own(first)?, own(last)?]));
        let levels = levels.map(|pair| pair.each_ref().map(|name| own(name).unwrap_or_else(|| name.clone())));
        let is_pair = |pair: &[String; 2]| pair.iter().all(|name| headings.contains(name));
        let nodes = nodes().filter(|_| !levels.as_ref().is_some_and(is_pair));
        nodes.map(Self::Nodes).or(levels.map(Self::Levels))
    }

    pub fn read(&self, polyline: &[Position], fields: &Fields) -> Marks {
        let (Self::Levels(headings) | Self::Nodes(headings)) = self;
        let ends = [polyline[0], polyline[polyline.len() - 1]].map(earth::to_centimetres);
        [0, 1].map(|end| {
            let text = fields.text(&[&headings[end]]).filter(|own| !is_blank(own))?;
            let is_whole = |(whole, rest): &(&str, &str)| {
                whole.parse::<i64>().is_ok() && rest.bytes().all(|own| own == b'0')
            };
            let whole = text.split_once(['.', ',']).filter(is_whole).map_or(&*text, |own| own.0);
            Some((ends[end], whole.trim_start_matches('+').to_owned()))
        })
    }
}

/// An end that says something.
pub struct Mark {
    pub file: usize,
    pub line: usize,
    /// 0 for its first, and 1 for its last.
    pub end: usize,
    pub text: String,
}

/// Of all files, since a flyover may lie in two.
#[derive(Default)]
pub struct Marked {
    levels: Vec<Mark>,
    nodes: Vec<Mark>,
}

impl Mark {
    fn place(&self, lines: &[Line]) -> [u64; 2] {
        let positions = &lines[self.line].positions;
        earth::key(positions[self.end * (positions.len() - 1)])
    }
}

impl Marked {
    pub fn add(&mut self, ends: &Ends, mark: Mark) {
        if let Ends::Levels(_) = ends { &mut self.levels } else { &mut self.nodes }.push(mark);
    }

    /// Gives the lines' ends their storeys. Returns a line and its end wherever levels differ that are not understood.
    pub fn part(&mut self, lines: &mut [Line]) -> Vec<(usize, Position)> {
        let numberings = numberings(&self.nodes, lines);
        self.nodes.sort_by_key(|own| numberings.root_of(own.file));
        for own in self.nodes.chunk_by(|one, next| numberings.is_joined(one.file, next.file)) {
            part(own, false, lines);
        }
        self.mark_ground(lines);
        part(&self.levels, true, lines)
    }

    /// An end with no level is on the ground if a road leads on from it with none too.
    fn mark_ground(&mut self, lines: &[Line]) {
        let raised = self.levels.iter().filter(|own| own.text != GROUND);
        let mut blanks = HashMap::from_iter(raised.map(|own| (own.place(lines), Vec::new())));
        let marked = self.levels.iter().filter(|own| blanks.contains_key(&own.place(lines)));
        let marked = HashSet::from_iter(marked.map(|own| (own.line, own.end)));
        for line in (0..lines.len()).filter(|&own| lines[own].level == 0).take_while(|_| !marked.is_empty()) {
            for mark in (0..2).map(|end| Mark { file: 0, line, end, text: String::new() }) {
                let all = blanks.get_mut(&mark.place(lines)).filter(|_| !marked.contains(&(line, mark.end)));
                all.into_iter()
                    .zip([mark])
                    .for_each(|(all, own)| all.push(Mark { text: GROUND.into(), ..own }));
            }
        }
        self.levels.extend(blanks.into_values().filter(|own| own.len() > 1).flatten());
    }
}

/// The files that number their nodes together. Two do if more of the ids that they share are at one place than at two.
fn numberings(nodes: &[Mark], lines: &[Line]) -> DisjointSet {
    let (mut firsts, mut balances) = (HashMap::default(), BTreeMap::<_, i64>::new());
    for mark in nodes.iter().take_while(|_| nodes[0].file != nodes[nodes.len() - 1].file) {
        let first: &Mark = firsts.entry(&*mark.text).or_insert(mark);
        if first.file != mark.file {
            *balances.entry((first.file, mark.file)).or_default() +=
                if first.place(lines) == mark.place(lines) { 1 } else { -1 };
        }
    }
    let mut files = DisjointSet::with_len(nodes.last().map_or(0, |own| own.file + 1));
    balances.into_iter().filter(|own| own.1 > 0).for_each(|((one, other), _)| _ = files.join(one, other));
    files
}

/// Returns an end at each place that it is not sure of.
fn part(marks: &[Mark], are_levels: bool, lines: &mut [Line]) -> Vec<(usize, Position)> {
    let (mut at_place, mut place_of) = (HashMap::<_, Vec<&Mark>>::default(), HashMap::default());
    let (mut seen, mut unsure) = (HashSet::default(), BTreeSet::new());
    // A road that two files have counts once.
    for mark in marks.iter().filter(|own| seen.insert((own.line, own.end))) {
        let at = mark.place(lines);
        at_place.entry(at).or_default().push(mark);
        place_of
            .entry(&*mark.text)
            .and_modify(|own: &mut Option<_>| *own = own.filter(|own| *own == at))
            .or_insert(Some(at));
    }
    for ends in at_place.into_values().filter(|ends| ends.iter().any(|own| own.text != ends[0].text)) {
        let mut groups = IndexMap::<_, Vec<_>, Hasher>::default();
        ends.iter().for_each(|own| groups.entry(&*own.text).or_default().push(own));
        let is_sure = |(text, group): (&&str, &Vec<_>)| match are_levels {
            // A word, such as `bridge`, is sure if a road leads on under it.
            true if text.contains(char::is_alphabetic) => group.len() > 1,
            true => text.parse().is_ok_and(|level| LEVELS.contains(&level)),
            // Some programs draw a line against its direction, and two tiles number the node on their border apart.
            false => place_of[text].is_some() && group.len() > 1,
        };
        if groups.iter().all(is_sure) {
            groups.sort_by_key(|text, _| *text != GROUND);
            for (storey, group) in groups.into_values().enumerate() {
                group.into_iter().for_each(|own| lines[own.line].storeys[own.end] = storey as u32 + 1);
            }
        } else {
            unsure.insert((ends[0].line, ends[0].end));
        }
    }
    let at = |line: &Line, end| line.positions[end * (line.positions.len() - 1)];
    unsure.into_iter().map(|(line, end)| (line, at(&lines[line], end))).collect()
}
