//! The instance: its graph, the legend that says what that is on the ground, and its file.

pub mod buildings;
pub mod cut_off;
pub mod draft;
mod file;
pub mod form;
mod graph;
mod groups;
mod in_pieces;
pub mod insides;
pub mod legend;
pub mod limit;
pub mod lineage;
pub mod notes;
pub mod order;
mod parties;
mod partition;
mod positions;
pub mod recipe;
mod rerun;
pub mod slots;
mod spare;
mod spurs;
pub mod stamp;
mod straights;
pub mod survey;
mod text;
pub mod tips;
