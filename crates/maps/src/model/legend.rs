//! What an instance file says about its map. Each entry is one comment line of JSON, which other solvers skip.

use super::limit::{Fate, Limit};
use super::recipe::Recipe;
use super::stated::Stated;
use super::text;
use crate::earth::Position;
use crate::price::role::Role;
use crate::read::gis::Attributes;
use crate::read::report::Finding;
use crate::read::site::Site;
use api::Decimal;
use rayon::iter::Either;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::convert::Infallible;
use std::fmt;
use steiner::format::start;

const PREFIX: &str = "#map ";

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// The hashes of the instances that this one was made of, the nearest first. It is the first entry.
    VariantOf(Vec<String>),
    /// It follows that. See [`super::lineage::Lineage::trend`].
    Trend(i32),
    /// It follows those. See [`super::lineage::Lineage::has_new_rules`].
    NewRules,
    /// The Coordinates section holds longitudes and latitudes.
    Geographic,
    /// For whoever reads a plan: where the data is from, or what the optimum is over.
    Note(String),
    /// A vertex in the file's own numbers, its id and its name.
    Town(u32, String, String),
    /// The revenue of a town that is no prize: it must be served, is an exchange, or is left out for now.
    Revenue(u32, Decimal),
    /// A town, and how many it stands for, unless that is one.
    Premises(u32, u32),
    /// A town that is to be served whatever that costs.
    Required(u32),
    /// A town that costs something to open as an exchange, its [gate](super::openings), and that cost.
    Gate(u32, u32, Decimal),
    /// A town that an earlier plan served.
    WasServed(u32),
    /// An edge's place in the file, counted from 1, and the points that it passes between its ends.
    Bends(usize, Vec<Position>),
    Stretch(Stretch),
    Site(Box<Site>),
    /// The vertices at which a drop ends in place of its site. See [`super::tips`].
    Tips(Vec<usize>),
    /// A vertex that only holds the plan to the roads.
    Anchor(usize),
    /// Only 0.2 wrote this: the first and the count of the edges that each stand for leaving a site unserved.
    Forgone(usize, usize),
    Finding(Box<Finding>),
    Recipe(Box<Recipe>),
    /// An edge that every plan has, and the one that bears its cost.
    Forced(usize, usize),
    /// An edge that was [moved](super::ties) for that, and its ends on the ground.
    Tied(usize, [u32; 2]),
    /// A vertex that is a terminal only for that, and the revenue that it had.
    Held(u32, Option<Decimal>),
    /// The edges that [stay with their exchange](super::stated::Live), and the vertices that are terminals only for that.
    Live(Vec<usize>, Vec<u32>),
    /// The prizes are so much for each premise, and are no revenues. See [`crate::variant::pricing`].
    Priced(String),
    /// The polyline of an edge that was taken out.
    Banned(Vec<Position>),
    MaxRoute(Limit),
    /// The vertex of a site whose shortest route is over that.
    TooFar(u32, Fate),
    /// The vertices of the protected sites that lie behind a bridge of the map.
    Exposed(Vec<u32>),
    /// Vertices at which a rule makes an edge end, so that no two routes lie in one trench, each with the vertex that it stands for.
    Severed(Vec<[u32; 2]>),
    /// The places of the free edges that a rule has added.
    Added(Vec<usize>),
    Stated(Box<Stated>),
}

impl Entry {
    pub fn site(&self) -> Option<&Site> {
        if let Self::Site(site) = self { Some(site) } else { None }
    }

    /// An exchange's vertex, and its gate's.
    pub fn gate(&self) -> Option<[u32; 2]> {
        match self {
            Self::Site(site) => Some([site.vertex?, site.gate?]),
            Self::Gate(town, gate, _) => Some([*town, *gate]),
            _ => None,
        }
    }

    /// Whether a file in pieces has it before its graph, where a solver finds it.
    pub fn is_of_the_head(&self) -> bool {
        use Entry::*;
        matches!(self, VariantOf(_) | Trend(_) | NewRules | Geographic | Note(_) | Priced(_))
    }

    pub fn write_line(&self, text: &mut Vec<u8>) {
        text.extend(PREFIX.as_bytes());
        serde_json::to_writer(&mut *text, self).expect("an entry is plain data");
        text.push(b'\n');
    }

    /// `None` if it makes no sense.
    pub fn of_line(line: &[u8]) -> Option<Self> {
        serde_json::from_slice(line.strip_prefix(PREFIX.as_bytes())?).ok()
    }

    /// With its id and its name.
    pub fn named_vertex(&self) -> Option<(u32, &str, &str)> {
        match self {
            Self::Town(vertex, id, name) => Some((*vertex, id, name)),
            Self::Site(site) => Some((site.vertex?, &site.id, &site.name)),
            _ => None,
        }
    }
}

/// Edges that cable can be laid along, all of one kind.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stretch(pub Edges, pub Role, pub Class, pub Attributes);

/// The first edge's place in the file, counted from 1, and how many there are.
pub type Edges = (usize, usize);

pub type Class = String;

/// `None` for a line that is marked as the legend's, but makes no sense.
pub fn read(file: &[u8]) -> impl Iterator<Item = Option<Entry>> {
    match pieces::File::open(start::split(file).1) {
        Ok(file) => Either::Left(gathered(&file).into_iter()),
        Err(_) => Either::Right(text::in_blocks(file, |block| Vec::from_iter(read_lazily(block))).flatten()),
    }
}

/// The entries of a damaged block are `None`.
fn gathered(file: &pieces::File) -> Vec<Option<Entry>> {
    let mut all = Vec::from_par_iter((0..file.manifest.entries).into_par_iter().map(|_| None));
    let Ok(()) = pieces::gather(&mut all, file.pieces() + 2, |list| {
        let legend = if list > file.pieces() { file.head() } else { file.legend(list) }.unwrap_or_default();
        Ok::<_, Infallible>(legend.lines().map(|(number, line)| (number, Entry::of_line(line))).collect())
    });
    all
}

/// A text that has all [those entries](Entry::is_of_the_head), in order.
pub fn head(file: &[u8]) -> Cow<'_, [u8]> {
    pieces::File::open(start::split(file).1)
        .map_or(file.into(), |file| file.head().unwrap_or_default().text.into())
}

/// Of a text, for a reader that wants only the first few.
pub fn read_lazily(file: &[u8]) -> impl Iterator<Item = Option<Entry>> {
    let lines = text::lines(file).filter_map(|line| line.strip_prefix(PREFIX.as_bytes()));
    lines.map(|line| serde_json::from_slice(line).ok())
}

/// Only a text's entries whose lines begin so.
pub fn read_those<'a>(file: &'a [u8], start: &'a str) -> impl Iterator<Item = Entry> {
    text::lines_that_begin(file, start).filter_map(|rest| read_lazily(rest).next()?)
}

pub fn read_notes(file: &[u8]) -> impl Iterator<Item = String> + use<> {
    let note = |entry| if let Entry::Note(note) = entry { Some(note) } else { None };
    Vec::from_iter(read_those(&head(file), "#map {\"note\"").filter_map(note)).into_iter()
}

/// Whether it was imported from roads, without reading all of its legend.
pub fn is_of_roads(file: &[u8]) -> bool {
    if let Ok(file) = pieces::File::open(start::split(file).1) {
        return file.manifest.facts.is_of_roads;
    }
    let mut head = text::lines(file).take_while(|line| !line.starts_with(b"SECTION Graph"));
    head.any(|line| line.starts_with(b"#map {\"site\""))
}

impl fmt::Display for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}{}", serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}
