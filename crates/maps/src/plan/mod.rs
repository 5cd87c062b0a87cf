//! An answer as a plan: layers for a GIS, a bill of materials, and what it changes from another.

mod atlas;
mod bill;
mod columns;
mod compare;
mod cover;
mod detail;
mod draw;
mod drawing;
mod feed;
mod figures;
mod items;
mod layers;
pub(crate) mod order;
mod outliers;
mod phases;
mod reading;
mod rows;
mod runs;
mod seal;
mod shares;
mod skeleton;
mod start;
mod tree;
pub(crate) mod twins;

pub use atlas::Atlas;
pub use bill::Bill;
pub use compare::Comparison;
pub(crate) use cover::Cover;
pub use detail::Detail;
pub(crate) use detail::amounts;
pub use drawing::Drawing;
pub use figures::{Difference, Figures};
pub use layers::Plan;
pub(crate) use skeleton::{Joint, Skeleton};
