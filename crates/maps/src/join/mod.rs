//! Lines and points on a map become a graph. This knows nothing of files, names or costs.
//!
//! In this order:
//! 1. Whatever shares a position is joined, unless two levels both pass through it, or the file sets their ends apart.
//! 2. A point or a line's end that lies on a line is joined to it there, if it is on that level or comes down to it.
//! 3. An end is joined to the nearest point within reach, unless both are joined to something already. This is
//!    only for files, or built lines, that have no dead ends. Among roads, an end near a point need not lead to it.
//! 4. A point that is still alone is joined to the nearest line within reach.
//!
//! Lines that merely cross are left apart, since one may be a bridge. All of it is reported.

mod crossings;
mod flyovers;
mod index;
mod joined;
mod meetings;
mod pieces;
mod tree;

pub use index::{Crowded, Index};
pub use joined::{Gap, Joined, Line, NEAR_METRES, Piece, TOUCH_METRES};
pub use meetings::bytes_of_cuts;

use crate::earth::Position;

/// Takes time and memory near to linear in the number of positions, and refuses what would take more.
/// The `forbidden` lines only show where a level passes through a position.
pub fn join(
    lines: &[Line],
    forbidden: &[Line],
    points: &[Position],
    reach_metres: f64,
) -> Result<Joined, Crowded> {
    let mut joined = pieces::cut(meetings::find(lines, forbidden, points, reach_metres)?);
    joined.crossings = crossings::find(&joined);
    Ok(joined)
}
