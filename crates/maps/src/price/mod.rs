//! What a metre costs: along a road by its tariff, and across the ground by what lies in the way.

pub mod avoid;
pub mod barriers;
mod blanks;
mod change;
mod doubts;
mod fees;
pub mod ground;
mod questions;
pub mod quote;
mod readings;
pub mod role;
pub mod row;
mod sheet;
mod tally;
pub mod tariffs;
