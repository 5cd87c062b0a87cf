//! Reads SteinLib `.stp` and PACE `.gr` files. The second is a subset of the first, so one parser does both.
//! A large map is [in pieces](pieces) instead.

mod costs;
mod decimal;
pub(crate) mod disguise;
mod doubts;
mod exact;
mod exchanges;
mod fault;
mod file;
pub(crate) mod in_pieces;
mod large;
mod limits;
mod line;
mod model;
mod numbering;
mod penalties;
mod plain_line;
pub mod plans;
mod protection;
mod reading;
mod routes;
mod sites;
pub mod start;
mod stp;
mod tariff;
#[cfg(test)]
mod tests;
mod tolls;

pub use costs::{Costs, Rounding};
pub use decimal::{Amount, Scale};
pub use doubts::{doubt_in, doubt_within};
pub use exchanges::{Exchanges, Shortfall};
pub use fault::{Fault, ParseError};
pub use file::File;
pub use limits::{MAX_EDGES, MAX_VERTICES};
pub use model::{LazyModel, Model};
pub use numbering::Numbering;
pub use protection::Protection;
pub use reading::{parse, parse_lazily};
pub use routes::Routes;
pub use sites::{Prize, Sites};
pub use tolls::Tolls;
