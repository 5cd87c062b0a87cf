//! A planner's files, in whatever format, as features, tables and sites. This knows nothing of prices or graphs.

mod addresses;
mod choice;
pub mod dates;
pub mod encoding;
pub mod exchanges;
pub mod gis;
pub mod given;
pub mod kinds;
pub mod ledger;
pub mod marks;
pub mod place;
mod records;
pub mod report;
pub mod schema;
pub mod sheet;
pub mod site;
pub mod sites;
mod standing;
pub mod table;
pub mod tags;
mod walls;
pub mod word;
