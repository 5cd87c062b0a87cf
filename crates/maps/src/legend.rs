//! What an instance file says about its map. Each entry is one comment line of JSON, which other solvers skip.

use crate::earth::Position;
use serde::{Deserialize, Serialize};
use std::fmt;

const PREFIX: &str = "#map ";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// The Coordinates section holds longitudes and latitudes.
    Geographic,
    /// For whoever reads a plan: where the data is from, or what the optimum is over.
    Note(String),
    /// A vertex in the file's own numbers, its id and its name.
    Town(u32, String, String),
    /// An edge's place in the file, counted from 1, and the points that it passes between its ends.
    Bends(usize, Vec<Position>),
}

/// A line that makes no sense is just a comment.
pub fn read(file: &[u8]) -> impl Iterator<Item = Entry> {
    let lines = file.split(|&byte| byte == b'\n');
    lines.filter_map(|line| serde_json::from_slice(line.strip_prefix(PREFIX.as_bytes())?).ok())
}

impl fmt::Display for Entry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{PREFIX}{}", serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}
