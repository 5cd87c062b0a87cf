//! The cut LP. Floating point only suggests its duals: the checker works the bound out from them (rule 6).

mod apart;
mod cuts;
mod exact;
mod flow;
mod halves;
mod hinterland;
mod program;
mod refine;
mod row;
mod runs;
mod separation;
mod sheet;
mod steps;

pub use exact::{Exact, Saved};
pub use program::Program;
pub use row::Row;
pub use sheet::{Guide, Lp, literals};
