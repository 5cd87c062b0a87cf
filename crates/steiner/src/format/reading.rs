//! A file of either form.

use super::costs::Count;
use super::{File, ParseError, Rounding, in_pieces, stp};

pub fn parse(bytes: &[u8], rounding: Option<Rounding>) -> Result<File, ParseError> {
    read(bytes, &|stated| stated.in_integers(rounding))
}

/// For a file that will not be solved. It is rounded only if its own numbers overflow.
pub fn parse_lazily(bytes: &[u8]) -> Result<File, ParseError> {
    read(bytes, &|stated| stated.without_a_model())
}

fn read(bytes: &[u8], count: Count) -> Result<File, ParseError> {
    if pieces::is_in_pieces(bytes) { in_pieces::parse(bytes, count) } else { stp::parse(bytes, count) }
}
